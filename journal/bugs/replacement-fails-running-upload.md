# `replace-worker` failed a running upload whose group had a quorum

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** `upload` and `participate` exited with status 1, naming a former member.
- **Cause:** The upload kept the groups of its first plan.
- **Fix:** If a segment lacks its quorum and a coordinator has reported other groups, the upload requests a new plan and resumes. Taking the recipients from the cluster status was rejected, because a coordinator without its store also answers that request.
- **Cost:** a former member that is stopped, not revoked, costs one timeout first.
- **Test:** `tests/client/test_connections.py::test_upload_follows_a_replacement_of_workers`; seen to fail before the fix and to pass with it. The reproduction script and its control pass.

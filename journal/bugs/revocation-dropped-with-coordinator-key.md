# Revoking the coordinator's host confirms revocations that no worker stores

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** After a rebuild of the host, the revoked worker key was accepted.
- **Cause:** A worker closed the link at the coordinator's revocation and dropped the following records. With no worker left, all responsive workers
  had a copy.
- **Fix:** The client first has the other ids confirmed. It then sends the coordinators' ids, and asks Q workers of each group itself, with a request
  that only reads. Rejected: a grace period before the worker disconnects, which keeps obeying a revoked key; and letting the administrator write to
  the workers, since a revoked administrator key could then use a worker that had missed its revocation.
- **Cost:** That command must reach the workers. A repetition through a coordinator that is already revoked cannot be confirmed.
- **Test:** `tests/cluster/test_key_replacement.py::test_revocation_of_the_only_coordinator_is_confirmed_with_every_other_id_on_a_quorum` failed
  before the fix and passes with it. The reproduction script and its control pass.

# An interrupted retirement of spares erased the members that they had become

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the fix that made retired workers erase their shares.
- **Symptom:** `cluster reconfigure` ended just after it had signed the retirement of two spares. They then replaced two members. When the configuration arrived, both erased their shares and exited, and the cluster never recovered.
- **Cause:** The command signed from a status that showed the workers as spares, but nothing kept them so until the coordinators had that configuration.
- **Fix:** An earlier configuration names them as `leaving_workers`, which replace no member. The retirement is signed only if the status under that one shows them without a position, and a quorum of each group has stored it.
  A change of the groups names them in its own configurations. A mark in the metadata store was rejected, because a rollback removes it. So was a check by the worker: one that was replaced while it was down still finds itself in its placement.
- **Cost:** A retirement without new groups takes one more configuration, which ends the running attempts once more. After an interruption, the leaving spares are unusable until the change is finished or abandoned.
- **Test:** `tests/simulation/test_reconfiguration.py::test_spares_whose_retirement_no_process_has_yet_get_no_position` failed before the fix, and passes. The two tests after it cover a replacement that comes first, and an abandonment. The reproduction script passes.

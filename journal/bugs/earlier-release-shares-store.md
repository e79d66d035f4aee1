# An upgraded coordinator ended a coordinator of the earlier release

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run test of the known bugs.
- **Symptom:** The earlier coordinator exited, and the new one refused all workers for their protocol version.
- **Cause:** The new coordinator's leased record has a format that the earlier release cannot read.
- **Fix in 0.4.0:** A starting coordinator treated the store as unavailable while a coordinator with an earlier record format reported a quorum. One without a
  quorum was ignored, so that a forgotten process could not block an upgraded cluster. Exiting was rejected: the record of a killed coordinator lasts 5 s.
- **Removed in 0.5.0:** That wrapper around every call of the store served only earlier programs, and only if the operator skipped the upgrade procedure,
  in which all hosts stop together. It also did not help an earlier coordinator that started later.
- **Cost:** One upgraded coordinator that starts too early stops the earlier ones, until the upgrade is complete.
- **Test:** None remains. In one run, a coordinator of 0.5.0 started beside a cluster of commit 1244745 with an open job. The earlier coordinator exited with
  `a record has format version 5`. After the upgrade of all processes, the job succeeded and its labels were verified.

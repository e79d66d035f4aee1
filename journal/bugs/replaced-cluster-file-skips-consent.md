# A new `cluster.toml` lowered a client's T without consent

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** A machine without a consent file uploaded under T = 1 once its cluster file was replaced.
- **Cause:** The consent was checked only for a configuration from the network, and against the cluster file. Configuration 0 was never saved.
- **Fix:** The client saves each configuration that a coordinator has confirmed, including number 0, and compares T with the saved one before any share. Requiring consent for every decrease in the signed history was rejected, because a new holder has agreed to none of the earlier values. A machine that has never sent a share or followed a change still trusts its file.
- **Cost:** The first upload writes `NAME.key.configuration-v1`.
- **Test:** `tests/reconfiguration/test_consent.py::test_replaced_cluster_file_lowers_no_threshold_without_consent`; seen to fail before the fix and to pass with it. The reproduction script passes.

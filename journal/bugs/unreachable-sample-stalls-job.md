# A result of k-means++ that only an absent worker could repair was not recomputed

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** After one lost disk and with one of 4 workers down, the job stayed paused with a quorum that held all rows, in 2 of 2 runs.
- **Cause:** Only the results of passes and updates were recomputed when they were unreachable. Those of a start were recomputed only when lost.
- **Fix:** Every uncommitted result is. A start is a function of the rows and the seed, so later results stay valid.
- **Cost:** A task of the start may run again although the absent worker would soon return.
- **Test:** `test_result_of_a_start_is_recomputed_if_only_an_absent_worker_could_repair_it` in `tests/simulation/test_rolling_restarts.py` fails without the fix. The case passes on processes.

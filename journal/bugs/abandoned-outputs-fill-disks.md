# Outputs of abandoned attempts filled the healthy disks

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of disk faults.
- **Symptom:** While 2 of 6 disks were full, 248 unused totals filled the 32 MiB of the other disks in 7 minutes. The job stayed
  paused after the two disks had space again.
- **Cause:** The paused job kept starting attempts. Only the job's success or deletion released the outputs of an abandoned one.
- **Fix:** A coordinator deletes the outputs of the attempts that it has abandoned, and the earlier parts of an abandoned copy of a
  batch. Their ids are random and were never written to the metadata, so no other coordinator or restored store refers to them.
- **Cost:** Up to 8,192 names in a coordinator's memory. The outputs of the attempts in flight at its crash, and of a finished
  attempt whose result is not selected, still remain until the job succeeds or is deleted.
- **Test:** `tests/simulation/test_disk_faults.py::test_outputs_of_abandoned_attempts_are_deleted_while_the_job_is_paused` and
  `tests/balance/test_simulated.py::test_earlier_parts_of_an_abandoned_copy_are_deleted` failed without the fix, and pass.

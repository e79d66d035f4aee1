# The old rows of a part that was replaced during the transfer were submitted

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** While `participate` waited for workers, an export replaced a `.npy` part by one of equal size. The old rows entered the job, and the command failed only after it.
- **Cause:** [The last check](row-appended-during-transfer.md) compared only names and sizes.
- **Fix:** If a file then has another inode or modification time, the rows are read and compared again. An equal copy is accepted.
- **Cost:** One more pass in that case.
- **Test:** `tests/unattended/test_participate.py::test_file_that_is_replaced_during_the_transfer_is_compared_again` failed before the fix, and passes. So does the reproduction script, on real processes.

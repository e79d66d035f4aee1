# In a group of 4 with no worker down, one wrong share blocked a download or failed a job

State: given up. Harm: hang or crash.

- **Found by:** an independent, model-run test of the checks; reproduced in the simulation, and the download on real processes.
- **Symptom:** one wrong result share made every download fail. One missing and one wrong row share failed the job.
- **Cause:** D + 2 shares cannot locate a wrong one, and a download excludes one only if D + 3 others agree.
- **Fix:** a worker discards a share that contradicts its [linear checksum](../linear-checksums.md), and repair restores it. Shares of earlier releases have none, and behave as before.
  Only that remainder is given up: if 3 of 4 such shares lie on a line, either the fourth is wrong, or two of the three are. A download must accept no wrong share, so it cannot choose.
  With one share missing, any 2 of the other 3 lie on a line.
- **Cost:** that of the checksums.
- **Test:** in `tests/simulation/test_linear_checksums.py`, `test_wrong_result_share_does_not_block_a_download` and `test_job_survives_one_missing_and_one_wrong_row_share` failed before the fix.
  `tests/known_issues/test_checks.py` has the earlier shares.

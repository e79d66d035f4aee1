# Replacements lost committed results while volumes were unmounted

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The volumes of 4 of 6 running workers were unmounted. All four replacements were accepted, and after the volumes' return a result and an acknowledged upload stayed lost, in 2 of 2 runs. In the simulation, read errors had the same effect, and a closed job discarded a complete upload.
- **Cause:** The inventory of such a worker omits what it cannot read, and the coordinator took that for a loss. An object that is already lost blocks no replacement.
- **Fix:** Heartbeats report an absent volume, from before its objects leave the inventory until they have returned, and unreadable files. Neither is evidence of a loss.
- **Cost:** With more than S absent volumes or unreadable disks, a job pauses instead of failing. If they never return, its jobs must be deleted before the replacements, as for lost hosts.
- **Test:** `tests/simulation/test_absent_volumes.py` fails without the fix. `tests/storage/test_disk_faults.py` checks the order of the reports. On processes, the four replacements are refused, and nothing is lost.

# With more than S hosts lost, a restore blocked their replacement

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With 2 of 6 hosts gone, every request after a restore reported that 5 reports are needed, and named no remedy.
- **Cause:** A reconciliation needs Q reports. A coordinator cannot know whether the workers that report have kept their disks.
- **Fix:** The rule stays. The operator, who does know, starts a lost worker with an empty data directory, which completes the quorum. That hides no
  confirmed record while S + 1 members have their disks. This remedy worked before; only the error and the guide are new.
- **Cost:** The operator needs a host with the lost worker's address.
- **Test:** `tests/simulation/test_replacements.py::test_empty_worker_in_place_of_a_lost_host_completes_a_reconciliation`. Its check of the error
  failed before.
  On real processes, the replacement and a download then succeed.

# The closing refused a complete upload whose workers' reports were delayed

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the cutoff's fix.
- **Symptom:** All four workers stored an upload 3 s before the cutoff. Two had a queue of 4 s to the coordinator, and the job succeeded without it.
- **Cause:** The closing needed Q responsive workers, and not inventories that were as recent as the cutoff.
- **Fix:** An upload is left out only if it would be incomplete even with the members that have sent no heartbeat since the cutoff. Otherwise the closing waits for them: for a silent one, up to 60 s.
- **Cost:** An absent worker can delay the closing, and so the job's status, by 60 s, if only its share could complete an upload.
- **Test:** Both cases of `tests/simulation/test_cutoff.py::test_closing_waits_for_the_delayed_report_that_completes_an_upload` failed before the fix, and pass. The test after it bounds the delay.

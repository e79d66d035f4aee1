# Old workers erased their shares although the new ones were lost

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the reconfiguration, by reading the code. It was never released.
- **Symptom:** In the simulation, three of four new members lost a job's labels before the old workers retired. Those then erased the last shares.
- **Cause:** The retirement did not wait for an object that counted as lost, so that the command would end.
- **Fix:** It waits until Q members hold each new object or the job is deleted, and says so.
- **Cost:** After such a loss, the administrator must delete the job to finish the change. No command transfers the old shares again.
- **Test:** `tests/simulation/test_reconfiguration.py::test_leaving_workers_keep_their_shares_while_a_transferred_object_is_lost` failed before the fix, and passes.

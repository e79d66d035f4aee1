# Repeating a lost upload returned its receipt while a worker that lacked it was down

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Four of six workers lost their disks, and one of them was then paused. The repeated upload exited with status 0 and stored nothing, and the job could be sealed.
- **Cause:** A silent worker counted as holding its share, even after it had reported the absence. A receipt needed only that the loss was not proven.
- **Fix:** The coordinator remembers which workers reported a loss. A receipt of an open job needs inventories with enough shares for a repair, which also covers a restarted coordinator.
- **Cost:** While it is unknown whether an upload is lost, repeating it reports an unknown outcome.
- **Test:** The tests in `tests/simulation/test_lost_uploads.py` failed before the fix, and pass. So do the reproduction script and its control.

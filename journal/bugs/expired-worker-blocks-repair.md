# One broken link between responsive workers blocked repairs

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A worker with an empty disk could not connect to one whose certificate had expired. It got no repair for minutes, and two
  further disk losses destroyed committed results.
- **Cause:** The arbiter chose deals that some quorum held, whether or not the target held them.
- **Fix:** The agreed deals of a repair must be held by one of its targets. After a stall, repairs also [avoid broken
  links](failed-links-defeat-agreement.md).
- **Cost:** Predicted: a repair's agreement waits for its fastest target.
- **Test:** `tests/simulation/test_disk_faults.py::test_one_broken_link_of_a_target_does_not_block_its_repair`. Seen to fail without the
  fix, and to pass with it. The reproduction script passes.

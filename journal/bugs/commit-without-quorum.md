# A job committed labels that too few workers held, and deleted its rows

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of durability.
- **Symptom:** After two disk losses before the last commit, the job succeeded with labels on 3 of 6 workers. No download could decode them.
- **Cause:** A commit relied on the task results, which say only that Q workers held the outputs when the attempt ended.
- **Fix:** A commit, and the release of the rows, need each object on Q members in the current inventories. Repair treats the objects that a
  commit waits for like the inputs of a waiting task. A result that a responsive quorum cannot repair is recomputed. Waiting for the absent
  worker instead would stop a job with only S workers down. The simulation forbade every deletion of a result; it now allows one whose
  output has kept fewer than Q of its original shares.
  The first version used only the committing coordinator's inventories. An independent test cut one different worker off from each of two coordinators, and
  no iteration was committed. A coordinator now publishes the groups in which it sees the quorum, whenever a worker that answers it is silent at another.
  Waiting for that connection to close delayed the first commit by over 50 s; the whole script now takes 28 s, in one run.
  `test_job_commits_if_each_coordinator_lacks_another_worker` failed before that, and passes.
- **Cost:** Predicted: one lookup per object and commit, and a wait for a repair if a worker disconnects just before the commit.
- **Test:** `tests/simulation/test_disk_faults.py::test_labels_that_are_lost_before_their_commit_return_to_a_quorum_first`. Seen to fail
  without the fix, and to pass with it. The reproduction script passes.

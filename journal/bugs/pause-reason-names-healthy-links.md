# The reason of a paused job named healthy links

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of sites.
- **Symptom:** While two sites were partitioned from each other, the status named eight links to a third site as failing.
- **Cause:** It listed every missing message, also those of senders that were themselves waiting.
- **Fix:** The reason has the failing links of the heartbeats, like `cluster status`, also for a stall without missing messages. An idle end needs 10 s to notice a silence and an attempt times out after 8 s, so without such a link one end's report is sufficient. Without any, the reason lists the missing messages, and says that a sender may be blocked.
- **Cost:** None.
- **Test:** `tests/status/test_simulated.py::test_pause_reason_names_only_the_links_of_a_partition` failed before the fix, and passes.

# A running batch waited its full timeout on links that were already known to fail

State: fixed. Harm: hang or crash.

- **Found by:** a fault test in the simulation, after an unrelated change had shifted its schedule.
- **Symptom:** With S failed links, a repair stalled at 17.0 s, and a batch that had its centers by then at 25.6 s.
- **Cause:** Only new attempts and [early batches](early-batch-stalls-on-known-link.md) avoided known failed links.
- **Fix:** An attempt that includes both ends of such a link has half the stall timeout, if a new one would omit one end. Cancelling it at once would also
  discard the attempts that finish despite the link.
- **Cost:** Such an attempt can be repeated although it would have continued within 8 s.
- **Test:** `tests/simulation/test_disk_faults.py::test_s_broken_links_stall_only_the_first_attempts` failed with the schedule of that change, and passed with
  the fix alone added. `tests/scheduling/test_attempt_state.py` checks the timeout. It was not shown on processes.

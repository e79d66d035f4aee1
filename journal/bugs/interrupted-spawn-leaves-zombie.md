# A signal during a process's start leaves a zombie

State: fixed. Harm: hang or crash.

- **Found by:** `test_repeated_signals_leave_nothing_behind`, once, on a busy machine.
- **Symptom:** A child still existed just after the interrupted command had exited.
- **Cause:** By reading, a `KeyboardInterrupt` inside `Popen` leaves a child that the launcher has not recorded. `stop` ended it through its pid file, but reaped only the recorded ones. The failed run did not show the child's state.
- **Fix:** `stop` reaps every child that it has signalled.
- **Cost:** None.
- **Test:** `tests/cluster/test_launcher.py::test_stop_reaps_a_child_whose_spawn_was_interrupted` failed before the fix.

# A host at a retired address got the retired host's bundle

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** The command named a bundle that had only the retired worker and its key. A new host at that address got that key too.
- **Cause:** A bundle was renamed only if its destination did not exist, and nothing removed a retired one.
- **Fix:** A host's bundle is the one that has its processes. An unused one at its address moves to `retired`, and a change that would merge two bundles is refused before any signature.
- **Cost:** None.
- **Test:** `tests/reconfiguration/test_files.py::test_host_at_a_retired_address_gets_only_its_own_processes`, and the test after it.

# Symbolic link cycles hang the client

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the input files.
- **Symptom:** Two links to their own directory were followed about 2^40 times.
- **Cause:** Duplicates were looked for after the whole listing.
- **Fix:** A directory that is its own ancestor is refused, and duplicates are refused during the listing.
- **Cost:** None.
- **Test:** `tests/client/test_exports.py::test_symbolic_link_cycles_are_refused` failed before the fix and passes with it. The reproduction script
  and its control pass.

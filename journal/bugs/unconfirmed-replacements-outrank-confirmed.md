# Two unconfirmed replacements undid a confirmed one

State: fixed. Harm: lost data.

- **Found by:** a model-run review of this release's fixes.
- **Symptom:** Two replacements timed out, the store was lost, and another replacement was confirmed. When the first spares or the old store returned,
  the group took their placement, without any check of its shares.
- **Cause:** The placement with the fewest spares won a reconciliation.
- **Fix:** A placement that 2 S + 1 of its members lack is dropped, unless an up-to-date store has it. Of two branches, that with the latest
  generation and then the most members wins. That left [replacements of most members](unconfirmed-replacements-of-most-members-return.md).
- **Cost:** A reconciliation reads each worker's latest placement.
- **Test:** `tests/simulation/test_replacements.py::test_unconfirmed_replacements_do_not_outrank_a_later_confirmed_placement`. Seen to fail without
  the fix. Not repeated on real processes.

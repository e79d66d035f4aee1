# `replace-worker` loses committed results and acknowledged uploads

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of operations.
- **Symptom:** Three replacements in a group of 6, of healthy or of stopped workers, left every object lost although all disks were intact.
- **Cause:** The handler did not look at the remaining shares, and repair reads only current members.
- **Fix:** `handlers/redundancy.py` refuses a replacement unless the other responsive members can repair every input and committed result, and refuses
  that of a healthy worker while an earlier spare lacks one. Staged, recomputable, lost and deleted objects block nothing. The transaction is
  conditional on the jobs' revisions, and an acknowledgement on the placement's. Rejected: repairing from former members, which may be untrusted.
- **Cost:** A rolling replacement waits for each repair. A group that has lost too many hosts needs its jobs deleted first.
- **Test:** `tests/coordinator/test_replacement.py` (rolling, outage, and 4 of 6 hosts lost) failed before the fix and passes with it. The
  reproduction script and its control pass.
  A group of 6 now repairs from 3 shares, so the outage test stops 4 workers, and another test replaces 3. Calls that cannot be confirmed get 6 s
  instead of 3, so that they take effect on a loaded machine.

# Consecutive warm starts reveal a row that no holder has changed

State: fixed for the shift of each center; [sums over clusters](sums-over-clusters-reveal-a-row.md) remain. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** From three warm starts over identical rows, a holder computed all 32 features of a foreign row to within 0.6%, where the lines of two centers' shifts meet.
- **Cause:** A chain continues one sequence of iterations, and released each job's last. The rule that withholds the shift of one moved row covered only the iterations of one job.
- **Fix:** The chain keeps a [release history](../release-history.md) on shares, and withholds a final center that only one or two foreign rows have moved since its latest release.
- **Cost:** A small job over nearly the same rows withholds about half of its centers. The final update takes about 100 more hops. Records have format 6.
- **Test:** `tests/privacy/test_chain_leaks.py`, on shares `tests/lloyd/test_history.py`, and on a cluster `tests/starts/test_history_chains.py`.

# Without surplus answers and with S workers down, one wrong bit gave a wrong result with the state `succeeded`

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the documented limits.
- **Symptom:** in groups of 4 and 7, one wrong bit in a stored row share gave wrong centers and labels in 24 of 24 jobs.
- **Cause:** with E = 0, a decoder waited for no more answers than determine its polynomial. That held for products, result checks, repairs and downloads.
- **Fix:** tasks check their inputs from Q answers and compute twice, and degree-D decodings need D + 2 shares. Retries may now omit workers, so with all workers
  up the job finishes without the wrong share. [checks-without-surplus.md](../checks-without-surplus.md) has the design and the failed attempts.
  [One kind of repair](repair-from-last-shares-spreads-wrong-share.md) remains unchecked.
- **Cost:** about 2.1 times the traffic and memory per row with E = 0, and 12 to 15 more hops per pass or update (predicted). With S workers down, the wrong share fails the job after ten
  attempts, and `job retry` resumes it once a worker is back. A group of 4 can no longer be downloaded from with two workers down.
- **Test:** `tests/corruption/test_without_surplus.py`, whose negative controls give a wrong result with one check disabled; `tests/privacy/test_recomputation.py`;
  `tests/simulation/test_small_groups.py`. The reproduction script passes with 4 and with 7 workers, where all six jobs fail in the input check, and so does its control.

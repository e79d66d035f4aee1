# The privacy audits fail on the programs of a group without surplus answers

State: refuted. Harm: leak.

- **Found by:** an independent, model-run review of this release's fixes.
- **Symptom:** The task audits had been changed to run a single computation. On the production programs, which compute twice and test the difference for zero, the review got 19 failures. A rerun got 23.
- **Cause:** None measured a leak. In 20, the scripted arbiter had runs for only half of the slices, or the test prepared half of the masks. In 3, the test had shortened the sort's fingerprints to 6 bits, which are often zero by chance, so the two computations differed. Production uses 53 bits.
- **Fix:** All audits run the production programs, with a run for each slice and with fingerprints of 24 bits. The two passes with stored masks first had one slice per computation, which missed a mask that all slices share. They have two again, of which one is padded. New rank tests cover the extraction, the packing and the copy with E = 0. A new distribution test covers the later steps of the sort's search, and the perturbation has a negative control for six of its steps. Those showed that its two data sets had equal gaps, cells and amplitudes, so one data set changed.
- **Cost:** An audited execution takes 2 to 3 times as long, and a rank test needs more of them.
- **Test:** `tests/privacy` and `tests/masks/test_privacy.py`.

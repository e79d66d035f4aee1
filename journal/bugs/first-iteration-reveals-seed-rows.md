# The centers of iteration 1 determine the rows that k-means++ chose

State: partly fixed. Harm: leak.

- **Found by:** an independent, model-run test of privacy.
- **Symptom:** In a default job of 3.2 million rows, a holder estimated 5 or 6 foreign rows from one download.
- **Cause:** The initial centers were rows, and the centers of iteration 1 are the means of their cells. The release rule bounds a row's effect as a summand only.
- **Fix:** Seeding version 2 starts from each chosen row's cell mean in the sample, plus a secret offset. A new job cannot use version 1. [perturbed-start.md](../perturbed-start.md) has the options, a first amplitude that was too small, and the measurements. Discrete features needed [a further change](rounded-centers-reveal-seed-rows.md), which leaves a small chance of a right guess in one case.
- **Cost:** About 770 hops per job, and other clusters for the same job file. The mean inertia after 20 iterations changed by -0.3% to +0.8%. Jobs that an earlier release created keep version 1.
- **Test:** `tests/privacy/test_seed_leaks.py::test_inversion_of_the_first_iteration` recovers a row in version 1, and none in version 2. The reproduction script passes, also with 3.2 million rows, and so does its control.

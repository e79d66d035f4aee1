# A returning holder changes the indexes of a warm start's clusters

State: open. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** With 200 of 50,000 rows from a holder that the source lacks, 4 of 64 indexes changed on a cluster, and 3 to 8 in `reference`. The controls changed no label.
- **Cause:** A new holder makes the job perturb every center, including the released ones.
- **Fix:** None was tried.
- **Cost:** None.
- **Test:** None in the repository.

# A stopped etcd member shows in neither `/health` nor the metrics

State: refuted. Harm: hang or crash.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** No alert fires until the store loses its quorum.
- **Cause:** The promised alert for a stopped process covers the monitoring addresses, which only coordinators and workers have.
  `/health` promises only that the store answers.
- **Fix:** None. The operator's guide now says so.
- **Cost:** None.
- **Test:** None. This follows from the guide of 0.3.0 and `deploy/alerts.yml`.

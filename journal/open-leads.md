# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| A returning disk may still be trusted if fewer than Q holders of the latest generation report. | Read |
| A delayed record may arrive between a worker's report and its fence. | Read |
| Four or more unconfirmed replacements that return late, or a store that is rolled back and forward between replacements, may select the wrong placement. | Read |
| One history logged 21 timeouts of attempts on an overloaded machine. | Seen once |
| A center differed from a checker's in a history with warm starts. That checker probably lacks their perturbation. | Seen once |
| `participate` may accept a stale export of a holder that the previous seal excluded. | Read |

# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| One history logged 21 timeouts of attempts on an overloaded machine. | Seen once |
| A center differed from a checker's in a history with warm starts. That checker probably lacks their perturbation. | Seen once |
| `participate` may accept a stale export of a holder that the previous seal excluded. | Read |

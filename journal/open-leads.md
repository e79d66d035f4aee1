# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| Without surplus answers, a copy above 64 MiB per message skips its fresh sharing. No corruption was injected there. | Read |
| A worker wrote a line that is not JSON to its log. | Seen twice |

# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| Without surplus answers, a copy above 64 MiB per message skips its fresh sharing. No corruption was injected there. | Read |
| Four CSV files of one row each, with the values 0, 1, -96964 and -96964, are refused as having a total. | Seen |
| A worker wrote a line that is not JSON to its log. | Seen twice |

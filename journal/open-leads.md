# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| The names of objects whose repair failed a check are only in memory, so after a failover a repair from D + 1 shares can spread the wrong one. | Read |
| Without surplus answers, a copy above 64 MiB per message skips its fresh sharing. No corruption was injected there. | Read |
| In a group of 4 with no worker down, one wrong result share blocks a download, and one missing plus one wrong row share fail a job. | Seen once each |
| Four CSV files of one row each, with the values 0, 1, -96964 and -96964, are refused as having a total. | Seen |
| A worker wrote a line that is not JSON to its log. | Seen twice |

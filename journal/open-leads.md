# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| A restore during a pending seal gets complete, unacknowledged uploads refused. | Seen once |
| The names of objects whose repair failed a check are only in memory, so after a failover a repair from D + 1 shares can spread the wrong one. | Read |
| With several groups of 3 S + 1, the reports of one group also permit changes of jobs. | Read |
| Without surplus answers, a copy above 64 MiB per message skips its fresh sharing. No corruption was injected there. | Read |
| In a group of 4 with no worker down, one wrong result share blocks a download, and one missing plus one wrong row share fail a job. | Seen once each |
| The repairs that a commit waits for are never urgent. | Read |
| The reserve for records covers no inodes, and 10,000 undeletable files fill a deletion request. | Read |
| An upload by name is refused while its job's creation is unconfirmed. | Seen twice |
| Rows that were withdrawn and uploaded again are refused as withdrawn by a replacement job. | Seen once |
| Four CSV files of one row each, with the values 0, 1, -96964 and -96964, are refused as having a total. | Seen |
| A damaged `reported/` record makes `job seal` return an internal error. | Seen once |
| A stopped etcd member shows in neither `/health` nor the metrics. | Seen |
| A worker wrote a line that is not JSON to its log. | Seen twice |

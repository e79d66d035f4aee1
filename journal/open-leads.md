# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| With S broken links, attempts may stall a second time. | `test_s_broken_links_stall_only_the_first_attempts` fails on 03c6280, and passes on 6395812 after unrelated changes. |

# Leads that nobody has reproduced or refuted

Model-run tests and reviews of the fixes in 0.4.0 left these. [bugs.md](bugs.md) has the confirmed bugs.

| Lead | Evidence |
|---|---|
| With five etcd members, two of which keep crashing, a new store took 99 s once and over 120 s once, on an overloaded machine. | Seen; 16 to 32 s in nine other runs |
| `metadata backup` as root, during another process's paused write, may leave a SQLite file that belongs to root. | Read |
| A closed job of release 0.2.0 with a `validating` upload waited after the upgrade for the one worker that was down, although every worker had 37 staged files. By reading, 0.3.0 renamed staged objects when it added commitments, so they count as lost. No fix was tried. | Seen twice on real processes |

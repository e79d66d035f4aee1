# Where the time goes at full size

## Questions, written before the clusters were borrowed

1. **600 million rows on 300 machines.** Since the [last such run](full-size-slices.md), workers have engines, and a job starts with k-means++. How far is each phase from
   the limit of plain TCP, where does the rest go, and who is last? One machine cannot answer that: its cores are the limit, and it has no links.
   A rehearsal on 17 machines first checks the measuring tools on real interfaces and disks.
2. **One group of 150 at several sites.** Does it finish 20 iterations with default settings, 30 ms, capped uplinks and 5% paused, while a site is lost, wiped and repaired?

**Prediction for the first, before the run.** With 206 MB/s, 20 ms per hop, four cores and 9,400 MiB, `plan` gives 200 s for the uploads and their validation, 121 s for k-means++, and 7.2 s for an update.
With 15 paused, it gives 244 s for a pass with masks, 473 s without, and 413 s for the last pass.

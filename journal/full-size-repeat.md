# Release 0.5.0 on separate machines

## Questions, written before the machines were borrowed

1. **The full-size job again.** [Commit b59dfb8](full-size-table.md) needed 1.6 to 1.9 times the CPU time per row of release 0.3.0. Larger batches, cheaper steps, faster kernels and a shorter k-means++ followed, all measured on one machine.
   Do they remove that regression with 600 million rows on 300 machines, from the wheel, and where does the time go now? The workload and the set-up stay the same.
   With that run's 245 MB/s and 41 ms per hop, `plan` of 2b7b5ced gives 176 s for the uploads and their validation, 105 s for k-means++, 209 s for a pass with masks, 5.2 s for an update and 408 s for a pass without.
2. **Eight cores.** Do whole iterations with 5% paused reach 0.88 of plain TCP's rate, and does `plan` predict them within 15%? `benchmarks/distributed/eight-cores.toml` has 12 million rows on 20 machines with T = S = 2.
   With an assumed 450 MB/s and 3 ms per hop, `plan` gives 30.4 s for an iteration with masks, and 45.4 s without. It runs first, because it also rehearses the larger run.

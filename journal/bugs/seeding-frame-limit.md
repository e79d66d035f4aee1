# The packing of the k-means++ sample exceeds the frame limit, and its job pauses for ever

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of exactness.
- **Symptom:** With 5 workers, T = 2, 64 features and 40,002 rows, every attempt sent a frame above 256 MiB.
- **Cause:** One task converted every kept bit of all 2^21 sampled values to F_p.
- **Fix:** `pack` tasks, one at a time, each store a range of the sample's columns. The sort has tasks of its own. The first attempt sized them by a batch's memory only, and still exceeded the frame limit with a budget of 128 GiB. Packings, rounds and perturbations now also have a fixed maximum.
- **Cost:** More, smaller tasks: 215 packings for 64 features on 4 workers with 512 MiB, and one at the consortium's size. The network protocol has new tasks.
- **Test:** `tests/planning/test_task_memory.py::test_packing_and_perturbation_of_a_full_sample_with_dropped_bits` fails for an unsplit packing. The reproduction script passes, in one run. Its own k-means++ is version 1, so a copy took the initial centers from the reference, and kept the rest of the verdict.

# Three unreliable fault tests might show bugs of the system

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** The test of a healthy suspect passed 19 of 40 seeds, that of masks under rotating pauses failed with seed 13, and that of a trusted
  clock failed once.
- **Cause:** In the first, the seed decided whether the healthy worker became a suspect. The second requires that every batch uses masks, which holds
  only if the random rotation lets each pair of workers run together before the seal ([fault-testing.md](../fault-testing.md)). Both have fixed seeds,
  and neither failure violated a promise. The cause of the third is not known: its output was not kept, and reading its triggers showed no race. It
  runs a planted bug, and needs a whole job within 300 s, which [an overload](overload-expires-leases.md) can prevent.
- **Fix:** The first test now orders its faults by events. The others are unchanged.
- **Cost:** None.
- **Test:** Seed 13 now passes, as it does on 94723cb, so that failure was not reproduced.

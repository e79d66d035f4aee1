# One memory error in a lockstep decoding could give T colluders a further share

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the checks: 11 of 1,800 injections gave a wrong factor.
- **Symptom:** a worker sent a product of a wrong share, so the receivers' syndromes were the error times its share of the other factor.
- **Cause:** a share that was decoded in lockstep, or copied into or out of a circuit, had no checksum yet. An anchor's own inbox had no redundancy.
- **Fix:** after the output has its checksum, the worker compares it with its source: stripes by parity checks on digests, and wires by the checksums of their originals. An anchor keeps one further
  share of its inbox. A validation also checks the results of its slices, in one more hop. A check of each decoding by the group was rejected, because it adds a hop to every reshare. With E = 0, a king's wrong answer has no syndrome, and is found only by the later zero test.
- **Cost:** one more read of each lockstep reshare's answers, and of each circuit's inputs and outputs. The check of stripes took 2.6% of a profile of three small runs of k-means++.
  One worker's batch of 7.8 million rows in a group of 150 (`benchmarks/local_work.py direct`) took 4.8, 4.4 and 6.2 s of CPU time before, and 5.4, 4.7 and 5.9 s after, alternately on an overloaded machine.
- **Test:** all 8 tests of `tests/corruption/test_decoded_factors.py` failed before the fix. `tests/corruption/test_campaign.py` no longer exempts any role.

# In a group of 3 S + 2, `replace-worker` took repairable objects for lost

State: fixed. Harm: lost data.

- **Found by:** a model's review of the fixes, as a lead; reproduced in the simulation.
- **Symptom:** In a group of 5 whose upload was left on 2 workers, the replacement of one of them was accepted before their repair, and lost the upload. With 3 hosts gone, every replacement was refused until the job was deleted.
- **Cause:** The check required `minimum_sender_count` shares, although D + 1 with linear checksums are repaired.
- **Fix:** It uses the count by which losses are detected. A repeated upload's receipt and a blocked validation still wait for the higher count, which only lasts until the repair.
- **Cost:** None.
- **Test:** The two tests of linear checksums in `tests/simulation/test_replacements.py` failed before the fix. On real processes, 3 of 5 killed workers are replaced and the job is exact; before, that was refused.

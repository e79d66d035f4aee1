# Corruption in the rotation code was suspected to escape the checks

State: refuted. Harm: wrong answer.

- **Found by:** a model-run review of the journal: no injection had reached the code, which needs Q >= 124.
- **Symptom:** none. Of 300 errors in the wires, constants and gates of its adders on one worker, none gave a wrong product or output. In a group of 125 with S down, a pivot's owner located an error in one worker's solver.
- **Cause:** none. The code changes only linear maps of a worker's own shares, and gates that the checksums of wires and circuits cover.
- **Fix:** none. Stored masks of this code, and whole attempts under the line-by-line tracer, were not tested.
- **Cost:** none.
- **Test:** `tests/corruption/test_rotation_code.py`.

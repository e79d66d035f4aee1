# Under rotating pauses, an inconsistent upload delays the seal of a small group

State: partly fixed. Harm: hang or crash.

- **Found by:** an independent, model-run fault test.
- **Symptom:** In a simulated group of 6, such an upload is refused at 8 s without pauses. With a rotation every 5 s, three seeds gave 69 s, and twice
  over 120 s.
- **Cause:** Where the shares cannot rule out a faulty worker, attempts omit workers in turn. Each then needs a worker that the next rotation pauses.
- **Fix:** A group with Q - D - 1 of at least 2 max(S, 2) now refuses an upload with many inconsistent shares in one attempt. In the group of 7 of
  seed 50073, six runs under rotations refused it at 5 to 6 s. Nothing was attempted for smaller groups: fewer attempts would let one faulty worker
  get a valid upload refused.
- **Cost:** Time only.
- **Test:** `tests/known_issues/test_pauses.py::test_inconsistent_upload_is_refused_within_30_seconds_under_rotating_pauses` fails. Seed 50073, with
  masks and a later seal, passes in `tests/simulation/test_rotating_pauses.py`. It also passes on 94723cb.

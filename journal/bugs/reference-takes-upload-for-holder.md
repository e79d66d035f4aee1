# `reference` could not reproduce a job in which a holder had two uploads

State: fixed. Harm: wrong answer.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The service withheld a center that `reference` released. After the next warm start, all 4 centers and 3 of 400 labels differed. The service was right.
- **Cause:** The sample needs one path per upload, and the release rule one per holder. `reference` took each path for both.
- **Fix:** `--holders` names each path's holder. Nothing in the files says who uploaded them, so no default can be right in this case. `simulate` runs one holder per path on both sides, and agrees with itself.
- **Cost:** None.
- **Test:** `tests/cli/test_reference_holders.py`. With `--holders`, the case's two nights equal the service's.

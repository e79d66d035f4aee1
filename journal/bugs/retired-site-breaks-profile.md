# Retiring a site broke the profiles that named it

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** Every command of that holder exited with status 2.
- **Cause:** An unknown `site` was always taken for a mistake in the profile.
- **Fix:** After a reconfiguration, the client warns and uses the public addresses.
- **Cost:** A misspelt site then gets only that warning.
- **Test:** `tests/reconfiguration/test_signatures.py::test_profile_whose_site_is_retired_uses_the_public_addresses`.

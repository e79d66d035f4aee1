# A renewal, a new key or root's first upload locks out the profile's user

State: fixed. Harm: false refusal.

- **Found by:** an independent, model-run test of the fixes for hosts.
- **Symptom:** "Permission denied" for the certificate after a renewal under umask 077, for the key after `--new-key` with sudo, and for the saved configuration after root's first upload. The first and the last came with other fixes.
- **Cause:** An atomic replacement kept at most the owner, and public state had the mode 0600.
- **Fix:** A replaced file keeps its owner and mode, a new key gets those of the old one, and a client's saved configuration and consent are readable. An ACL is not kept.
- **Cost:** None.
- **Test:** The two tests with `private_umask` in `tests/storage/test_durable_files.py` failed before the fix. The finder's three scripts pass.

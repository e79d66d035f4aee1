# A copy of a bundle overwrote a host's key with its revoked one

State: fixed. Harm: leak.

- **Found by:** an independent, model-run test of the reconfiguration.
- **Symptom:** After a key replacement, the documented move destroyed the current key and installed the old one.
- **Cause:** The administrator's bundle kept the keys of `cluster init`.
- **Fix:** `certificate sign` removes a replaced key from the administrator's bundle, and `cluster reconfigure` removes every revoked one. The certificate stays under another name.
- **Cost:** A key that was replaced through another copy of the bundle, and never revoked, is still copied.
- **Test:** `tests/reconfiguration/test_files.py::test_copy_of_a_bundle_keeps_the_replaced_key_of_its_host`.

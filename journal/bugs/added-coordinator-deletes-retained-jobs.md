# An added coordinator deleted jobs that the others kept

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the operators' procedures.
- **Symptom:** The operators had removed `retention_seconds` on the hosts. An added coordinator applied the period of `cluster init` within seconds.
- **Cause:** It got the value from the administrator's copy of a bundle. A copy of a bundle over a coordinator restored that value too.
- **Fix:** An added coordinator gets the longest retention that the running ones report, and none if none answers. A coordinator refuses to start with a shorter retention than at its previous start.
- **Cost:** Shortening the retention on purpose also needs the deletion of `config.settings-v1`.
- **Test:** `tests/reconfiguration/test_hosts.py::test_coordinators_follow_the_running_retention_and_the_private_address_of_etcd` and `tests/reconfiguration/test_files.py::test_start_is_refused_if_a_copy_of_the_bundle_has_undone_an_edit`.

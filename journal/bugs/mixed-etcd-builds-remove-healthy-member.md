# With mixed etcd builds, `cluster up` replaced a healthy member

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of this release's fixes. No release had the bug.
- **Symptom:** For equal contents, etcd 3.4.16 and 3.4.23 returned different lists of the newest keys in 17 of 20 reads. `cluster up` took that for a [contradiction](rolled-back-etcd-member-splits-store.md).
- **Cause:** The keys of one transaction have the same revision, and etcd sorts with Go's unstable sort, which differs between Go releases.
- **Fix:** The comparison ignores the order, and the oldest revision of a truncated list.
- **Cost:** Up to one transaction's keys fewer are compared.
- **Test:** `tests/cluster/test_etcd_comparison.py::test_order_of_the_keys_of_one_transaction_is_no_contradiction` failed before the fix, and passes.
  In the reproduction script, 3 runs of `cluster up` replaced the member 3 times before the fix, and never after it.
- **Since 0.5.0:** [Another design](../etcd-api-only.md) replaces the fix above. The comparison reads all entries in key order, so it needs no sort. The test
  was deleted with the sorted read.

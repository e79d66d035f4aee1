# One paused worker blocked the reconciliation, and a hung disk delayed it by 5 s per record

State: fixed. Harm: hang or crash.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** No job was available for as long as the pause lasted. 13 records took 68 s beside a hung disk.
- **Cause:** The inventory of a paused worker counted, and records were read one at a time in index order.
- **Fix:** Only workers that answer a new request count. Reads are concurrent and hedged, slow workers are asked last, and the
  only holders of an unreadable record are left out while Q others remain.
- **Cost:** A reconciliation waits 0.5 s for an unresponsive worker.
- **Test:** `tests/simulation/test_recovery.py::test_paused_worker_with_a_released_record_does_not_block_the_reconciliation`. It
  and `test_hung_disk_does_not_delay_the_reconciliation` failed before the fix, and pass. Both reproduction scripts and their
  controls pass.

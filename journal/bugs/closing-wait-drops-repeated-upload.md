# The closing's wait dropped a complete upload that was repeated

State: fixed. Harm: lost data.

- **Found by:** an independent, model-run test of the cutoff's fixes.
- **Symptom:** A client was interrupted after its last share, and repeated just after the cutoff. It timed out in `GetUploadSettings`, and the job succeeded without its upload.
- **Cause:** While the closing waited for a silent worker, only the commit restarted the client's timeout.
- **Fix:** Every request of an upload does, and so does a holder's lookup of a job's name.
- **Cost:** Those requests can exceed their timeout by that wait of 60 s.
- **Test:** `tests/simulation/test_cutoff.py::test_repeated_upload_does_not_time_out_while_the_closing_waits_for_another_upload` failed before the fix. The finder's script passes.

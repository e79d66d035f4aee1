# A child that is forked after a `Client` has connected crashes at exit

State: open. Harm: false refusal.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** SIGSEGV in the child's `sys.exit`, in 0.3.0 too.
- **Cause:** uvloop's `getaddrinfo` alone reproduces it, and its `sock_connect` uses that. Probably libuv's exit handler joins threads that the child
  does not have.
- **Fix:** None. Keeping the inherited event loop allocated in the child did not help.
- **Cost:** None.
- **Test:** `tests/client/test_fork.py::test_child_that_ignores_an_inherited_client_exits_normally` is expected to fail.

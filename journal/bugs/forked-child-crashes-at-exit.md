# A child that was forked after a `Client` had connected crashed at exit

State: fixed. Harm: hang or crash.

- **Found by:** a model-run test of this release's fixes.
- **Symptom:** SIGSEGV in the child's `sys.exit`, in 0.3.0 too.
- **Cause:** uvloop's `getaddrinfo` alone reproduces it, and its `sock_connect` uses that. Probably libuv's exit handler joins threads that the child does not have.
- **Fix:** `Client` runs on asyncio's own event loop. Keeping the inherited loop allocated in the child had not helped.
- **Cost:** Not measured. TLS and framing are in the native transport under either loop.
- **Test:** `tests/client/test_fork.py::test_child_that_ignores_an_inherited_client_exits_normally` failed before the fix, and passes now. It uses a real cluster.

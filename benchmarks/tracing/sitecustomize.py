"""Records, for every hop outside slices, how long a worker waited and for whom. benchmarks/plot_waits.py draws that.

Start the workers with this directory on PYTHONPATH and with CODED_KMEANS_TRACE_DIRECTORY set. Each writes
`waits-<pid>.csv`: attempt, step, hop, position, start and end in Unix milliseconds, last sender, message bytes.
"""

import collections
import functools
import os
import sys
import time


def install_tracing(directory):
    from coded_kmeans.mpc.runtime import session as runtime

    trace_file = open(f"{directory}/waits-{os.getpid()}.csv", "a", buffering=2**12)  # noqa: SIM115
    initialize_session = runtime.Session.__init__

    class TracedInbox(runtime.Inbox):
        def __init__(self, prefix):
            super().__init__()
            self.prefix = prefix

        async def trace_wait(self, wait, last_index):
            started_at = time.time()
            await wait
            sender, payload = list(self.messages.items())[last_index]
            trace_file.write(f"{self.prefix},{1e3 * started_at:.0f},{1e3 * time.time():.0f},{sender},{len(payload)}\n")

        def wait_for_count(self, count):
            return self.trace_wait(super().wait_for_count(count), count - 1)

    class TracedInboxes(collections.defaultdict):
        def __missing__(self, tag):
            step, hop = tag[runtime.DIGEST_BYTES : -runtime.HOP_BYTES], tag[-runtime.HOP_BYTES :]
            self[tag] = TracedInbox(f"{self.attempt},{int.from_bytes(step)},{int.from_bytes(hop)},{self.position}")
            return self[tag]

    @functools.wraps(initialize_session)
    def initialize_traced_session(session, group, position, plan_digest, *arguments):
        initialize_session(session, group, position, plan_digest, *arguments)
        session.inboxes = TracedInboxes()
        session.inboxes.attempt, session.inboxes.position = int.from_bytes(plan_digest[:3]), position

    runtime.Session.__init__ = initialize_traced_session


if "coded_kmeans.worker" in sys.orig_argv and (trace_directory := os.environ.get("CODED_KMEANS_TRACE_DIRECTORY")):
    install_tracing(trace_directory)

"""One upload in its own process, with a client-side fault. Prints the outcome as JSON unless the fault kills it.

Usage: python -m tests.faults.uploader PROFILE JOB_ID NAME ROWS_FILE FAULT
"""

import asyncio
import itertools
import json
import os
import random
import signal
import sys

import msgspec

from coded_kmeans import Client
from coded_kmeans.api.upload_requests import CommitUpload
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.transfer import upload
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.rpc import RpcClient
from tests.faults.history import capture_outcome
from tests.simulation.defects import current_defect, encode_with_defect

FAULTS = ("kill_during_shares", "kill_before_commit", "kill_during_commit", "kill_after_commit", "drop_acknowledgement")
INVALID_SHARES = "invalid_shares"
"""A further fault, whose upload must never be acknowledged."""
TIMEOUT_SECONDS = 20


def kill_process():
    os.kill(os.getpid(), signal.SIGKILL)


def install_fault(fault, generator):
    original_call, share_counter, commit_counter = RpcClient.call, itertools.count(), itertools.count()
    last_share_index, defect = generator.randrange(20), generator.choice(["range", "weight"])

    async def call_with_fault(self, request, *arguments):
        is_first_commit = isinstance(request, CommitUpload) and next(commit_counter) == 0
        if is_first_commit and fault in ("kill_during_shares", "kill_before_commit"):
            kill_process()
        if is_first_commit and fault == "kill_during_commit":
            asyncio.get_running_loop().call_later(generator.uniform(0.001, 0.01), kill_process)
        response = await original_call(self, request, *arguments)
        if isinstance(request, StoreShare) and fault == "kill_during_shares":
            if next(share_counter) == last_share_index:
                kill_process()
        elif is_first_commit and fault == "kill_after_commit":
            kill_process()
        elif is_first_commit and fault == "drop_acknowledgement":
            self.close()
            raise UnavailableError("the response to CommitUpload was dropped")
        return response

    RpcClient.call = call_with_fault
    if fault == INVALID_SHARES:
        current_defect.set(defect)
        upload.encode_rows = encode_with_defect


def upload_with_fault(profile, job_id, name, rows_path, fault):
    install_fault(fault, random.Random(job_id if fault == INVALID_SHARES else name))
    with Client(profile, TIMEOUT_SECONDS) as client:
        outcome = capture_outcome(
            lambda: msgspec.to_builtins(client.upload(job_id, rows_path, name=name, allow_duplicate=True))
        )
    print(json.dumps(outcome), flush=True)


if __name__ == "__main__":
    upload_with_fault(*sys.argv[1:])

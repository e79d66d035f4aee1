"""The history of a run, as JSON lines.

An operation has an `invoke` event and a `complete` event with the same `id`. Its `outcome` is `ok`, `refused` (no
effect) or `unknown`. A `rows` event holds the content of an upload. A fault injector may add `fault` events,
`revoke` operations, `stored_jobs` events that list the jobs on a worker's disk, `mask_use` and `counts` events, and
`window` events that give an interval and the `expected` behavior in it. Times are Unix seconds on a monotonic clock.
"""

import base64
import itertools
import json
import math
import threading
import time
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from coded_kmeans.errors import CodedKMeansError, InvalidInputError, RefusedError, UnavailableError

FORMAT_VERSION = 2


@dataclass
class Operation:
    id: int
    client: str
    name: str
    job_id: str | None
    arguments: dict
    started_at: float
    finished_at: float = math.inf
    outcome: str = "unknown"
    response: dict | None = None
    error: str | None = None

    @property
    def is_pending(self):
        return self.finished_at == math.inf

    @property
    def is_not_found(self):
        return (self.error or "").startswith("NotFoundError")


def encode_array(array):
    data = base64.b64encode(zlib.compress(np.ascontiguousarray(array).tobytes(), 1)).decode()
    return {"dtype": array.dtype.str, "shape": array.shape, "data": data}


def decode_array(fields):
    return np.frombuffer(zlib.decompress(base64.b64decode(fields["data"])), fields["dtype"]).reshape(fields["shape"])


def capture_outcome(function):
    """Return the fields of the `complete` event for `function()`, classified as in docs/python-client.md."""
    try:
        return {"outcome": "ok", "response": function()}
    except CodedKMeansError as error:
        is_refused = isinstance(error, RefusedError | InvalidInputError) and not isinstance(error, UnavailableError)
        return {"outcome": "refused" if is_refused else "unknown", "error": f"{type(error).__name__}: {error}"}


class Recorder:
    def __init__(self, path):
        self.listeners = []
        """Called on the client's thread with each Operation, before it starts and after it completes."""
        self._file = Path(path).open("w")  # noqa: SIM115
        self._lock = threading.Lock()
        self._ids = itertools.count()
        self._clock_offset = time.time() - time.monotonic()
        self.record_event("header", format_version=FORMAT_VERSION)

    def get_time(self):
        return time.monotonic() + self._clock_offset

    def record_event(self, event_type, **fields):
        event_time = self.get_time()
        line = json.dumps({"type": event_type, "time": event_time, **fields})
        with self._lock:
            print(line, file=self._file, flush=True)
        return event_time

    def record_operation(self, client, name, job_id, arguments, execute):
        """Run `execute`, which returns the fields of the `complete` event, and return the Operation."""
        fields = {"id": next(self._ids), "client": client, "name": name, "job_id": job_id, "arguments": arguments}
        operation = Operation(**fields, started_at=self.record_event("invoke", **fields))
        self._notify_listeners(operation)
        completion = execute()
        vars(operation).update(completion, finished_at=self.record_event("complete", id=operation.id, **completion))
        self._notify_listeners(operation)
        return operation

    def close(self):
        self._file.close()

    def _notify_listeners(self, operation):
        for listener in list(self.listeners):
            listener(operation)


def read_history(path):
    """Return the operations in the order of their invocation, and the other events."""
    operations, events = {}, []
    with Path(path).open() as file:
        for event in map(json.loads, file):
            event_type, event_time = event.pop("type"), event.pop("time")
            if event_type == "invoke":
                operations[event["id"]] = Operation(**event, started_at=event_time)
            elif event_type == "complete":
                vars(operations[event["id"]]).update(event, finished_at=event_time)
            else:
                events.append({"type": event_type, "time": event_time, **event})
    if not events or events[0].get("format_version") != FORMAT_VERSION:
        raise ValueError(f"{path} is not a history with format_version {FORMAT_VERSION}")
    return sorted(operations.values(), key=lambda operation: operation.started_at), events

"""Corrupts the memory of one worker of the in-memory network, at any line of the production code.

A tracer stops at a chosen line and flips bits of an array that the worker can reach from there: a local variable of
any frame, a received message, a cached matrix or a module's table. All workers share one process, so the flipped bits
are present only while the faulty worker runs, and that worker has its own Lagrange codes.
"""

import asyncio
import contextlib
import ctypes
import functools
import itertools
import sys
import types
import weakref
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np

import coded_kmeans
from coded_kmeans.coding.lagrange import LagrangeCode, get_code
from coded_kmeans.fields.field import Field
from coded_kmeans.mpc.runtime.program import Operation, Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step
from coded_kmeans.mpc.slices.messages import HEADER
from coded_kmeans.mpc.slices.pads import SlotMap
from coded_kmeans.mpc.slices.program import Exchange
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from coded_kmeans.planning.programs import clear_caches
from tests.support.protocol import CURRENT_POSITION

SOURCE_DIRECTORY = str(Path(coded_kmeans.__file__).parent)
PATTERNS = ("bit", "random burst", "zero burst")
BURST_BYTES = 64
"""One cache line."""
SEARCH_DEPTH = 4
RUNNER_SEARCH_DEPTH = 12
"""Reaches the state of the suspended runs from their runner."""
WAITING_ROLE = "waiting run"
TABLE_BUILDERS = ("LagrangeCode._", "LagrangeCode.vandermonde")
ROLES = {
    "_store_output": "writer",
    "_serve_as_owner": "pivot owner",
    "_generate_free_coordinate": "free-coordinate dealer",
    "generate": "pad dealer",
    "_serve_as_king": "king",
    "serve_as_king": "king",
    "send_to_kings": "source",
    "receive_from_kings": "receiver",
    "_exchange_pivots": "pivot source or receiver",
    "Wires": "gates",
    "_generate_pads": "epoch anchor",
    "deal_pads": "epoch anchor",
    "receive_pads": "epoch receiver",
    "_lead_run": "leader",
    "_Inputs": "loader",
    "_add_pads": "replying follower",
    "_read_dealings": "receiving follower",
    "_advance_follower": "computing follower",
    "_receive_frame": WAITING_ROLE,
    "_broadcast": "opener",
}
"""By the name of a function on the stack. Any other code has the role "local"."""
STAGE_VARIABLES = {"_execute_slice": "operation"} | dict.fromkeys(
    ["_lead_run", "_add_pads", "_read_dealings"], "exchange"
)


class Site(NamedTuple):
    """A line of the production code, as one worker executes it."""

    stage: str
    role: str
    function_name: str
    line: int
    variables: frozenset = frozenset()
    """The names of the arrays at its first two executions."""


def is_source_code(code):
    return code.co_filename.startswith(SOURCE_DIRECTORY)


def get_line(frame, event):
    """A negative line is a return from that line."""
    return frame.f_lineno if event == "line" else -frame.f_lineno


def iterate_source_frames(frame):
    while frame:
        if frame.f_code.co_filename.startswith(SOURCE_DIRECTORY):
            yield frame
        frame = frame.f_back


@functools.cache
def get_function_role(qualified_name):
    return ROLES.get(qualified_name.rpartition(".")[2]) or ROLES.get(qualified_name.partition(".")[0])


def find_role(frame):
    while frame:
        if (role := get_function_role((code := frame.f_code).co_qualname)) and is_source_code(code):
            variables = frame.f_locals
            pads = variables.get("input_pads")
            return "anchor" if variables.get("own_inbox") or (pads and pads.own_inbox) else role
        frame = frame.f_back
    return "local"


def find_slice_stage(frame):
    """A session has one stage for all its slices, which are at different steps."""
    if frame.f_code.co_name == "_receive_frame":
        variables = frame.f_locals
        return variables["self"]._program.exchanges[HEADER.unpack(variables["header"])[1]].stage
    while frame:
        if (name := STAGE_VARIABLES.get(frame.f_code.co_name)) and (value := frame.f_locals.get(name)):
            return value.stage
        frame = frame.f_back
    return PAD_STAGE


def find_arrays(value, path, depth=SEARCH_DEPTH):
    """Return (attribute path, array) for the nonempty arrays in `value`. A buffer of bytes counts as an array."""
    if isinstance(value, bytes) and len(value) == 1:  # CPython shares these objects, with `Flip` itself too.
        return []
    if isinstance(value, bytes | bytearray | memoryview):
        value = np.frombuffer(value, np.uint8) if memoryview(value).c_contiguous else None
    if isinstance(value, np.ndarray):
        return [(path, value)] if value.nbytes else []
    if not depth or isinstance(
        value, Field | Program | Sharing | Operation | Exchange | SlotMap | Session | Step | type
    ):
        return []
    if isinstance(value, dict | list | tuple):
        children = [(child, path) for child in (value.values() if isinstance(value, dict) else value)]
    elif isinstance(value, functools.partial):
        children = [(child, path) for child in value.args]
    elif isinstance(value, types.GeneratorType) and value.gi_suspended:
        variables = value.gi_frame.f_locals | {"<inner>": value.gi_yieldfrom}
        children = [(child, f"{path}.{name}") for name, child in variables.items()]
    elif type(value).__module__.startswith("coded_kmeans"):
        children = [(child, f"{path}.{name}") for name, child in getattr(value, "__dict__", {}).items()]
    else:
        return []
    return [found for child, child_path in children for found in find_arrays(child, child_path, depth - 1)]


def list_variables(frame, result=None):
    """Return the arrays of each local variable of `frame`, of the module's tables that it names, and of `result`."""
    if frame.f_code.co_name == "_receive_frame":  # Between two steps, every array of every run is a variable.
        variables = defaultdict(list)
        for path, array in find_arrays(frame.f_locals["self"], "self", RUNNER_SEARCH_DEPTH):
            variables[path].append((path, array))
        return variables
    tables = {name: frame.f_globals.get(name) for name in frame.f_code.co_names}
    values = {name: table for name, table in tables.items() if isinstance(table, np.ndarray)} | frame.f_locals
    # A wrong tag is a lost message, which only stalls an attempt.
    values |= {"<result>": None if frame.f_code.co_name == "get_tag" else result, "tag": None}
    return {name: arrays for name, value in values.items() if (arrays := find_arrays(value, name))}


def list_names(path):
    """Return the variable, the last attribute and the last two attributes of an attribute path."""
    return path.partition(".")[0], path.rpartition(".")[2], ".".join(path.split(".")[-2:])


def choose_error(data, pattern, generator):
    """Return the offset into the bytes `data`, and the bytes to XOR there. At least one bit changes."""
    offset = generator.randrange(len(data))
    if pattern == "bit":
        return offset, bytes([1 << generator.randrange(8)])
    offset -= offset % BURST_BYTES
    original = bytes(data[offset : offset + BURST_BYTES])
    error = original if pattern == "zero burst" else generator.randbytes(len(original))
    return offset, error if any(error) else b"\xff" * len(original)


class Flip:
    """An error in the memory of `array`. It lasts as long as that memory is allocated."""

    def __init__(self, array, pattern, generator):
        owner = array
        while isinstance(owner.base, np.ndarray):
            owner = owner.base
        self._owner = weakref.ref(owner) if owner.base is None else lambda: owner
        self._is_owned = owner.base is None
        # An error covers consecutive bytes, so in a strided view it stays within one element.
        index = np.unravel_index(generator.randrange(array.size), array.shape)
        start = array.ctypes.data + sum(int(each) * stride for each, stride in zip(index, array.strides, strict=True))
        start, size = (array.ctypes.data, array.nbytes) if array.flags.forc else (start, array.itemsize)
        offset, self._error = choose_error(ctypes.string_at(start, size), pattern, generator)
        self._address = start + offset

    @property
    def is_persistent(self):
        """After an attempt and a garbage collection: whether the error is in a table or cache that outlives it."""
        return self._is_owned and self._owner() is not None

    def toggle(self):
        if self._owner() is not None:
            data = ctypes.string_at(self._address, len(self._error))
            ctypes.memmove(self._address, bytes(a ^ b for a, b in zip(data, self._error, strict=True)), len(data))


class FaultyMemory:
    """The memory of the worker at `position`. `get_stage()` returns that worker's stage."""

    def __init__(self, position):
        self.position, self.get_stage = position, lambda: ""
        self.flip = self.tracer = self.target = None
        self.is_building_table = False
        self.variables = defaultdict(set)
        """By function name and line, the names that `count_sites` has found."""
        self.get_own_code = functools.cache(LagrangeCode)

    @property
    def has_persistent_error(self):
        """After an attempt: whether the error may be in a table or a cache, or in something that one was built from."""
        return self.is_building_table or bool(self.flip and self.flip.is_persistent)

    def clear_caches(self):
        self.get_own_code.cache_clear()
        clear_caches()

    @contextlib.contextmanager
    def isolate_worker(self):
        run_handle = asyncio.Handle._run

        def run_callback(handle):
            if handle._context.get(CURRENT_POSITION) != self.position:
                return run_handle(handle)
            previous_tracer = sys.gettrace()
            self._toggle_flip()
            sys.settrace(self.tracer)
            try:
                return run_handle(handle)
            finally:
                sys.settrace(previous_tracer)
                self._toggle_flip()

        def select_code(field, group):
            return (self.get_own_code if CURRENT_POSITION.get() == self.position else get_code)(field, group)

        with contextlib.ExitStack() as patches:
            patches.enter_context(mock.patch.object(asyncio.Handle, "_run", run_callback))
            for name, module in list(sys.modules.items()):
                if name.startswith("coded_kmeans.") and vars(module).get("get_code") is get_code:
                    patches.enter_context(mock.patch.object(module, "get_code", select_code))
            yield

    def _toggle_flip(self):
        if self.flip:
            self.flip.toggle()

    def _trace_frames(self, is_traced, create_line_tracer):
        """`create_line_tracer(stage, role, function_name)` returns the trace function of such a frame."""

        def trace_call(frame, *_):
            if not is_traced(frame.f_code) or not (stage := self.get_stage()):
                return None
            role = find_role(frame)
            if role == WAITING_ROLE and frame.f_code.co_name != "_receive_frame":
                return None
            stage = find_slice_stage(frame) if stage == PAD_STAGE else stage
            return create_line_tracer(stage, role, frame.f_code.co_qualname)

        self.tracer = trace_call

    def count_sites(self, run_attempt):
        """Return how often the worker executes each site in `run_attempt(self)`."""
        counts, names = defaultdict(Counter), defaultdict(list)

        @functools.cache
        def create_line_tracer(stage, role, function_name):
            line_counts = counts[stage, role, function_name]

            def count_line(frame, event, result):
                if event != "exception":
                    line_counts[line := get_line(frame, event)] += 1
                    if line_counts[line] <= 2 and len(samples := names[function_name, line]) < 2:
                        paths = {path for arrays in list_variables(frame, result).values() for path, _ in arrays}
                        samples.append({name for path in paths for name in list_names(path)})
                return count_line

            return count_line

        self._trace_frames(is_source_code, create_line_tracer)
        run_attempt(self)
        return {
            Site(stage, role, function_name, line, variables): count
            for (stage, role, function_name), line_counts in counts.items()
            for line, count in line_counts.items()
            if (variables := frozenset().union(*names[function_name, line]))
        }

    def schedule_flip(self, site, occurrence, pattern, generator, variable=None):
        """Corrupt `variable`, or any array, when the worker executes `site` for the time with index `occurrence`."""
        occurrences = itertools.count()

        def trace_line(frame, event, result):
            is_site = self.tracer and event != "exception" and get_line(frame, event) == site.line
            if is_site and next(occurrences) >= occurrence:
                corrupt_array(frame, result)
            return trace_line

        def corrupt_array(frame, result):
            frames = list(iterate_source_frames(frame))
            chosen = frame if variable or generator.random() < 0.75 else generator.choice(frames)
            variables = list_variables(chosen, result if chosen is frame else None)
            choices = [
                [(path, array) for path, array in arrays if variable in (None, *list_names(path))]
                for arrays in variables.values()
            ]
            if any(choices):
                path, array = generator.choice(generator.choice(list(filter(None, choices))))
                self.flip = Flip(array, pattern, generator)
                self.flip.toggle()
                self.is_building_table = any(each.f_code.co_qualname.startswith(TABLE_BUILDERS) for each in frames)
                self.target = f"{path} of {chosen.f_code.co_qualname}"
                self.tracer = None

        self._trace_frames(
            lambda code: code.co_qualname == site.function_name and is_source_code(code),
            lambda stage, role, _: trace_line if (stage, role) == (site.stage, site.role) else None,
        )

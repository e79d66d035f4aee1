"""Seeded injections, spread evenly over the stages and roles of a scenario.

`python -m tests.corruption.campaign --help` runs a larger campaign than the tests do, and prints its counts.
"""

import argparse
import functools
import multiprocessing
import random
from collections import Counter, defaultdict
from dataclasses import dataclass

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.corruption.memory import PATTERNS, FaultyMemory, choose_error
from tests.corruption.scenarios import SINGLE_WORKER_KINDS, TASK_KINDS, get_scenario

GROUP = GroupParameters(8, 1, 1, 2)
LARGE_GROUP = GroupParameters(13, 2, 2, 2)
MESSAGE_ROLE = "message"
RETRY_PERIOD = 10
"""An error that outlives its attempt is always followed by a second attempt. So is every tenth other one."""
CHECKS = {
    "_store_output": "stored checksum",
    "verify_polynomials": "dealing",
    "run_layer": "wire checksum",
    "_apply_step": "digest",
    "_add_pads": "digest",
    "receive_pads": "epoch check",
    "_decode_replies": "syndromes",
    "_execute_slice": "repetition or input checksum",
    "_apply_decoder": "syndromes",
    "compare_shares": "result check",
    "compare_slots": "opened value",
    "run_kernels": "repetition or input checksum",
    "run_operation": "repetition or input checksum",
}
"""By the name of the innermost function of the traceback that has an entry."""


@dataclass(frozen=True)
class Record:
    """One injection and its effects."""

    description: str
    kind: str
    down_count: int
    stage: str
    role: str
    pattern: str
    outcome: str
    """"wrong", "harmless", "stalled", or the check or exception that stopped the first worker."""
    suspect: str | None
    """Whom the first ProtocolError names: "faulty", "other" or "nobody"."""
    has_sent_wrong_message: bool
    has_wrong_factor: bool
    is_persistent: bool
    is_retry_exact: bool | None
    """None if there was no second attempt."""


@functools.cache
def list_targets(scenario, position_count=None):
    """Return (position, site, execution count) by (stage, role). The site of a message is its index."""
    targets = defaultdict(list)
    position_count = position_count or (1 if scenario.kind in SINGLE_WORKER_KINDS else 2)
    scenario.run_attempt()  # Fills the caches that all workers share, so that the sites do not depend on earlier tests.
    positions = random.Random(0).sample(scenario.running_positions, len(scenario.running_positions))
    # The first dealer is an anchor and owns a free coordinate.
    positions.sort(key=lambda position: position not in (scenario.repair_target, scenario.running_positions[0]))
    for group_index in range(scenario.group_count):
        for position in [each for each in positions if each // scenario.group.size == group_index][:position_count]:
            for site, count in FaultyMemory(position).count_sites(scenario.run_attempt).items():
                targets[site.stage, name_role(scenario, position, site.role)].append((position, site, count))
    for index, message in enumerate(scenario.reference.messages):
        if message.payload and message.receiver in scenario.running_positions:
            targets[message.stage, MESSAGE_ROLE].append((message.sender, index, 1))
    return dict(sorted(targets.items()))


def name_role(scenario, position, role):
    if scenario.repair_target is not None:
        return {"source": "repair sender", "receiver": "repair target"}.get(role, role)
    return f"{role} in the receiving group" if position >= scenario.group.size else role


def classify_attempt(scenario, attempt):
    if not scenario.is_exact(attempt):
        return "wrong"
    if not attempt.failures:
        return "harmless" if scenario.is_complete(attempt) else "stalled"
    failure = attempt.failures[0]
    if failure.error_type is not ProtocolError:
        return failure.error_type.__name__
    return next(filter(None, map(CHECKS.get, reversed(failure.functions))), "other check")


def inject_error(scenario, cell, target, seed, variable=None, retries=True):
    """Run one attempt with one error at `target`. Return its Record, or None if that has no such `variable`."""
    (position, site, count), generator = target, random.Random(seed)
    pattern, memory = generator.choice(PATTERNS), FaultyMemory(position)
    if cell[1] == MESSAGE_ROLE:
        original = scenario.reference.messages[site]
        offset, error = choose_error(original.payload, pattern, generator)

        def corrupt_message(message):
            payload = bytearray(message.payload)
            if message == original:
                for index, byte in enumerate(error, offset):
                    payload[index] ^= byte
            return payload

        attempt, location = scenario.run_attempt(intercept_message=corrupt_message), f"message {site}"
        assert original in attempt.messages
    else:
        memory.schedule_flip(site, generator.randrange(count), pattern, generator, variable)
        attempt = scenario.run_attempt(memory)
        if not memory.flip:
            return None
        location = f"{memory.target}, at {site.function_name}:{site.line}"
    is_persistent, is_retry_exact = memory.has_persistent_error, None
    if retries and (is_persistent or not generator.randrange(RETRY_PERIOD)):
        if attempt.failures:
            memory.clear_caches()  # As `WorkerAttempt` does.
        retry = scenario.run_attempt(memory)
        is_retry_exact = scenario.is_exact(retry) and scenario.is_complete(retry)
        attempt = attempt if scenario.is_exact(retry) else retry
    suspects = [failure.suspect_position for failure in attempt.failures if failure.error_type is ProtocolError]
    sent = {(each.tag, each.receiver): each.payload for each in scenario.reference.messages if each.sender == position}
    return Record(
        f"{scenario.kind}, {scenario.down_count} down, seed {seed!r}: {pattern} in {location} of worker {position}",
        scenario.kind,
        scenario.down_count,
        *cell,
        pattern,
        classify_attempt(scenario, attempt),
        {position: "faulty", None: "nobody"}.get(suspects[0], "other") if suspects else None,
        any(
            each.sender == position and sent.get((each.tag, each.receiver), each.payload) != each.payload
            for each in attempt.messages
        ),
        attempt.has_wrong_factor,
        is_persistent,
        is_retry_exact,
    )


def run_campaign(scenario, targets_by_cell, injection_count, seed=0):
    """Return the records of `injection_count` injections, which take the (stage, role) cells in turn."""
    generator = random.Random(f"{scenario.group} {scenario.kind} {scenario.down_count} {seed}")
    cells, records = list(targets_by_cell.items()), []
    while len(records) < injection_count:
        cell, targets = cells[len(records) % len(cells)]
        if record := inject_error(scenario, cell, generator.choice(targets), generator.getrandbits(32)):
            records.append(record)
    return records


def format_table(records, get_row, get_column=lambda record: record.outcome):
    counts = Counter((get_row(record), get_column(record)) for record in records)
    rows, columns = (sorted({key[axis] for key in counts}, key=str) for axis in range(2))
    lines = [["", "all", *columns], ["---"] * (len(columns) + 2)]
    for row in rows:
        values = [counts[row, column] for column in columns]
        lines.append([row, sum(values), *values])
    return "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def run_large_campaign(options, group, kind, down_count):
    scenario = get_scenario(group, kind, down_count)
    targets = list_targets(scenario, position_count=4)
    targets = {cell: each for cell, each in targets.items() if not options.roles or cell[1] in options.roles}
    return run_campaign(scenario, targets, options.injections, options.seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--injections", type=int, default=500, help="per group, task kind and number of workers down")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--kinds", nargs="+", choices=TASK_KINDS, default=TASK_KINDS)
    parser.add_argument("--roles", nargs="+", help="by default all")
    options = parser.parse_args()
    scenarios = [
        (group, kind, down_count)
        for kind in options.kinds
        for group in (LARGE_GROUP, GROUP)
        for down_count in (0, group.fault_threshold)
    ]
    run_scenario = functools.partial(run_large_campaign, options)
    with multiprocessing.Pool(options.processes) as pool:
        records = [record for records in pool.starmap(run_scenario, scenarios, 1) for record in records]
    for attribute in ("kind", "role", "stage", "pattern", "down_count"):
        print(format_table(records, lambda record, attribute=attribute: getattr(record, attribute)))
    detected = [record for record in records if record.suspect]
    print(format_table(detected, lambda record: record.role, lambda record: record.suspect))
    print(format_table(records, lambda record: record.is_persistent, lambda record: record.is_retry_exact))
    print(format_table(records, lambda record: record.role, lambda record: f"wrong factor: {record.has_wrong_factor}"))
    for record in records:
        if record.has_wrong_factor:
            print("wrong factor", record.role, record.description)
        if record.outcome in ("wrong", "stalled") or (record.is_retry_exact is False and not record.is_persistent):
            print(record.outcome, f"is_retry_exact={record.is_retry_exact}", record.description)


if __name__ == "__main__":
    main()

"""A check is necessary if some injection violates a property without it, and the same injections do not with it."""

import itertools
import random
from collections.abc import Callable
from typing import NamedTuple

from coded_kmeans.coding.group import GroupParameters
from tests.corruption.campaign import GROUP, MESSAGE_ROLE, inject_error, list_targets
from tests.corruption.memory import WAITING_ROLE
from tests.corruption.planted_bugs import plant_bug
from tests.corruption.scenarios import get_scenario


def is_wrong(record):
    return record.outcome == "wrong"


def has_sent_wrong_message(record):
    """Syndromes would still protect the result. But they would depend on secret shares, and implicate other workers."""
    return record.has_sent_wrong_message


def has_wrong_factor(record):
    return record.has_wrong_factor


def misses_faulty_worker(record):
    return record.suspect in ("other", "nobody")


class Injections(NamedTuple):
    """Where the errors go that one check exists for."""

    kind: str
    role: str
    function_name: str = ""
    """The end of the qualified name of the function in which the error happens."""
    variable: str = "<result>"
    """The name of a local variable, or of an attribute that one reaches."""
    stage: str = ""
    group: GroupParameters = GROUP
    down_count: int = 1
    max_delay_ticks: int = 2
    selects_message: Callable = lambda _: True

    def get_scenario(self):
        return get_scenario(self.group, self.kind, self.down_count, self.max_delay_ticks)


class Bug(NamedTuple):
    function: Callable
    replacements: dict
    injections: Injections
    is_violation: Callable = is_wrong


def generate_records(injections, injection_count):
    scenario, generator = injections.get_scenario(), random.Random(0)

    def is_selected(site):
        if injections.role == MESSAGE_ROLE:
            return injections.selects_message(scenario.reference.messages[site])
        if injections.role != WAITING_ROLE and injections.variable not in site.variables:
            return False
        is_return = injections.variable == "<result>"
        return site.function_name.endswith(injections.function_name) and (site.line < 0) == is_return

    targets = [
        ((stage, role), target)
        for (stage, role), targets in list_targets(scenario).items()
        if role == injections.role and injections.stage in ("", stage)
        for target in targets
        if is_selected(target[1])
    ]
    assert targets
    for seed in range(injection_count):
        if record := inject_error(scenario, *generator.choice(targets), seed, injections.variable, retries=False):
            yield record


def assert_check_is_necessary(bug, maximum_injection_count=40):
    function, replacements, injections, is_violation = bug
    list_targets(injections.get_scenario())
    with plant_bug(function, replacements):
        records = generate_records(injections, maximum_injection_count)
        index = next((index for index, record in enumerate(records) if is_violation(record)), None)
    assert index is not None, f"{maximum_injection_count} injections violate nothing without the check"
    records = itertools.islice(generate_records(injections, maximum_injection_count), index + 1)
    assert not [record for record in records if is_wrong(record) or is_violation(record)]

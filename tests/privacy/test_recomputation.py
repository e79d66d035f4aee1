"""What the checks of a group without surplus answers reveal, with and without a wrong product."""

import contextlib
from functools import partial

import pytest

from coded_kmeans.api.tasks import RepairTask, TransferPart, TransferTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives import opening
from coded_kmeans.mpc.primitives.recomputation import PRODUCT_CHECK_STAGE, RecomputingProgram, compute_checked
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.privacy.test_distribution import record_iteration
from tests.privacy.test_openings import use_masks_of_lower_degree, use_public_factors
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Network

GROUP, COALITION = GroupParameters(3, 1, 0), (2,)


def measure_product_leak(has_error=False):
    """The error adds 1 to one factor of the first computation, so the outputs differ by the other factor."""

    def build_program(group):
        program = RecomputingProgram(group)

        def add_outputs():
            left, right = (program.read_objects([name], PRIME_FIELD, (1,)) for name in ("left", "right"))
            error = int(has_error and not program.is_recomputing)
            return {"product": scenarios.reshare_product((left + error) * right)}

        program.outputs = compute_checked(program, add_outputs)
        return program

    def run_scenario(recorder, variant):
        network, shares = (
            Network(GROUP),
            scenarios.create_inputs(PRIME_FIELD, GROUP, COALITION, GROUP.degree, 2, variant),
        )
        network.objects = {
            name: dict(enumerate(each.tobytes() for each in column))
            for name, column in zip(("left", "right"), shares.T, strict=True)
        }
        with pytest.raises(ProtocolError) if has_error else contextlib.nullcontext():
            recorder.run_attempt(network, build_program)

    return RankTest(run_scenario, COALITION).measure_leak(PRIME_FIELD)


def test_two_computations_leak_only_if_the_check_of_their_inputs_lacks_a_uniform_mask(monkeypatch):
    assert measure_product_leak() == 0
    use_masks_of_lower_degree(monkeypatch)
    assert measure_product_leak() > 0


def open_differences(monkeypatch):
    monkeypatch.setattr(opening, "_randomize_unless_zero", lambda arrays: arrays[0])


@pytest.mark.parametrize("plant_leak", [open_differences, use_public_factors])
def test_wrong_product_leaks_only_if_the_comparison_lacks_secret_factors(monkeypatch, plant_leak):
    assert measure_product_leak(has_error=True) == 0
    plant_leak(monkeypatch)
    assert measure_product_leak(has_error=True) > 0


def measure_task_leak(is_transfer):
    coalition = (*COALITION, GROUP.size + 1) if is_transfer else COALITION

    def run_scenario(recorder, variant):
        runner = scenarios.create_task_runner(recorder, GROUP)
        name = runner.store_shares(scenarios.create_inputs(PRIME_FIELD, GROUP, coalition, GROUP.degree, 2, variant))
        if is_transfer:
            assert runner.run_task(TransferTask(scenarios.PARAMETERS, (TransferPart("centers", (name,)),), 1), 2)
        else:
            del runner.objects[name][0]
            assert runner.run_task(RepairTask(False, {name: 2}, (0,), 0, senders=(1, 2)))

    return RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD)


@pytest.mark.parametrize("is_transfer", [True, False], ids=["transfer", "repair"])
def test_task_with_check_polynomials_leaks_only_without_uniform_masks(monkeypatch, is_transfer):
    measure_leak = partial(measure_task_leak, is_transfer)
    assert measure_leak() == 0
    use_masks_of_lower_degree(monkeypatch)
    assert measure_leak() > 0


def test_traffic_of_an_iteration_depends_on_neither_data_nor_randomness():
    def record_traffic(data_set_index):
        recorder, _ = record_iteration(data_set_index, 0, GROUP)
        return [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]

    assert (traffic := record_traffic(0)) == record_traffic(1)
    assert PRODUCT_CHECK_STAGE in {stage for _, stage, _ in traffic}

import ast
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import coded_kmeans
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.quantization import quantize_rows
from experiments import distance_options
from experiments.measurement import Meter, generate_holder_rows, verify_iterations
from experiments.online_holders import run_online_holders
from experiments.recover_rows import locate_points, recover_from_known_rows
from experiments.secfc import run_secfc

GROUP = GroupParameters(13, 2, 2)
DATA = SyntheticData(seed=3, row_count=500, holder_count=3, feature_count=4, cluster_count=7)
JOB, HOLDER_ROWS = DATA.create_job(iteration_count=3), generate_holder_rows(DATA)


@pytest.mark.parametrize("run_alternative", [run_secfc, run_online_holders])
def test_alternative_matches_the_reference(run_alternative):
    iterations = run_alternative(JOB, HOLDER_ROWS, GROUP, Meter())
    verify_iterations(JOB, HOLDER_ROWS, iterations)
    iterations[-1] = replace(iterations[-1], labels=iterations[-1].labels[::-1])
    with pytest.raises(AssertionError):
        verify_iterations(JOB, HOLDER_ROWS, iterations)


def test_traffic_of_online_holders_is_independent_of_the_row_count():
    full, partial = Meter(), Meter()
    run_online_holders(JOB, HOLDER_ROWS, GROUP, full)
    run_online_holders(JOB, [rows[:5] for rows in HOLDER_ROWS], GROUP, partial)
    assert full.sent_bytes == partial.sent_bytes
    assert full.sent_bytes.total() > 0


def test_secfc_server_recovers_every_row():
    views = []
    iterations = run_secfc(JOB, HOLDER_ROWS, GROUP, Meter(), views.append)
    rows = quantize_rows(np.concatenate(HOLDER_ROWS), JOB.parameters, "rows")
    np.testing.assert_array_equal(locate_points(views[-1], iterations[-1].centers), rows)
    np.testing.assert_array_equal(recover_from_known_rows(views[-1], rows[: DATA.feature_count + 1]), rows)
    with pytest.raises(ValueError, match="anchors span 3 dimensions, expected 4"):
        recover_from_known_rows(views[-1], rows[: DATA.feature_count])


def test_distance_options_are_predicted(capsys):
    distance_options.print_predictions()
    assert "convert k - 1 differences" in capsys.readouterr().out


def test_product_does_not_import_experiments():
    paths = list(Path(coded_kmeans.__file__).parent.rglob("*.py"))
    assert paths
    for path in paths:
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                modules = [alias.name for alias in node.names] + [getattr(node, "module", None) or ""]
                assert "experiments" not in {module.partition(".")[0] for module in modules}, path

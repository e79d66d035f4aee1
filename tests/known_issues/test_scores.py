"""Open bugs of `score` and `predict` (journal/bugs/predict-hides-uncertain-labels.md)."""

import numpy as np
import pytest

from tests.cli.support import assign_rows
from tests.client.test_center_estimates import create_verified_result, draw_rows


@pytest.mark.filterwarnings("ignore:clusters .* are withheld")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the withheld cluster is inside an ordinary one's range")
def test_no_row_of_a_withheld_cluster_gets_another_label():
    centers = np.array([[500, 500], [600, 500], [0, 0], [0, 1023]])
    rows = draw_rows(centers[0], 3000, 30)
    result = create_verified_result(rows[assign_rows(rows, centers) == 0], [1], centers=centers)
    new_rows = draw_rows(centers[1], 500, 20)
    assert set(result.predict(new_rows[assign_rows(new_rows, centers) == 1])) == {-1}

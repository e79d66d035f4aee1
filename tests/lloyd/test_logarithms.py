"""The accuracy of the portable logarithms, and their exact bits."""

import hashlib
import math
import os
import subprocess
import sys
from decimal import Decimal, localcontext
from pathlib import Path

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from coded_kmeans.lloyd.logarithms import compute_arcsinh, compute_log1p

PROTOCOL_DIGEST = "f3ee66568afe72777e34ebdd472c493e118e0d833badac234fd4e3f28be7a8fe"
"""Clients with different digests could quantize one row differently: a change needs a new PROTOCOL_VERSION."""


def compute_digest():
    """The inputs are exact in float64, so they are the same on every platform."""
    indexes = np.arange(100_003)
    values = np.ldexp(indexes * 2654435761 % 2**40 / 2**40, indexes % 120 - 60)
    results = compute_log1p(values), compute_log1p(-values[values < 1]), compute_arcsinh(values - 1)
    return hashlib.sha256(np.concatenate(results).astype("<f8").tobytes()).hexdigest()


def assert_accurate(function, value, compute_argument):
    with localcontext(prec=400):
        expected = compute_argument(Decimal(value)).ln()
        assert abs(Decimal(function(np.array([value]))[0]) - expected) <= 8 * Decimal(math.ulp(float(expected)))


@given(st.floats(-1, 3, exclude_min=True) | st.floats(0, allow_infinity=False))
@example(math.sqrt(2) - 1)
@example(math.nextafter(-1, 0))
@example(sys.float_info.max)
@settings(deadline=None)
def test_log1p_is_accurate(value):
    assert_accurate(compute_log1p, value, lambda exact: 1 + exact)


@given(st.floats(0, 3) | st.floats(0, 2.0**1023, exclude_max=True))
@settings(deadline=None)
def test_arcsinh_is_accurate_and_odd(value):
    assert_accurate(compute_arcsinh, value, lambda exact: exact + (1 + exact * exact).sqrt())
    assert compute_arcsinh(np.array([-value])) == -compute_arcsinh(np.array([value]))


@pytest.mark.parametrize(
    ("function", "values"),
    [(compute_log1p, [-1, -1.5, -1e300, np.inf, -np.inf, np.nan]), (compute_arcsinh, [np.inf, -np.inf, np.nan, 1e308])],
)
def test_values_outside_the_domain_are_not_finite(function, values):
    with np.errstate(all="ignore"):
        assert not np.isfinite(function(np.array(values))).any()


def test_bits_are_fixed_with_and_without_simd_extensions():
    assert compute_digest() == PROTOCOL_DIGEST
    extensions = " ".join(np.show_config("dicts")["SIMD Extensions"].get("found", []))
    output = subprocess.check_output(
        [sys.executable, "-c", "from tests.lloyd.test_logarithms import compute_digest; print(compute_digest())"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"NPY_DISABLE_CPU_FEATURES": extensions},
        text=True,
    )
    assert output.strip() == PROTOCOL_DIGEST

import pytest

from coded_kmeans.fields import _kernels


@pytest.fixture(scope="module", params=_kernels.list_instruction_sets())
def instruction_set(request):
    previous = _kernels.select_instruction_set(request.param)
    yield request.param
    _kernels.select_instruction_set(previous)

import pytest

from tests.sites.network import find_missing_requirement


@pytest.fixture(autouse=True, scope="session")
def require_namespaces():
    if reason := find_missing_requirement():
        pytest.skip(reason)

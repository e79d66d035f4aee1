import pytest

pytest.register_assert_rewrite("tests.client.support")

from tests.client.support import MockService  # noqa: E402


@pytest.fixture
def service(tmp_path):
    return MockService(tmp_path / "cluster")

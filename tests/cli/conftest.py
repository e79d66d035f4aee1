import pytest

pytest.register_assert_rewrite("tests.cli.support")

from tests.cli.support import CommandRunner, write_inputs  # noqa: E402


@pytest.fixture
def runner(tmp_path):
    return CommandRunner(tmp_path)


@pytest.fixture
def rows(tmp_path):
    return write_inputs(tmp_path)

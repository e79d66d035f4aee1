"""A renamed module would enter or leave `make test-fast` unnoticed."""

import pytest

from tests.slow_modules import FAST_MODULES_OF_SLOW_DIRECTORIES, SLOW_MODULES_OF_FAST_DIRECTORIES, TESTS_DIRECTORY


@pytest.mark.parametrize("table", [FAST_MODULES_OF_SLOW_DIRECTORIES, SLOW_MODULES_OF_FAST_DIRECTORIES])
def test_listed_directories_and_modules_exist(table):
    paths = [*table, *(f"{directory}/test_{name}.py" for directory, names in table.items() for name in names)]
    assert [path for path in paths if not (TESTS_DIRECTORY / path).exists()] == []

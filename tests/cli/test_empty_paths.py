"""An empty input path, as from an unset shell variable, does not select the working directory."""

import pytest
from typer.testing import CliRunner

from coded_kmeans import InvalidInputError
from coded_kmeans.cli.main import app
from coded_kmeans.client.sources.source_files import open_sources


@pytest.mark.parametrize(
    "command",
    ["upload job", "participate job", "download job --verify", "score out", "report out", "reference job.toml"],
)
def test_command_refuses_an_empty_path(command):
    result = CliRunner().invoke(app, [*command.split(), ""])
    assert result.exit_code == 2 and "must not be empty" in result.output


@pytest.mark.parametrize("data", ["", ["rows.npy", ""]])
def test_client_refuses_an_empty_path(data):
    with pytest.raises(InvalidInputError, match="must not be empty"):
        open_sources(data)

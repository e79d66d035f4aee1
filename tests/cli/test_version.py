import tomllib
from pathlib import Path

from coded_kmeans.net.handshake import PROTOCOL_VERSION

ROOT = Path(__file__).parents[2]


def test_version_agrees_with_the_package_and_the_changelog(runner):
    release = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert runner.run_command("--version") == f"coded-kmeans {release} (protocol version {PROTOCOL_VERSION})\n"
    changelog = (ROOT / "CHANGELOG.md").read_text()
    assert changelog.startswith(f"# Changelog\n\n## {release}\n")
    assert f"| {PROTOCOL_VERSION} | `net/handshake.py` |" in changelog

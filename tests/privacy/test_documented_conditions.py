"""The privacy conditions in docs/protocol.md are numbered, and each links to tests that exist."""

import ast
import re
from pathlib import Path

import pytest

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def list_conditions():
    """Return the (number, condition, tests) of each row of the tables."""
    section = (DOCS_DIRECTORY / "protocol.md").read_text().partition("\n## Privacy conditions\n")[2]
    rows = [line.strip("| ").split(" | ") for line in section.splitlines() if line.startswith("| ")]
    return [row for row in rows if row[0] != "No."]


def list_function_names(path):
    return [node.name for node in ast.parse(path.read_text()).body if isinstance(node, ast.FunctionDef)]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_conditions_are_numbered_consecutively():
    numbers = [int(number) for number, *_ in list_conditions()]
    assert numbers and numbers == list(range(1, len(numbers) + 1))


def test_each_condition_links_to_existing_tests():
    for number, _, links in list_conditions():
        for link in links.split(", "):
            name, path = re.fullmatch(r"\[`(test_\w+)`\]\((.*)\)", link).groups()
            assert name in list_function_names(DOCS_DIRECTORY / path), f"condition {number}"


@pytest.mark.parametrize("name", ["protocol.md", "threat-model.md"])
def test_links_from_and_to_the_page_resolve(name):
    links = [
        (source, source.parent / path if path else source, anchor)
        for source in [*DOCS_DIRECTORY.glob("*.md"), DOCS_DIRECTORY.parent / "README.md"]
        for path, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", source.read_text())
    ]
    links = [(target, anchor) for source, target, anchor in links if name in (source.name, target.name)]
    assert links
    for target, anchor in links:
        assert target.exists()
        assert not anchor or anchor in list_anchors(target), target.name

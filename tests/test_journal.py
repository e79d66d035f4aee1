"""The index of the journal is complete."""

import re
from collections import Counter
from pathlib import Path

INDEX_PATH = Path(__file__).parents[1] / "journal/README.md"


def test_index_has_one_line_for_each_journal_file():
    line_counts = Counter(re.findall(r"^- \[(.+)\]\(\1\): \S", INDEX_PATH.read_text(), re.MULTILINE))
    names = [path.name for path in INDEX_PATH.parent.glob("*.md") if path != INDEX_PATH]
    assert names
    assert [name for name in names if line_counts[name] != 1] == []

"""The import graph of client/sources. Local and type-only imports count."""

import ast
from graphlib import TopologicalSorter

from tests.test_layering import ROOT, list_imports

PACKAGE = "coded_kmeans.client.sources"


def read_import_graph():
    graph = {}
    for path in (ROOT / "client/sources").rglob("*.py"):
        names = list_imports(ast.parse(path.read_text()))
        module = ".".join(path.relative_to(ROOT.parent).with_suffix("").parts)
        graph[module] = {*names, *(name.rpartition(".")[0] for name in names)}
    return {module: names & graph.keys() for module, names in graph.items()}


def test_modules_have_no_import_cycle():
    assert f"{PACKAGE}.csv.source" in TopologicalSorter(read_import_graph()).static_order()


def test_summary_heuristics_have_one_entry_point():
    edges = {(module, name) for module, names in read_import_graph().items() for name in names}
    entries = {(module, name) for module, name in edges if ".summaries." in name and ".summaries." not in module}
    assert entries == {(f"{PACKAGE}.csv.source", f"{PACKAGE}.csv.summaries.check")}

"""The import rules of docs/architecture.md, checked on the syntax tree. Local and type-only imports count."""

import ast
import re
from pathlib import Path

import pytest

import coded_kmeans

ROOT = Path(coded_kmeans.__file__).parent
LAYERS = (
    {"__init__", "__main__"},
    {"cli"},
    {"evaluation"},
    {"cluster"},
    {"client", "coordinator", "worker"},
    {"planning", "service"},
    {"api"},
    {"metadata"},
    {"net", "storage"},
    {"lloyd"},
    {"mpc"},
    {"circuits"},
    {"coding"},
    {"fields"},
    {"errors", "futures"},
)
LAYER_INDEXES = {package: index for index, packages in enumerate(LAYERS) for package in packages}
PURE_MODULES = {
    *("abc", "bisect", "collections", "concurrent", "dataclasses", "functools", "hashlib", "heapq", "itertools"),
    *(
        "array",
        "decimal",
        "enum",
        "math",
        "operator",
        "statistics",
        "struct",
        "typing",
        "cryptography",
        "msgspec",
        "numpy",
        "xxhash",
    ),
}
PURE_ATTRIBUTES = {
    *("asyncio.Event", "asyncio.Future", "asyncio.Queue", "asyncio.Task", "asyncio.TaskGroup"),
    *("os.cpu_count", "os.urandom", "sys.float_info"),
}
"""What the pure layers may use of modules that also have I/O or clocks."""
PURE_CALLS = ("asyncio.sleep(0)", "asyncio.get_running_loop().create_future()")
"""Other uses of these functions would reach a clock."""
SLICE_LOADS = {"program.load", "self.load"}
IO_NAMES = {"open", "print", "input", "load", "loadtxt", "save", "savez", "savetxt", "fromfile", "tofile", "memmap"}


def list_imports(tree):
    names = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, "imports must be absolute"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return names


def find_layer_violations(package, source):
    imported = {name.split(".")[1] for name in list_imports(ast.parse(source)) if name.startswith("coded_kmeans.")}
    return {other for other in imported - {package} if LAYER_INDEXES.get(other, 0) <= LAYER_INDEXES[package]}


def find_impure_names(source):
    for call in PURE_CALLS:
        source = source.replace(call, "None")
    tree, restricted_modules = ast.parse(source), {name.partition(".")[0] for name in PURE_ATTRIBUTES}
    names = {name for name in list_imports(tree) if name.partition(".")[0] not in {*PURE_MODULES, "coded_kmeans"}}
    for node in ast.walk(tree):
        if isinstance(node, ast.Attribute) and ast.unparse(node.value) in restricted_modules:
            names.add(ast.unparse(node))
        if isinstance(node, ast.Call) and ast.unparse(node.func).rpartition(".")[2] in IO_NAMES:
            names.add(ast.unparse(node.func))
    return names - restricted_modules - PURE_ATTRIBUTES - SLICE_LOADS


def iterate_modules():
    for path in sorted(ROOT.rglob("*.py")):
        name = path.relative_to(ROOT)
        yield str(name), name.parts[0].removesuffix(".py"), path.read_text()


def test_imports_point_downwards():
    violations = {name: find_layer_violations(package, source) for name, package, source in iterate_modules()}
    assert {name: packages for name, packages in violations.items() if packages} == {}


def test_lloyd_and_lower_layers_use_no_socket_disk_or_clock():
    violations = {
        name: find_impure_names(source)
        for name, package, source in iterate_modules()
        if LAYER_INDEXES[package] >= LAYER_INDEXES["lloyd"]
    }
    assert "mpc/runtime/session.py" in violations
    assert {name: impure_names for name, impure_names in violations.items() if impure_names} == {}


def test_transitions_of_recovery_use_no_socket_disk_or_clock():
    source = (ROOT / "coordinator/recovery/machine.py").read_text()
    assert not find_impure_names(source) and "async " not in source


def test_only_recovery_and_the_access_to_the_store_read_the_generation():
    pattern = re.compile(r"\.generation(_revision|_number)?\b|\bGeneration\b|GENERATION_KEY|_generations?\(")
    names = {name for name, package, source in iterate_modules() if package == "coordinator" and pattern.search(source)}
    others = {name for name in names if not name.startswith("coordinator/recovery/")}
    assert others == {"coordinator/state/catalog.py", "coordinator/state/view.py"}


@pytest.mark.parametrize(
    "source",
    [
        "import coded_kmeans.client.connections.peers",
        "def load():\n from coded_kmeans import cli",
        "from coded_kmeans import Client",
    ],
)
def test_upward_and_lateral_imports_are_detected(source):
    assert find_layer_violations("worker", source)


@pytest.mark.parametrize(
    "source",
    [
        "import socket",
        "from time import monotonic",
        "asyncio.sleep(1)",
        "from os import stat",
        "np.load(path)",
        "asyncio.sleep(0.1)",
        "asyncio.get_running_loop().time()",
    ],
)
def test_impure_names_are_detected(source):
    assert find_impure_names(source)

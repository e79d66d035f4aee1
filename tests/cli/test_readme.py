"""Runs the README's Python example on real processes."""

import re
import runpy

import numpy as np

from coded_kmeans import Client
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.lloyd.reference import Reference
from tests.support.guides import ROOT, Shell, parse_sections

README = ROOT / "README.md"


def test_python_example_prints_the_centers_of_centralized_lloyd(tmp_path, monkeypatch, capsys):
    [example] = re.findall(r"```python\n(.*?)```", README.read_text(), re.DOTALL)
    (tmp_path / "example.py").write_text(example)
    monkeypatch.chdir(tmp_path)
    try:
        Shell(tmp_path).run_script(parse_sections(README)["From Python"])
        variables = runpy.run_path("example.py")
        with Client("cluster/profiles/a.toml") as holder:
            result = holder.download(variables["job_id"])
    finally:
        LocalCluster(tmp_path / "cluster").stop()

    job, rows = variables["job"], variables["rows"]
    reference = Reference(job.parameters, job.initial_centers)
    for _ in range(job.parameters.iteration_count):
        reference.run_iteration([rows])
    assert capsys.readouterr().out == f"{reference.centers}\n"
    np.testing.assert_array_equal(result.cluster_centers_, reference.centers, strict=True)
    np.testing.assert_array_equal(result.labels_, reference.assign(rows), strict=True)

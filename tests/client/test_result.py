"""Prediction, verification and output files of a result with withheld centers."""

import json
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError, JobSpec, Result
from coded_kmeans.api.upload_requests import StoredUpload
from coded_kmeans.client import scoring
from coded_kmeans.client.sources.scanned_rows import RowHasher, compute_fingerprint
from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.client.verification import Verification
from coded_kmeans.evaluation.local_files import HolderInput, save_results

JOB = JobSpec.create(
    initial_centers=[[0], [100], [200]], lower_bounds=0, upper_bounds=255, iteration_count=1, precision_bits=8
)
ROWS = {"first": np.array([[1], [199]]), "second": np.array([[210], [90], [3]])}
LABELS = {"first": [0, 2], "second": [2, 1, 0]}


def create_result(withheld_clusters, labels=LABELS):
    centers = JOB.initial_centers.copy()
    centers[withheld_clusters] = np.nan
    return Result(
        job_id="job",
        parameters=JOB.parameters,
        iteration=1,
        is_final=True,
        cluster_centers_=centers,
        quantized_centers=np.nan_to_num(centers, nan=-1).astype(np.int64),
        labels_=np.concatenate(list(labels.values())).astype(np.int32),
        labels_by_upload={name: np.array(values, np.int32) for name, values in labels.items()},
    )


def verify_second_upload(result, output_directory):
    uploads = [
        StoredUpload(name, name, len(rows), compute_fingerprint(b"key", "job", name, RowHasher().add_rows(rows)))
        for name, rows in ROWS.items()
    ]
    return Verification(result, open_sources(ROWS["second"]), uploads, b"key", None).run(output_directory)


def test_predict_gives_no_label_that_a_withheld_center_may_replace():
    rows = np.array([[90], [100], [101], [255]])
    assert create_result([]).predict(rows).tolist() == [1, 1, 1, 2]
    with pytest.warns(UserWarning, match=r"clusters \[1\] are withheld"):
        assert create_result([1]).predict(rows).tolist() == [-1] * 4
        assert create_result([1]).score(rows)["label"].to_pylist() == [0, 0, 2, 2]
    with pytest.raises(CodedKMeansError, match="every center"):
        create_result([0, 1, 2]).predict(rows)


@pytest.mark.parametrize("labels", [LABELS, {"second": LABELS["second"]}])
@pytest.mark.parametrize("withheld_clusters", [[], [1], [0, 1, 2]])
def test_verification_keeps_the_labels_of_withheld_centers(tmp_path, labels, withheld_clusters):
    assert verify_second_upload(create_result(withheld_clusters, labels), tmp_path) == "second"
    assert pq.read_table(tmp_path / "labels.parquet")["cluster_label"].to_pylist() == LABELS["second"]
    assert json.loads((tmp_path / "result.json").read_text())["withheld_clusters"] == withheld_clusters


@pytest.mark.parametrize("wrong_labels", [[0, 1, 0], [2, 2, 0], [2, 1, 3]])
def test_verification_finds_a_wrong_label_beside_a_withheld_center(tmp_path, wrong_labels):
    result = create_result([1])
    result = replace(result, labels_by_upload=result.labels_by_upload | {"second": np.array(wrong_labels)})
    with pytest.raises(CodedKMeansError, match="1 of 3 downloaded labels"):
        verify_second_upload(result, tmp_path)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("unit", [1e-300, 1.0, 1e297])
def test_distances_across_blocks_at_any_magnitude(monkeypatch, unit):
    monkeypatch.setattr(scoring, "BLOCK_VALUE_COUNT", 200)
    monkeypatch.setattr(scoring, "CHUNK_VALUE_COUNT", 1)
    parameters = msgspec.structs.replace(JOB.parameters, upper_bounds=(255 * unit,))
    result, rows = replace(create_result([]), parameters=parameters), np.arange(1001) % 256
    expected = np.abs(rows[:, np.newaxis] - [0, 100, 200]).min(axis=1)
    np.testing.assert_allclose(result.compute_distances(rows * unit) / unit, expected, atol=1e-9)
    rows[777] = 256
    with pytest.raises(InvalidInputError, match="row 777,"):
        result.compute_distances(rows * unit)


def test_bounds_do_not_decide_the_decimal_separator_of_rows_that_may_all_be_clipped(tmp_path):
    (path := tmp_path / "rows.csv").write_text('amount\n"25,000"\n98\n"48,750"\n"12,500"\n')
    result = create_result([])
    assert result.predict(path).tolist() == [0, 1, 0, 0]
    with pytest.raises(InvalidInputError, match="separator"):
        replace(result, parameters=msgspec.structs.replace(JOB.parameters, clip=True)).predict(path)


@pytest.mark.parametrize("part_count", [1, 2, 3])
def test_export_that_is_republished_during_scoring_is_not_mixed(tmp_path, monkeypatch, part_count):
    def republish_export(*arguments):
        if (tmp_path / "next").exists():
            (tmp_path / "next").replace(tmp_path / "current")
        return quantize_rows(*arguments)

    for version, (name, count) in enumerate([("current", 2), ("next", part_count)]):
        (directory := tmp_path / str(version)).mkdir()
        (tmp_path / name).symlink_to(directory)
        for index in range(count):
            np.save(directory / f"{index}.npy", [[version], [index]])
    quantize_rows, result, path = scoring.quantize_rows, create_result([]), tmp_path / "scores.parquet"
    monkeypatch.setattr(scoring, "quantize_rows", republish_export)
    with pytest.raises(CodedKMeansError, match="changed while they were being read") as raised:
        result.save_scores(tmp_path / "current", path)
    assert raised.type is CodedKMeansError
    assert not path.exists()
    assert result.save_scores(tmp_path / "current", path) == 2 * part_count


def test_download_keeps_scores_that_are_named_like_a_label_table(tmp_path):
    result, path = create_result([]), tmp_path / "labels.parquet"
    result.save_scores(ROWS["first"], path)
    for _ in range(2):
        result.save(tmp_path)
        assert pq.read_table(path)["label"].to_pylist() == LABELS["first"]


def test_local_result_is_not_saved_after_a_part_was_added(tmp_path):
    (directory := tmp_path / "export").mkdir()
    np.save(directory / "0.npy", ROWS["first"])
    holder_input = HolderInput("export", open_sources(directory), 2, tmp_path / "labels/export.npy")
    np.save(directory / "1.npy", ROWS["second"])
    result = create_result([])
    with pytest.raises(CodedKMeansError, match="changed while they were being read"):
        save_results(tmp_path, JOB, result.cluster_centers_, result.quantized_centers, [holder_input], [[[0, 2]]])
    assert not (tmp_path / "result.json").exists()

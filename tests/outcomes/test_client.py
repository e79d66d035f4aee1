"""A holder's side of a job with outcomes, without a cluster: the job file, its inputs, its saved result and changes."""

import asyncio
import csv
import dataclasses
import json
import warnings
from decimal import Decimal
from unittest import mock
from xml.etree import ElementTree

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from coded_kmeans import InvalidInputError, JobSpec, RefusedError, Result, load_job
from coded_kmeans.api.holder_minimums import NO_MINIMUMS
from coded_kmeans.api.outcome_consent import NO_CONSENT, OutcomeConsent
from coded_kmeans.api.upload_requests import UploadSettings
from coded_kmeans.client.report.changes import PreviousJob, check_comparable, compare_clusters
from coded_kmeans.client.report.plot import draw_rates
from coded_kmeans.client.report.summary import create_report
from coded_kmeans.client.sources.scanned_rows import UploadScan
from coded_kmeans.client.sources.source_files import open_job_sources
from coded_kmeans.client.transfer.history import History
from coded_kmeans.client.transfer.upload import Uploader
from coded_kmeans.lloyd.release import choose_size_step_bits
from experiments.statistics_reference import release_counts
from tests.outcomes.support import create_job

PARAMETERS = create_job().parameters
CENTERS = [[10, 10], [100, 100], [200, 20]]


def scan_rows(data, parameters=PARAMETERS):
    return np.vstack(list(UploadScan(open_job_sources(data, parameters), parameters).read_chunks()))


def create_result(
    centers=CENTERS, counts=((1000, 0), (300, 150), (0, 0)), own_counts=(50, 50, 50), job_id="a", size_step_bits=8
):
    """A center of -1 is withheld."""
    centers, labels = np.array(centers), np.repeat(np.arange(len(centers), dtype=np.int32), own_counts)
    return Result(
        job_id=job_id,
        parameters=create_job(len(centers)).parameters,
        iteration=2,
        is_final=True,
        cluster_centers_=np.where(centers < 0, np.nan, centers),
        quantized_centers=centers,
        labels_=labels,
        labels_by_upload={"rows": labels},
        released_statistics=release_counts(np.array(counts), size_step_bits),
    )


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"outcome_names": list("abcdefghi")}, "at most 8 names"),
        ({"outcome_names": "is_fraud"}, "must be a list of strings"),
        ({"outcome_names": ["X"]}, "must differ from each other and from feature_names"),
        ({"outcome_names": ["a", "A"]}, "must differ"),
        ({"outcome_names": [" a"]}, "outer whitespace"),
        ({"outcome_names": ["a" * 101]}, "at most 100 characters"),
        ({"outcome_names": ["Row"]}, "have a column row_count"),
        ({"outcome_names": ["a"], "feature_names": (), "feature_count": 1}, "needs feature_names"),
        *(({"statistics_epsilon": each}, "between 0.01 and 10") for each in (0, 0.009, 11, float("nan"))),
    ],
)
def test_invalid_job_is_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        JobSpec.create(
            cluster_count=2, lower_bounds=0, upper_bounds=1, iteration_count=1, **{"feature_names": ["x"]} | options
        )


def test_job_file_has_a_default_epsilon_of_1(tmp_path):
    keys = 'cluster_count = 2\niteration_count = 1\nlower_bounds = 0\nupper_bounds = 1\nfeature_names = ["x"]\n'
    for text, expected in (("", 1), ("statistics_epsilon = 2", 2)):
        (tmp_path / "job.toml").write_text(f'{keys}outcome_names = ["is_fraud"]\n{text}')
        parameters = load_job(tmp_path / "job.toml").parameters
        assert (parameters.outcome_names, parameters.statistics_epsilon) == (("is_fraud",), expected)


def test_consent_covers_each_outcome_and_epsilon():
    NO_CONSENT.check_job("job", create_job(outcome_count=0, statistics_epsilon=10).parameters)
    OutcomeConsent(("IS_FRAUD", "other"), 1).check_job("job", PARAMETERS)
    for consent, parameters, message in (
        (NO_CONSENT, PARAMETERS, r"outcomes \['is_fraud'\]"),
        (OutcomeConsent(("is_fraud",)), create_job(outcome_count=2).parameters, r"outcomes \['outcome_1'\]"),
        (OutcomeConsent(("is_fraud",), 0.5), PARAMETERS, "maximum_statistics_epsilon 0.5"),
    ):
        with pytest.raises(RefusedError, match=message):
            consent.check_job("job", parameters)


@pytest.mark.parametrize("feature_names", [["x", "Is_Fraud"], []])
def test_outcome_column_is_no_feature(feature_names):
    job = JobSpec.create(
        cluster_count=2, feature_names=feature_names, lower_bounds=[0, 0], upper_bounds=1, iteration_count=1
    )
    session = mock.Mock(
        coordinator_pool=mock.Mock(call=mock.AsyncMock(return_value=UploadSettings(job.parameters, 0, 0)))
    )
    uploader = Uploader(session, b"key", NO_MINIMUMS, OutcomeConsent(("is_fraud",)))
    with pytest.raises(RefusedError, match="allows them only as outcomes"):
        asyncio.run(uploader.scan_rows("0" * 16, pa.table({"x": [0.5], "IS_FRAUD": [1]}), None, False))


@pytest.mark.parametrize("name", ["+30d", "-x", "=1+1", "@SUM(1)", "\uff1d1", "a;=1", 'a; "=1', "a,=1"])
@pytest.mark.parametrize("delimiter", ",;")
def test_no_cell_of_the_statistics_is_a_formula(tmp_path, name, delimiter):
    result = create_result()
    dataclasses.replace(result, parameters=replace(result.parameters, outcome_names=(name,))).save(tmp_path)
    header = next(csv.reader((tmp_path / "cluster_statistics.csv").read_text().splitlines(), delimiter=delimiter))
    assert not [cell for cell in header if cell.lstrip(' "').startswith(tuple("+-=@\uff1d"))]
    assert delimiter == ";" or header[5].replace("'", "") == f"{name}_rate"


@pytest.mark.parametrize(
    "flags",
    [
        *(pd.Series(each, dtype=object) for each in ([0, True, 0], [False, 1, 0], [0.0, Decimal(1), False])),
        *(pd.Series(each, dtype="category") for each in ([0, 1, 0], [False, True, False], [0, True, 0])),
        pl.Series([0, True, 0], dtype=pl.Object),
        pl.Series([0, 1, 0], dtype=pl.Int128),
        pa.array([0, 1, 0], pa.int8()).cast(pa.bool8()),
    ],
)
def test_outcomes_may_have_any_type_of_0_and_1(tmp_path, flags):
    create_frame = {pd.Series: pd.DataFrame, pl.Series: pl.DataFrame}.get(type(flags), pa.table)
    frame = create_frame({"x0": [1, 2, 3], "x1": [4, 5, 6], "is_fraud": flags})
    assert scan_rows(frame)[:, 2].tolist() == [0, 1, 0]
    if isinstance(flags, pl.Series) and flags.dtype == pl.Int128:
        frame.write_parquet(tmp_path / "rows.parquet")
        assert scan_rows(tmp_path / "rows.parquet")[:, 2].tolist() == [0, 1, 0]


def test_null_among_outcomes_of_mixed_types_is_refused():
    with pytest.raises(InvalidInputError, match=r"row 1 .* is null or NaN"):
        scan_rows(pd.DataFrame({"x0": [1, 2, 3], "x1": [4, 5, 6], "is_fraud": [0, np.nan, True]}))


@pytest.mark.parametrize(
    ("holder_count", "release_size", "expected"), [(2, None, 8), (2, 1, 0), (1, None, 0), (1, 10, 0)]
)
def test_sizes_are_rounded_unless_the_centers_reveal_the_rows_anyway(holder_count, release_size, expected):
    assert choose_size_step_bits(create_job(minimum_release_size=release_size).parameters, holder_count) == expected


def write_table(directory, form, flags):
    table = pa.table({"Is_Fraud": flags, "id": ["a", "b", "c"], "x1": [4, 5, 6], "x0": [1, 2, 3]})
    if form != "frame":
        (pq.write_table if form == "parquet" else pa.csv.write_csv)(table, directory / f"rows.{form}")
    return table if form == "frame" else directory / f"rows.{form}"


@pytest.mark.parametrize("form", ["frame", "parquet", "csv"])
@pytest.mark.parametrize("flags", [[0, 1, 0], [False, True, False], [-0.0, 1.0, 0.0]], ids=["int", "bool", "float"])
def test_outcomes_of_a_table_are_matched_by_name(tmp_path, form, flags):
    assert scan_rows(write_table(tmp_path, form, flags)).tolist() == [[1, 4, 0], [2, 5, 1], [3, 6, 0]]


@pytest.mark.parametrize("form", ["frame", "parquet", "csv", "array"])
@pytest.mark.parametrize(
    "options", [{}, {"clip": True, "transforms": {"x0": {"null_value": 0}}}], ids=["plain", "clip"]
)
@pytest.mark.parametrize(
    ("value", "cause"), [(7, "not 0 or 1"), (0.75, "not 0 or 1"), (-1, "not 0 or 1"), (None, "null")]
)
def test_other_value_is_refused_with_its_position_and_without_its_value(tmp_path, form, options, value, cause):
    data = (
        np.array([[1, 4, 0], [2, 5, 1], [3, 6, value]], float)
        if form == "array"
        else write_table(tmp_path, form, [0, 1, value])
    )
    with pytest.raises(
        InvalidInputError, match=rf"row 2 \(0-based index\), column 'is_fraud' is an outcome, and is {cause}"
    ) as error:
        scan_rows(data, create_job(**options).parameters)
    assert str(value) not in str(error.value).rpartition(": row")[2]


@pytest.mark.parametrize(
    ("line", "message"), [("2,5,Y", "is an outcome, and is not 0, 1"), ("2,5kg,1", "remove units")]
)
def test_text_in_a_csv_file_is_refused_with_the_advice_for_its_column(tmp_path, line, message):
    (tmp_path / "rows.csv").write_text(f"x0,x1,is_fraud\n1,4,0\n{line}\n3,6,1\n")
    with pytest.raises(InvalidInputError, match=message):
        scan_rows(tmp_path / "rows.csv")


def test_missing_outcome_column_is_refused():
    with pytest.raises(InvalidInputError, match=r"columns \['is_fraud'\] are missing"):
        scan_rows(pa.table({"x0": [1], "x1": [2]}))
    with pytest.raises(InvalidInputError, match=r"2 features followed by its outcomes \['is_fraud'\]"):
        scan_rows(np.ones((3, 2)))


def test_rows_that_differ_only_in_their_outcomes_are_duplicates(tmp_path):
    with pytest.raises(InvalidInputError, match="have the same rows"):
        scan_rows([write_table(tmp_path, "csv", [0, 0, 0]), write_table(tmp_path, "parquet", [0, 1, 0])])


def test_statistics_are_saved_loaded_and_replaced(tmp_path):
    (result := create_result()).save(tmp_path)
    assert (tmp_path / "cluster_statistics.csv").read_text().splitlines()[0] == (
        "cluster,row_count,row_count_low,row_count_high,"
        "is_fraud_count,is_fraud_rate,is_fraud_rate_low,is_fraud_rate_high"
    )
    table = pa.csv.read_csv(tmp_path / "cluster_statistics.csv")
    assert table["is_fraud_rate"].to_pylist() == [0, 0.5, None]
    np.testing.assert_equal({name: table[name].to_numpy() for name in table.column_names}, result.cluster_statistics)
    np.testing.assert_equal(Result.load(tmp_path).cluster_statistics, result.cluster_statistics)
    summary = json.loads((tmp_path / "result.json").read_text())
    del summary["statistics"]["values"][0]
    (tmp_path / "result.json").write_text(json.dumps(summary))
    with pytest.raises(InvalidInputError, match="the statistics do not match"):
        Result.load(tmp_path)
    dataclasses.replace(result, released_statistics=None).save(tmp_path)
    assert not (tmp_path / "cluster_statistics.csv").exists() and Result.load(tmp_path).cluster_statistics is None


def test_score_needs_no_outcome_and_shows_the_pooled_rate(tmp_path):
    result, rows = create_result(), np.array([[11, 11, 0], [99, 99, np.nan], [201, 21, 1]])
    for data in (rows, rows[:, :2], pa.table({"x0": rows[:, 0], "x1": rows[:, 1]})):
        assert result.score(data)["is_fraud_rate"].to_pylist() == [0, 0.5, None]
    table = pa.table({"x0": [1], "x1": [1], "is_fraud": ["unknown"], "is_fraud_rate": [1]})
    assert result.score(table, id_column="is_fraud")["is_fraud"].to_pylist() == ["unknown"]
    with pytest.raises(InvalidInputError, match="id_column must not be 'is_fraud_rate'"):
        result.save_scores(table, tmp_path / "scores.parquet", id_column="is_fraud_rate")


@pytest.mark.parametrize("method_name", ["score", "predict", "compute_distances"])
def test_surplus_column_that_is_no_outcome_is_refused(method_name):
    rows = np.array([[0, 11, 0], [1, 99, 99]])
    for data in (rows, pa.table({"values": rows.tolist()})):
        with pytest.raises(InvalidInputError, match=r"row 1 .* not 0 or 1; .* the outcomes follow the features"):
            getattr(create_result(), method_name)(data)


def compare_results(result, previous, keeps_indexes=False, pooled_row_counts=(None, None)):
    counts = np.bincount(result.labels_, minlength=result.parameters.cluster_count).tolist()
    arguments = result.parameters, result.cluster_centers_, counts, result.cluster_statistics
    return compare_clusters(*arguments, PreviousJob(previous, keeps_indexes, pooled_row_counts))


def test_changes_match_clusters_whatever_their_indexes():
    centers = [[10, 10], [100, 100], [200, 20], [20, 200], [250, 250], [130, 250]]
    previous = create_result(
        centers, [(20_000, 20), (2000, 2), (300, 0), (300, 200), (300, 0), (300, 0)], [500, 100, 20, 5, 5, 0]
    )
    centers = [[21, 200], [251, 250], [201, 20], [100, 125], [10, 11], [60, 60]]
    counts = [(300, 200), (3000, 0), (300, 100), (2000, 2), (20_000, 20), (300, 200)]
    changes = compare_results(create_result(centers, counts, [7, 5, 80, 100, 500, 0]), previous)
    assert [each.previous_cluster for each in changes.clusters] == [3, 4, 2, 1, 0, None]
    assert (changes.moved_clusters, changes.grown_clusters, changes.new_clusters) == ([3], [1, 2], [5])
    assert (changes.newly_elevated_clusters, changes.removed_clusters) == ({"is_fraud": [2, 5]}, [5])
    assert (changes.clusters[3].center_shift, changes.clusters[3].previous_row_count) == (25, 100)


def test_withheld_center_is_matched_only_after_a_warm_start_from_the_previous_job():
    previous = create_result(counts=[(9000, 0), (300, 0), (300, 0)])
    result = create_result([[10, 10], [-1, -1], [200, 20]], [(9000, 0), (300, 200), (300, 0)])
    cold, warm = (compare_results(result, previous, keeps_indexes) for keeps_indexes in (False, True))
    assert (cold.unmatched_clusters, cold.new_clusters, cold.newly_elevated_clusters) == ([1], [], {"is_fraud": [1]})
    assert compare_results(result, result).newly_elevated_clusters == {"is_fraud": []}
    assert (warm.unmatched_clusters, warm.removed_clusters, warm.newly_elevated_clusters) == ([], [], {"is_fraud": [1]})


def test_changes_need_the_same_features_but_no_outcomes():
    previous = dataclasses.replace(create_result(), released_statistics=None)
    changes = compare_results(create_result(), previous)
    assert not (changes.moved_clusters or changes.grown_clusters or changes.newly_elevated_clusters)
    for options in ({"feature_count": 3}, {"transforms": {"x0": {"scale": 2}}}):
        with pytest.raises(InvalidInputError, match="other features or transforms"):
            check_comparable(create_job(**options).parameters, previous)


def test_plot_has_a_name_that_its_font_lacks_as_text():
    result = create_result()
    parameters = replace(result.parameters, outcome_names=("\u4e0d\u6b63",))
    history = History("job", parameters, [result.quantized_centers], [], [1, 1, 1], result.released_statistics)
    with warnings.catch_warnings(action="error"):
        image = draw_rates(create_report(history))
    assert "\u4e0d\u6b63_rate" in ElementTree.fromstring(image).itertext()

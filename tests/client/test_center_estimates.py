"""Private estimates of withheld centers, their file, and the marks of `score`."""

import json
from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans import CodedKMeansError, InvalidInputError, JobSpec, Result, load_job
from coded_kmeans.api.upload_requests import StoredUpload
from coded_kmeans.client import scoring
from coded_kmeans.client.output_directory import StagedFiles
from coded_kmeans.client.saved_result import ESTIMATES_NAME
from coded_kmeans.client.sources.scanned_rows import RowHasher, compute_fingerprint
from coded_kmeans.client.sources.source_files import open_sources
from coded_kmeans.client.verification import Verification
from coded_kmeans.evaluation.local_files import HolderInput, save_results
from tests.cli.support import assign_rows

pytestmark = pytest.mark.filterwarnings("ignore:clusters .* are withheld")

CENTERS = np.array([[200, 200], [500, 800], [800, 200], [500, 200]])
JOB = JobSpec.create(initial_centers=CENTERS, lower_bounds=0, upper_bounds=1023, iteration_count=1, precision_bits=10)


def draw_rows(center, row_count, deviation=10, seed=0):
    return np.rint(np.random.default_rng(seed).normal(center, deviation, (row_count, 2))).clip(0, 1023).astype(int)


ROWS = np.vstack([draw_rows(CENTERS[0], 3000), draw_rows(CENTERS[1], 52), draw_rows(CENTERS[2], 3000)])


def create_result(uploads, withheld_clusters, centers=CENTERS):
    """Return the download of a holder with `uploads`, which are rows by name."""
    quantized_centers = centers.copy()
    quantized_centers[withheld_clusters] = -1
    labels = {name: assign_rows(rows, centers).astype(np.int32) for name, rows in uploads.items()}
    return Result(
        job_id="job",
        parameters=JOB.parameters,
        iteration=1,
        is_final=True,
        cluster_centers_=np.where(quantized_centers < 0, np.nan, centers),
        quantized_centers=quantized_centers,
        labels_=np.concatenate(list(labels.values())),
        labels_by_upload=labels,
    )


def verify_rows(result, uploads, rows, output_directory=None):
    stored_uploads = [
        StoredUpload(name, name, len(each), compute_fingerprint(b"key", "job", name, RowHasher().add_rows(each)))
        for name, each in uploads.items()
    ]
    Verification(result, open_sources(rows), stored_uploads, b"key", None).run(output_directory)
    return result


def create_verified_result(rows, withheld_clusters, output_directory=None, centers=CENTERS):
    uploads = {"rows": rows}
    return verify_rows(create_result(uploads, withheld_clusters, centers), uploads, rows, output_directory)


def get_columns(result, rows):
    table = result.score(rows)
    return [table[name].to_numpy() for name in ("label", "is_center_estimated", "is_label_uncertain")]


def test_new_rows_of_a_withheld_cluster_get_its_label_and_keep_their_outlier_distance(tmp_path):
    create_verified_result(ROWS, [1], tmp_path)
    result, frauds = Result.load(tmp_path), draw_rows(CENTERS[1], 93, seed=1)
    np.testing.assert_equal(result.private_center_estimates, {1: np.floor(ROWS[3000:3052].mean(axis=0) + 0.5)})
    with pytest.warns(UserWarning, match=r"clusters \[1\] use the mean of this holder's rows"):
        table = result.score(frauds).to_pydict()
    assert (table["label"], table["is_center_estimated"]) == ([1] * 93, [True] * 93)
    assert table["own_cluster_fraction"] == [52 / len(ROWS)] * 93
    assert min(table["center_distance"]) > 500
    assert result.predict(frauds).tolist() == [-1 if each else 1 for each in table["is_label_uncertain"]]
    assert result.compute_distances(frauds).tolist() == table["center_distance"]


@pytest.mark.parametrize("has_outlier", [False, True])
def test_rows_of_another_holders_withheld_cluster_are_uncertain_and_few_ordinary_rows_are(has_outlier):
    result = create_verified_result(np.vstack([ROWS, *[[0, 1023], [0, 0]] * has_outlier]), [1, 3])
    with pytest.warns(UserWarning, match=r"clusters \[3\] have no verified row"):
        labels, is_estimated, is_uncertain = get_columns(result, draw_rows(CENTERS[3], 93))
    assert set(labels) == {0, 2} and is_uncertain.all() and not is_estimated.any()
    assert set(result.predict(draw_rows(CENTERS[3], 93))) == {-1}
    labels, is_estimated, is_uncertain = get_columns(result, draw_rows(CENTERS[0], 5000, seed=1))
    assert set(labels) == {0} and 0 < is_uncertain.mean() < 0.03 and not is_estimated.any()


@pytest.mark.parametrize("axes", [[[1, 0], [0, 1]], [[1, 1], [1, -1]]])
def test_withheld_cluster_beside_an_elongated_one_is_outside_its_range(axes):
    def rotate_rows(rows):
        return (np.array(rows) - 500) @ axes + 500

    centers = np.vstack([rotate_rows([[500, 500], [500, 540]]), [[0, 1023], [1023, 0]]])
    result = create_verified_result(rotate_rows(draw_rows([500, 500], 3000, (100, 2))), [1], centers=centers)
    assert get_columns(result, rotate_rows(draw_rows([500, 540], 93, 2)))[2].all()
    assert get_columns(result, rotate_rows(draw_rows([500, 500], 3000, (100, 2), seed=1)))[2].mean() < 0.03


@pytest.mark.parametrize("distinct_rows", [[[200, 200]], [[200, 200], [233, 233]], [[200, 200], [233, 200]]])
def test_range_of_repeated_or_collinear_rows_contains_them(distinct_rows):
    result = create_verified_result(np.array(distinct_rows * 100), [1])
    assert get_columns(result, np.array([*distinct_rows, [200, 233]]))[2].tolist() == [0] * len(distinct_rows) + [1]


def test_rows_between_an_estimate_and_an_overlapping_cluster_are_uncertain():
    centers = np.array([[500, 500], [530, 500], [0, 0], [0, 1023]])
    rows = np.vstack([draw_rows(centers[0], 3000), draw_rows([540, 500], 300)])
    result, new_rows = create_verified_result(rows, [1], centers=centers), draw_rows([515, 500], 2000, (15, 3), seed=1)
    labels, _, is_uncertain = get_columns(result, new_rows)
    is_wrong = labels != assign_rows(new_rows, centers)
    assert is_wrong.any() and is_uncertain[is_wrong].all() and not is_uncertain.all()


@pytest.mark.parametrize(("withheld_cluster", "rows"), [(0, [[200, 200]]), (3, [[500, 200]])])
def test_tie_with_an_estimate_goes_to_the_lowest_index(withheld_cluster, rows):
    result = create_verified_result(np.array(rows), [withheld_cluster])
    assert get_columns(result, np.array([[349, 200], [350, 200], [351, 200]]))[0].tolist() == [0, 0, 3]


def test_estimates_suffice_if_every_center_is_withheld():
    result = create_verified_result(ROWS, [0, 1, 2, 3])
    assert get_columns(result, ROWS)[0].tolist() == result.labels_.tolist()
    assert np.isnan(result.compute_distances(ROWS)).all()


def test_statistics_do_not_depend_on_the_block_size(monkeypatch):
    expected = create_verified_result(ROWS, [1]).statistics_by_upload
    monkeypatch.setattr(scoring, "BLOCK_VALUE_COUNT", 200)
    assert create_verified_result(ROWS, [1]).statistics_by_upload == expected


def test_concurrent_verifications_keep_both_estimates(tmp_path, monkeypatch):
    def verify_other_upload(files, name):
        if name == "result.json":  # The first verification has staged everything else, and has published nothing.
            monkeypatch.undo()
            verify_rows(create_result(uploads, [1]), uploads, uploads["second"], tmp_path)
        return create_file(files, name)

    uploads, create_file = {"first": ROWS[::2], "second": ROWS[1::2]}, StagedFiles.create_file
    monkeypatch.setattr(StagedFiles, "create_file", verify_other_upload)
    verify_rows(create_result(uploads, [1]), uploads, uploads["first"], tmp_path)
    assert Result.load(tmp_path).statistics_by_upload.keys() == uploads.keys()


def test_verified_uploads_of_one_download_accumulate_in_its_directory(tmp_path):
    uploads = {"first": np.array([[500, 790], [200, 200]]), "second": np.array([[500, 820], [506, 820]])}
    verify_rows(create_result(uploads, [1]), uploads, uploads["first"], tmp_path)
    with pytest.warns(UserWarning, match=r"to include uploads \['second'\]"):
        Result.load(tmp_path).predict(ROWS)
    for _ in range(2):
        verify_rows(create_result(uploads, [1]), uploads, uploads["second"], tmp_path)
        np.testing.assert_equal(Result.load(tmp_path).private_center_estimates, {1: [502, 810]})
    verify_rows(replace(create_result(uploads, [1]), iteration=2), uploads, uploads["first"], tmp_path)
    np.testing.assert_equal(Result.load(tmp_path).private_center_estimates, {1: [500, 790]})


def test_failed_verification_gives_no_estimate():
    result = create_result({"rows": ROWS}, [1])
    with pytest.raises(InvalidInputError, match="not the rows uploaded"):
        verify_rows(result, {"rows": ROWS}, ROWS + 1)
    assert result.private_center_estimates == {}


def test_estimate_changes_no_other_file_and_starts_no_job(tmp_path):
    create_verified_result(ROWS, [1], tmp_path / "verified")
    create_result({"rows": ROWS}, [1]).save(tmp_path / "plain")
    for path in (tmp_path / "plain").iterdir():
        expected = path.read_bytes().replace(b'"has_label_table": false', b'"has_label_table": true')
        assert (tmp_path / "verified" / path.name).read_bytes() == expected

    def load_centers(path):
        keys = f'iteration_count = 1\nlower_bounds = 0\nupper_bounds = 1023\ninitial_centers = "{path}"\n'
        (tmp_path / "job.toml").write_text(keys)
        return load_job(tmp_path / "job.toml").initial_centers

    np.testing.assert_array_equal(load_centers("verified"), load_centers("plain"))
    with pytest.raises(InvalidInputError):
        load_centers(f"verified/{ESTIMATES_NAME}")


def test_result_without_a_withheld_center_has_no_estimates_file(tmp_path):
    create_verified_result(ROWS, [1], tmp_path)
    create_verified_result(ROWS, [], tmp_path)
    assert not (tmp_path / ESTIMATES_NAME).exists()


def test_plain_download_and_local_result_delete_the_estimates(tmp_path):
    plain = create_result({"rows": ROWS}, [1])
    create_verified_result(ROWS, [1], tmp_path)
    plain.save(tmp_path)
    assert not (tmp_path / ESTIMATES_NAME).exists()
    assert get_columns(Result.load(tmp_path), ROWS)[2].all()
    create_verified_result(ROWS, [1], tmp_path)
    holder_input = HolderInput("rows", open_sources(ROWS), len(ROWS), tmp_path / "labels/rows.npy")
    save_results(tmp_path, JOB, plain.cluster_centers_, plain.quantized_centers, [holder_input], [[plain.labels_]])
    assert not (tmp_path / ESTIMATES_NAME).exists()


def test_estimates_that_an_earlier_release_left_beside_another_result_are_ignored(tmp_path):
    create_verified_result(ROWS, [0, 1, 2, 3], tmp_path)
    content = (tmp_path / ESTIMATES_NAME).read_bytes()
    create_result({"rows": ROWS[::-1]}, [0, 1, 2, 3]).save(tmp_path)
    (tmp_path / ESTIMATES_NAME).write_bytes(content)
    with pytest.raises(CodedKMeansError, match=r"every center .* --verify"):
        Result.load(tmp_path).predict(ROWS)


@pytest.mark.parametrize(
    "changes", [{"cluster": 4}, {"axes": [[1]]}, {"mean": [1, 1024]}, {"deviations": [0, 1]}, None]
)
def test_damaged_estimates_are_refused_and_a_download_replaces_them(tmp_path, changes):
    create_verified_result(ROWS, [1], tmp_path)
    content = json.loads((path := tmp_path / ESTIMATES_NAME).read_text())
    content["statistics_by_upload"]["rows"][1] |= changes or {}
    path.write_text(json.dumps(content)[: None if changes else -1])
    with pytest.raises(InvalidInputError, match=ESTIMATES_NAME):
        Result.load(tmp_path)
    create_verified_result(ROWS, [1], tmp_path)
    assert list(Result.load(tmp_path).private_center_estimates) == [1]


def test_job_starts_from_the_two_public_files_of_a_download(tmp_path):
    create_verified_result(ROWS, [1], tmp_path / "verified")
    create_result({"rows": ROWS}, [1]).save(tmp_path / "plain")
    (tmp_path / "shared").mkdir()
    for name in ("centers.npy", "result.json"):
        (tmp_path / "shared" / name).write_bytes(content := (tmp_path / "verified" / name).read_bytes())
        assert content.replace(b'table": true', b'table": false') == (tmp_path / "plain" / name).read_bytes()
    keys = 'initial_centers = "shared"\nlower_bounds = 0\nupper_bounds = 1023\niteration_count = 1\n'
    (tmp_path / "job.toml").write_text(keys)
    assert (
        np.delete(load_job(tmp_path / "job.toml").initial_centers, 1, 0).tolist() == np.delete(CENTERS, 1, 0).tolist()
    )

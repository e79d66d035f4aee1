"""Shares that reach a worker after a job has closed cannot change its rows. The group has D = 1 and Q = 3."""

import pytest

from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.upload_requests import CommitUpload
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_rows
from coded_kmeans.net.interface import Identity
from tests.coordinator.support import HOLDER_A, ROWS, start_cluster
from tests.coordinator.test_validation import delete_staged_shares, pause_workers, submit_upload
from tests.lloyd.test_commitment import add_commitment


def encode_two_versions(group):
    """Return the shares of holder a's rows, and those of other rows. Worker 0 has the same share in both."""
    code, shares = get_code(PRIME_FIELD, group), encode_rows(ROWS["a"], group)
    other_secrets = code.decode(dict(enumerate(encode_rows(255 - ROWS["a"], group))), group.degree)
    sources = code.slot_points + code.worker_points[:1]
    return shares, code.evaluate(sources, code.worker_points, [*other_secrets, shares[0]])


@pytest.mark.parametrize("late_indexes", [(2, 3), (3,)], ids=["stored_again", "repaired"])
def test_upload_is_refused_if_its_only_quorum_holds_other_rows_than_at_the_cutoff(late_indexes):
    """Workers 0 to 2 complete the upload. Worker 2 then loses its share, and worker 1 stays down.

    The holder has committed to worker 3's share of the other rows, so only worker 2 can detect the change.
    """
    with start_cluster() as cluster:
        job_id, group = cluster.create_job(1, holders="b"), cluster.config.group
        upload, plan = cluster.begin_upload(HOLDER_A, job_id)
        shares, other_shares = encode_two_versions(group)
        shares[3] = other_shares[3]
        encoding_id, staged_shares = add_commitment(shares, group)
        request = StoreShare(job_id, "upload", plan.segments[0].key, encoding_id)
        commit = CommitUpload(upload, (Encoding(encoding_id, b"\x07"),))

        def store_shares(*indexes):
            for index in indexes:
                cluster.send_request(
                    HOLDER_A, Identity("worker", str(index)), request, payload=staged_shares[index].tobytes()
                )

        store_shares(0, 1, 2)
        with pause_workers(cluster, 0):
            submit_upload(cluster, commit)
            cluster.admin.seal_job(job_id)
            cluster.kill_processes("workers", 1)
            delete_staged_shares(cluster, commit, 2)
            staged_shares[2, : shares.shape[1]] = other_shares[2]
            store_shares(*late_indexes)
        cluster.finish_job(job_id, {"b": ROWS["b"]})
        with pytest.raises(InvalidInputError, match="differs from the one that its holder committed to"):
            cluster.commit_upload(HOLDER_A, commit)

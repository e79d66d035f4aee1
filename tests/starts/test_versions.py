"""Only a stored job of an earlier release has an earlier seeding version."""

import msgspec
import pytest

from coded_kmeans.api.records import JobRecord, Seal, decode_record, encode_record
from coded_kmeans.lloyd.parameters import SEEDING_VERSION, JobParameters

PARAMETERS = JobParameters(
    cluster_count=2, iteration_count=1, precision_bits=8, lower_bounds=(0.0,), upper_bounds=(1.0,)
)
SIZES = {"segment_row_count": 8, "batch_block_limit": 1}
JOB = JobRecord(job_id="0" * 16, parameters=PARAMETERS, initial_centers=(), cutoff=None, created_at=0.0, **SIZES)


def test_default_is_the_current_version():
    assert PARAMETERS.seeding_version == SEEDING_VERSION


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_record_without_a_seeding_version_keeps_version_1_when_it_is_rewritten(format_version):
    fields, prefix = msgspec.to_builtins(JOB), bytes([format_version])
    del fields["parameters"]["seeding_version"]
    job = decode_record(prefix + msgspec.msgpack.encode(fields), JobRecord)
    assert job.parameters == msgspec.structs.replace(PARAMETERS, seeding_version=1)
    assert decode_record(prefix + msgspec.msgpack.encode({"job": fields, "manifests": []}), Seal).job == job
    assert decode_record(encode_record(job), JobRecord) == job


@pytest.mark.parametrize("fields", [7, {}, {"parameters": 7}])
def test_malformed_record_of_an_earlier_format_is_a_decoding_error(fields):
    with pytest.raises(msgspec.DecodeError):
        decode_record(b"\x03" + msgspec.msgpack.encode(fields), JobRecord)

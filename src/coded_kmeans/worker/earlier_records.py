"""Reads what a worker's records imply about the configuration, if its data directory has not stored that."""

from collections import defaultdict
from contextlib import suppress

import msgspec

from coded_kmeans.api.earlier_configuration import ConfigurationEvidence
from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import JobRecord, Manifest, Seal, decode_record, is_record_name
from coded_kmeans.storage.objects import ObjectStore


def collect_evidence(objects: ObjectStore) -> ConfigurationEvidence:
    """Omit unreadable and malformed records."""
    evidence = ConfigurationEvidence()
    jobs: dict[str, JobRecord] = {}
    manifests: defaultdict[str, list[Manifest]] = defaultdict(list)
    for name in filter(is_record_name, objects.list_names()):
        job_id, kind, suffix = parse_object_name(name)
        with suppress(msgspec.DecodeError):
            if (kind, suffix) == ("commit", "0") and (data := objects.read(name)):
                seal = decode_record(data, Seal)
                evidence.add_job(seal.job, seal.manifests)
            elif kind == "commit" and (data := objects.read(name)):
                evidence.add_objects(enumerate(decode_commit(data, None).centers))
            elif kind == "job" and (data := objects.read(name)):
                jobs[job_id] = decode_record(data, JobRecord)
            elif kind == "manifest" and (data := objects.read(name)):
                manifests[job_id].append(decode_record(data, Manifest))
            elif kind == "placement" and (data := objects.read(name)):
                evidence.add_placement(data)
            elif kind == "generation" and (data := objects.read(name)):
                evidence.add_generation(data)
    for job_id, job in jobs.items():
        evidence.add_job(job, manifests[job_id])
    return evidence

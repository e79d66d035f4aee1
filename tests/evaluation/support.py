from dataclasses import dataclass

from coded_kmeans.client.result import Result
from coded_kmeans.lloyd.reference import Reference
from tests.support.lloyd_cases import iterate_reference


@dataclass
class StubHolder:
    source: object
    results: dict

    def download_iterations(self, job_id, iterations):
        return (self.results[iteration] for iteration in iterations)


def create_holders(data, job, perturbed_iteration=None):
    """Return holders with the reference's results. A perturbed center is consistent with all that follows it."""
    holders = [StubHolder(data.get_source(index), {}) for index in range(data.holder_count)]
    rows = [next(holder.source.read_chunks(data.row_count)) for holder in holders]
    reference = Reference(job.parameters, job.initial_centers, holder_count=data.holder_count)
    for iteration in iterate_reference(reference, rows, job.parameters.iteration_count):
        reference.quantized_centers[1, 0] += iteration == perturbed_iteration
        for holder, holder_rows in zip(holders, rows, strict=True):
            holder.results[iteration] = Result(
                job_id="job",
                parameters=job.parameters,
                iteration=iteration,
                is_final=iteration == job.parameters.iteration_count,
                cluster_centers_=reference.released_centers,
                quantized_centers=reference.released_quantized_centers,
                labels_=reference.assign(holder_rows),
                labels_by_upload={},
            )
    return holders

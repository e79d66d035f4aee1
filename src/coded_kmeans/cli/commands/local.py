"""Commands that need no existing cluster: `demo`, `simulate`, `reference`, `fit-centers` and `benchmark`."""

from dataclasses import fields, replace
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.option_groups import (
    ClusterOptions,
    DataOptions,
    DefaultClusterOptions,
    InputOptions,
    JobOptions,
    expand_option_groups,
)
from coded_kmeans.cli.options import parse_input_path
from coded_kmeans.cli.output.formatting import announce_withheld_clusters, format_value
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.lloyd.parameters import SEEDING_VERSION

LOCAL_BENCHMARK_PARAMETERS = (*(field.name for field in fields(ClusterOptions)), "paused_worker_count", "pause_seconds")

HolderPaths = Annotated[
    list[Path], typer.Argument(metavar="PATH...", parser=parse_input_path, help="One file or directory per holder.")
]

app = typer.Typer()


@app.command("demo")
def start_demo() -> None:
    """Run a small job and compare it with centralized Lloyd."""
    from coded_kmeans.cli.demo import run_demo

    run_demo()


@app.command("simulate")
@expand_option_groups
def simulate_job(
    job_file: options.JobFile,
    data_paths: HolderPaths,
    cluster_options: ClusterOptions,
    output_directory: options.OutputDirectory,
    input_options: InputOptions,
) -> None:
    """Run a job on a temporary local cluster. Each path is one holder."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.evaluation.comparison import check_comparisons
    from coded_kmeans.evaluation.local_cluster import simulate_holders
    from coded_kmeans.evaluation.local_files import (
        create_output_directory,
        group_inputs,
        load_inputs,
        save_results,
        sort_inputs,
    )

    cluster = cluster_options.create_local_options()
    job, inputs = load_inputs(job_file, data_paths, output_directory, show_progress, input_options.describe_files)
    inputs = sort_inputs(group_inputs(inputs, None))
    cluster.check_job(job, sum(holder_input.row_count for holder_input in inputs))
    create_output_directory(output_directory)
    results, comparisons = simulate_holders(cluster, job, inputs, show_progress)
    check_comparisons(comparisons)
    labels = [[result.labels_] for result in results]
    centers = results[0].cluster_centers_, results[0].quantized_centers
    save_results(output_directory, job, *centers, inputs, labels, results[0].released_statistics)
    announce_withheld_clusters(results[0].withheld_clusters)
    print(f"Saved iteration {results[0].iteration} to {format_value(output_directory)}; identical to the reference")


@app.command("reference")
@expand_option_groups
def compute_reference(
    job_file: options.JobFile,
    data_paths: HolderPaths,
    output_directory: options.OutputDirectory,
    input_options: InputOptions,
    source_file: Annotated[
        Path | None, typer.Option("--source-state", help="The saved state of the job in initial_centers_from_job.")
    ] = None,
    state_file: Annotated[
        Path | None, typer.Option("--save-state", help="Save the final centers, withheld ones too, for --source-state.")
    ] = None,
    seeding_version: Annotated[
        int,
        typer.Option(
            min=1, max=SEEDING_VERSION, help="Of the job: 3 if release 0.5.0 created it, 2 for 0.4.0, 1 before that."
        ),
    ] = SEEDING_VERSION,
    holder_list: Annotated[
        str | None, typer.Option("--holders", help="The holder of each path, comma-separated. Default: its stem.")
    ] = None,
) -> None:
    """Run a job with centralized Lloyd on the plaintext rows."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.evaluation.comparison import create_reference, list_uploads, read_chunks
    from coded_kmeans.evaluation.local_files import (
        compute_column_digest,
        create_output_directory,
        group_inputs,
        load_inputs,
        save_results,
        sort_inputs,
    )
    from coded_kmeans.evaluation.reference_state import load_state, save_state

    job, inputs = load_inputs(
        job_file, data_paths, output_directory, show_progress, input_options.describe_files, state_file
    )
    job = replace(job, parameters=msgspec.structs.replace(job.parameters, seeding_version=seeding_version))
    if source_file and job.initial_centers_from_job is None:
        raise InvalidInputError(f"--source-state needs initial_centers_from_job in {job_file}")
    inputs_by_holder = group_inputs(inputs, holder_list)
    holders = list(inputs_by_holder)
    column_digest = compute_column_digest(job, inputs)
    if source_file:
        uploads = list_uploads(job, sort_inputs(inputs_by_holder))
        reference, column_digest = load_state(source_file, job.parameters, holders, uploads, column_digest)
    else:
        reference = create_reference(job, sort_inputs(inputs_by_holder), len(holders))
    create_output_directory(output_directory)
    iteration_count = job.parameters.iteration_count
    with show_progress("Running centralized Lloyd") as progress:
        for completed_count in range(1, iteration_count + 1):
            holder_chunks = (read_chunks(job, *holder_inputs) for holder_inputs in inputs_by_holder.values())
            reference.run_iteration(*holder_chunks, is_final=completed_count == iteration_count)
            progress.update(completed_count, iteration_count + 1)
        labels = [map(reference.assign, read_chunks(job, holder_input)) for holder_input in inputs]
        save_results(
            output_directory, job, reference.released_centers, reference.released_quantized_centers, inputs, labels
        )
    if state_file:
        save_state(state_file, job.parameters, holders, reference, column_digest)
    announce_withheld_clusters(reference.is_withheld.nonzero()[0].tolist())
    print(f"Saved iteration {iteration_count} to {format_value(output_directory)}")


@app.command("fit-centers")
@expand_option_groups
def fit_centers(
    job_file: options.JobFile,
    data_paths: options.DataPaths,
    input_options: InputOptions,
    output_file: Annotated[Path, typer.Option("--output", help="The .npy file for the centers.")],
    minimum_row_count: Annotated[int, typer.Option("--minimum-rows", min=2, help="Rows per mean.")] = 20,
) -> None:
    """Compute initial centers from one member's local rows. They are means, never single rows."""
    from coded_kmeans.client.initial_centers import fit_initial_centers
    from coded_kmeans.client.job_file import open_job_file
    from coded_kmeans.client.output_directory import check_outside_inputs
    from coded_kmeans.client.result import save_array

    if output_file.suffix != ".npy":
        raise InvalidInputError(f"--output must be a .npy file, got {output_file}")
    check_outside_inputs(output_file, data_paths)
    with open_job_file(job_file) as job:
        if job.cluster_count is None:
            raise InvalidInputError("fit-centers needs cluster_count")
    centers = fit_initial_centers(
        input_options.describe_files(data_paths),
        cluster_count=job.cluster_count,
        feature_names=job.feature_names,
        lower_bounds=job.lower_bounds,
        upper_bounds=job.upper_bounds,
        transforms=job.transforms,
        minimum_row_count=max(minimum_row_count, job.minimum_cluster_size, job.minimum_release_size or 1),
    )
    save_array(output_file, centers)
    print(f"Saved {len(centers)} centers to {format_value(output_file)}")


@app.command("benchmark")
@expand_option_groups
def start_benchmark(
    context: typer.Context,
    data_options: DataOptions,
    job_options: JobOptions,
    cluster_options: DefaultClusterOptions,
    paused_worker_count: Annotated[
        int, typer.Option("--paused-workers", min=0, help="Workers under SIGSTOP from the seal to the last download.")
    ] = 0,
    pause_seconds: Annotated[
        float | None, typer.Option(min=0.01, help="Pause different workers at this interval. Default: never.")
    ] = None,
    uses_masks: Annotated[
        bool, typer.Option("--stored-masks", help="Prepare masks before the seal, with the same pauses.")
    ] = False,
    profile_directory: Annotated[
        Path | None, typer.Option("--profiles", metavar="DIR", help="Use the running cluster of these profiles.")
    ] = None,
    as_json: options.AsJson = False,
) -> None:
    """Measure and verify a job on synthetic data. Without --profiles, it runs on a temporary local cluster."""

    from coded_kmeans.cli.benchmark import measure_job, run_local_benchmark
    from coded_kmeans.cli.output.benchmark_report import print_report
    from coded_kmeans.evaluation.pauses import PauseSchedule

    data = data_options.create_data()
    job = data.create_job(job_options.iteration_count, job_options.precision_bits, uses_masks=uses_masks)
    if profile_directory is None:
        pauses = PauseSchedule(paused_worker_count, pause_seconds, data.seed)
        report = run_local_benchmark(cluster_options.create_local_options(), data, job, pauses)
    else:
        for parameter in context.command.params:
            if parameter.name in LOCAL_BENCHMARK_PARAMETERS and context.params[parameter.name] != parameter.default:
                raise InvalidInputError(f"{parameter.opts[0]} applies only to a temporary cluster, not to --profiles")
        report = measure_job(profile_directory, data, job)
    print_report(report, as_json)
    if not report["verified"]:
        raise CodedKMeansError(f"iterations {report['mismatched_iterations']} differ from the reference")

"""`coded-kmeans score`"""

import sys
import warnings
from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli.job_argument import announce_job
from coded_kmeans.cli.option_groups import InputOptions, expand_option_groups
from coded_kmeans.cli.options import DataPaths
from coded_kmeans.cli.output.formatting import format_value

app = typer.Typer()


@app.command("score")
@expand_option_groups
def score_rows(
    result_directory: Annotated[
        Path, typer.Argument(metavar="RESULT_DIRECTORY", help="The output directory of `participate` or `download`.")
    ],
    data_paths: DataPaths,
    output_file: Annotated[Path, typer.Option("--output", metavar="FILE.parquet", help="One row per input row.")],
    input_options: InputOptions,
    id_column: Annotated[str | None, typer.Option(help="A column of the files to copy into the output.")] = None,
    job_file: Annotated[
        Path | None, typer.Option(help="The job's TOML file. Only a download of release 0.2.0 or earlier needs it.")
    ] = None,
) -> None:
    """Write the label, center_distance and own_cluster_fraction of any rows, without a connection.

    A job with outcomes adds the pooled rates of each row's cluster. The rows need no outcome column.

    If a center is withheld, is_center_estimated and is_label_uncertain mark the labels that may be wrong.
    """
    from coded_kmeans.client.result import Result

    result = Result.load(result_directory, job=job_file)
    if result.job:
        announce_job(result.job)
    with warnings.catch_warnings(record=True) as caught_warnings:
        row_count = result.save_scores(input_options.describe_files(data_paths), output_file, id_column=id_column)
    for warning in caught_warnings:
        print(f"warning: {warning.message}", file=sys.stderr)
    print(f"Saved the scores of {row_count} rows to {format_value(output_file)}")

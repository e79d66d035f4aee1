"""The final state of a run of `reference`, which stands in for the job that `initial_centers_from_job` names."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from coded_kmeans.api.records import check_column_digest
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import check_same_coordinates
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.reference import Fallback, Reference
from coded_kmeans.lloyd.reference_history import ReleaseHistory
from coded_kmeans.lloyd.release import (
    choose_large_cluster_size,
    choose_minimum_source_count,
    keeps_source_flags,
    projects_flagged_centers,
)
from coded_kmeans.lloyd.seeding.reference import Upload
from coded_kmeans.storage.files import write_private_file


class _State(msgspec.Struct, frozen=True):
    format_version: Literal[1, 3, 4, 5]
    parameters: JobParameters
    holders: list[str]
    quantized_centers: list[list[int]]
    """Withheld ones included, so the file may contain records."""
    is_withheld: list[bool]
    column_digest: str | None = None
    """As `BeginUpload.column_digest`. Version 1 lacks it."""
    cluster_counts: list[int] | None = None
    """Of the final update. Version 1 lacks them, like a job of its release, so no center is reseeded."""
    fallback_centers: list[list[int]] | None = None
    """Quantized. A job before seeding version 3 has none."""
    is_fallback_from_file: bool = False
    release_history: dict[str, list[list[int]]] = {}
    """By holder, cluster and power. A job before seeding version 4 has none."""


def save_state(
    path: Path, parameters: JobParameters, holders: Sequence[str], reference: Reference, column_digest: str | None
) -> None:
    state = _State(
        5,
        parameters,
        list(holders),
        reference.quantized_centers.tolist(),
        reference.is_withheld.tolist(),
        column_digest,
        reference.cluster_counts.tolist(),
        reference.fallback.quantized_centers.tolist() if reference.fallback else None,
        bool(reference.fallback and reference.fallback.is_from_file),
        reference.history.list_sums(holders) if reference.history else {},
    )
    try:
        write_private_file(path, msgspec.json.encode(state))
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def load_state(
    path: Path, parameters: JobParameters, holders: Sequence[str], uploads: Sequence[Upload], column_digest: str | None
) -> tuple[Reference, str | None]:
    """Return the reference of a job that starts from the state in `path`, and the digest of its centers' columns."""
    try:
        state = msgspec.json.decode(path.read_bytes(), type=_State)
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is not a file of `reference --save-state`: {error}") from error
    check_same_coordinates(parameters, state.parameters, str(path))
    check_column_digest(f"the inputs and {path}", column_digest, state.column_digest)
    # The flags of version 1 follow a weaker rule, like those of a commit without `release_size`.
    source_size = state.parameters.get_release_size(len(state.holders)) if state.format_version > 1 else 1
    source_counts = None if state.cluster_counts is None else np.array(state.cluster_counts)
    minimum = choose_minimum_source_count(source_size, state.parameters.minimum_cluster_size, holders, state.holders)
    is_withheld = np.array(state.is_withheld) | ((1 if source_counts is None else source_counts) < minimum)
    fallback = (
        Fallback(np.array(state.fallback_centers), state.is_fallback_from_file) if state.fallback_centers else None
    )
    centers = np.array(state.quantized_centers)
    sums = state.release_history
    history = ReleaseHistory.create(sums, holders, parameters.cluster_count) if sums else None
    reference = Reference.create_from_state(parameters, centers, is_withheld, len(holders), fallback, history)
    projects_centers = projects_flagged_centers(parameters, holders, state.holders)
    large_cluster_size = choose_large_cluster_size(source_size, state.parameters.minimum_cluster_size)
    has_new_holder = not set(holders) <= set(state.holders)
    reference.reseed_centers(source_counts, uploads, projects_centers, large_cluster_size, has_new_holder)
    sizes = parameters.get_release_size(len(holders)), source_size
    reference.is_withheld |= not keeps_source_flags(*sizes, holders, state.holders)
    return reference, column_digest or state.column_digest

"""The final state of a run of `reference`, which stands in for the job that `initial_centers_from_job` names."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import check_same_coordinates
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.update import keeps_source_flags
from coded_kmeans.storage.files import write_private_file


class _State(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    parameters: JobParameters
    holders: list[str]
    quantized_centers: list[list[int]]
    """Withheld ones included, so the file may contain records."""
    is_withheld: list[bool]


def save_state(path: Path, parameters: JobParameters, holders: Sequence[str], reference: Reference) -> None:
    state = _State(1, parameters, list(holders), reference.quantized_centers.tolist(), reference.is_withheld.tolist())
    try:
        write_private_file(path, msgspec.json.encode(state))
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def load_state(path: Path, parameters: JobParameters, holders: Sequence[str]) -> Reference:
    """Return the reference of a job with `parameters` and `holders` that starts from the state in `path`."""
    try:
        state = msgspec.json.decode(path.read_bytes(), type=_State)
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is not a file of `reference --save-state`: {error}") from error
    check_same_coordinates(parameters, state.parameters, str(path))
    sizes = parameters.get_release_size(len(holders)), state.parameters.get_release_size(len(state.holders))
    is_withheld = np.array(state.is_withheld) | (not keeps_source_flags(*sizes, holders, state.holders))
    return Reference.create_from_state(parameters, np.array(state.quantized_centers), is_withheld, len(holders))

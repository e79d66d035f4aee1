"""Exact k-means over pooled records on Lagrange-coded shares."""

import importlib
from typing import TYPE_CHECKING

from coded_kmeans.errors import (
    CodedKMeansError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)

if TYPE_CHECKING:
    from coded_kmeans.client.async_client import AsyncClient
    from coded_kmeans.client.initial_centers import fit_initial_centers
    from coded_kmeans.client.job_file import JobSpec, load_job
    from coded_kmeans.client.result import Result
    from coded_kmeans.client.sync_client import Client
else:
    _CLIENT_MODULES = {
        "AsyncClient": "async_client",
        "Client": "sync_client",
        "JobSpec": "job_file",
        "Result": "result",
        "fit_initial_centers": "initial_centers",
        "load_job": "job_file",
    }

    def __getattr__(name: str) -> object:
        """Import the client on first use, so that workers and coordinators never do."""
        if name not in _CLIENT_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.client.{_CLIENT_MODULES[name]}"), name)


__all__ = [
    "AsyncClient",
    "Client",
    "CodedKMeansError",
    "InvalidInputError",
    "JobSpec",
    "NotFoundError",
    "PermissionDeniedError",
    "RefusedError",
    "Result",
    "UnavailableError",
    "fit_initial_centers",
    "load_job",
]

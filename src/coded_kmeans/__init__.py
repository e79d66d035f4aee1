"""Exact k-means over pooled records on Lagrange-coded shares."""

import importlib
from typing import TYPE_CHECKING

from coded_kmeans.errors import (
    CodedKMeansError,
    InvalidInputError,
    MissedCutoffError,
    NotFoundError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)

if TYPE_CHECKING:
    from coded_kmeans.client.async_client import AsyncClient
    from coded_kmeans.client.initial_centers import fit_initial_centers
    from coded_kmeans.client.job_file import JobSpec, load_job
    from coded_kmeans.client.report.summary import Report
    from coded_kmeans.client.result import Result
    from coded_kmeans.client.sources.source_files import CsvFiles
    from coded_kmeans.client.sync_client import Client
    from coded_kmeans.lloyd.parameters import FeatureTransform
else:
    _LAZY_MODULES = {
        "AsyncClient": "client.async_client",
        "Client": "client.sync_client",
        "CsvFiles": "client.sources.source_files",
        "FeatureTransform": "lloyd.parameters",
        "JobSpec": "client.job_file",
        "Report": "client.report.summary",
        "Result": "client.result",
        "fit_initial_centers": "client.initial_centers",
        "load_job": "client.job_file",
    }

    def __getattr__(name: str) -> object:
        """Import the client on first use, so that workers and coordinators never do."""
        if name not in _LAZY_MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)


__all__ = [
    "AsyncClient",
    "Client",
    "CodedKMeansError",
    "CsvFiles",
    "FeatureTransform",
    "InvalidInputError",
    "JobSpec",
    "MissedCutoffError",
    "NotFoundError",
    "PermissionDeniedError",
    "RefusedError",
    "Report",
    "Result",
    "UnavailableError",
    "fit_initial_centers",
    "load_job",
]

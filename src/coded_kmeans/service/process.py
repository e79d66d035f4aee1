"""Start-up that the worker and coordinator processes have in common."""

import asyncio
import contextlib
import ctypes
import gc
import json
import logging
import resource
import signal
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

import uvloop

from coded_kmeans.api.config import ServiceConfig
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.diagnostics import describe_exception
from coded_kmeans.net.interface import Network
from coded_kmeans.net.resolver import resolve_host
from coded_kmeans.service.monitoring import MonitoredService

THREAD_COUNT = 8
PR_SET_DUMPABLE = 4
"""From <linux/prctl.h>."""
_EXPECTED_ERRORS = (CodedKMeansError, OSError)


class ServiceEventLoop(uvloop.Loop):
    async def getaddrinfo(self, *arguments: Any, **options: Any) -> Any:
        """libuv runs only two lookups at a time, and `sock_connect` makes one even for a numeric address."""
        return await resolve_host(*arguments, **options)


class JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname,
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info and record.exc_info[1]:
            fields["exception"] = describe_exception(record.exc_info[1])
        return json.dumps(fields)


def start_monitoring(
    config: ServiceConfig, network: Network, service: MonitoredService
) -> contextlib.AbstractAsyncContextManager[None]:
    if config.monitoring_address is None:
        return contextlib.nullcontext()
    from coded_kmeans.service.monitoring_server import serve_monitoring  # Importing aiohttp is slow.

    return serve_monitoring(config.monitoring_address, config, network.peer_certificates, service)


def run_service(process_name: str, serve: Callable[[], Awaitable[None]]) -> None:
    """Run `serve` on uvloop until SIGTERM or SIGINT."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core dump would put shares and pads on disk.
    if sys.platform == "linux":  # It ignores that limit if `kernel.core_pattern` is a pipe.
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0))

    async def serve_until_signal() -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        task = asyncio.ensure_future(serve())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    gc.freeze()  # Full collections, including those at exit, then skip the objects of imported modules.
    try:
        uvloop.run(serve_until_signal(), loop_factory=ServiceEventLoop)
    except _EXPECTED_ERRORS:
        raise
    except Exception as error:
        _log_fatal_error(error)
        raise SystemExit(1) from None


def _log_fatal_error(error: Exception) -> None:
    """The message of an unexpected exception could contain a secret value."""
    if isinstance(error, ExceptionGroup):
        for each in error.exceptions:
            _log_fatal_error(each)
    else:
        message = error if isinstance(error, _EXPECTED_ERRORS) else "unexpected error"
        logging.getLogger(__name__).critical("exiting: %s", message, exc_info=error)

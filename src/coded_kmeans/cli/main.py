"""The entry point: the command tree and exit statuses.

Command modules import their dependencies inside the commands, so each command loads only what it uses.
"""

import atexit
import contextlib
import gc
import io
import os
import sys
from typing import Annotated, NoReturn

import typer

from coded_kmeans.cli.commands import (
    audit,
    certificates,
    cluster,
    holder,
    job,
    local,
    metadata,
    network,
    participate,
    plan,
    score,
    synthetic,
)
from coded_kmeans.cli.interrupts import InterruptHandler
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, MissedCutoffError
from coded_kmeans.service.standard_streams import reserve_standard_descriptors

PROGRAM_NAME = "coded-kmeans"
TYPER_INTERRUPT_STATUS = 130
"""What typer returns after a KeyboardInterrupt."""

app = typer.Typer(
    help="Exact k-means over pooled records on Lagrange-coded shares.",
    add_completion=False,
    rich_markup_mode=None,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120},
)
app.add_typer(local.app)
app.add_typer(plan.app)
app.add_typer(participate.app)
app.add_typer(holder.app)
app.add_typer(score.app)
app.add_typer(audit.app)
app.add_typer(cluster.process_app)
cluster.app.add_typer(network.app)
app.add_typer(cluster.app, name="cluster")
app.add_typer(certificates.app, name="certificate")
app.add_typer(certificates.holder_app, name="holder")
app.add_typer(job.app, name="job")
app.add_typer(metadata.app, name="metadata")
app.add_typer(synthetic.app, name="synthetic")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        from coded_kmeans.net.handshake import PROTOCOL_VERSION

        print(f"{PROGRAM_NAME} {version(PROGRAM_NAME)} (protocol version {PROTOCOL_VERSION})")
        raise typer.Exit


@app.callback()
def declare_global_options(
    _is_version_requested: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the release and protocol versions."
        ),
    ] = False,
) -> None:
    pass


def main() -> NoReturn:
    _open_closed_streams()
    atexit.register(gc.freeze)  # The interpreter's final collections would take 0.1 s.
    # An encoding error would fail a command after its change. UTF-8 with surrogateescape encodes every file name.
    if isinstance(sys.stdout, io.TextIOWrapper) and (sys.stdout.errors == "strict" or sys.stdout.encoding != "utf-8"):
        sys.stdout.reconfigure(errors="backslashreplace")
    # By default, each OpenBLAS thread busy-waits for 2**28 cycles after numpy's import and after every call.
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")
    try:
        # A worker has its own handlers, and an early thread would give it a second malloc arena.
        with InterruptHandler(has_watchdog=sys.argv[1:2] != ["worker"]):
            exit_status = typer.main.get_command(app).main(prog_name=PROGRAM_NAME, standalone_mode=False)
    except typer.TyperException as error:
        command_path = context.command_path if (context := getattr(error, "ctx", None)) else PROGRAM_NAME
        _exit_with_error(f"{error.format_message()} (see `{command_path} --help`)", error.exit_code)
    except KeyboardInterrupt:  # Before typer has started the command.
        exit_status = TYPER_INTERRUPT_STATUS
    except InvalidInputError as error:
        _exit_with_error(str(error), 2)
    except MissedCutoffError as error:
        _exit_with_error(str(error), 3)
    except (CodedKMeansError, OSError) as error:
        _exit_with_error(str(error) or type(error).__name__, 1)
    except Exception as error:
        if sys.flags.dev_mode:
            raise
        _exit_with_error(f"unexpected {type(error).__name__}: {error} (PYTHONDEVMODE=1 shows the traceback)", 1)
    if exit_status == TYPER_INTERRUPT_STATUS:
        _exit_with_error("interrupted", 1)
    sys.exit(exit_status)


def _open_closed_streams() -> None:
    """Python sets a closed stream to None, and `print(file=None)` writes to stdout."""
    reserve_standard_descriptors()
    for descriptor, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", errors="replace", closefd=False))


def _exit_with_error(message: str, exit_status: int) -> NoReturn:
    print("error:", *message.splitlines(), file=sys.stderr)
    if (sync_client := sys.modules.get("coded_kmeans.client.sync_client")) and sync_client.has_blocked_reads():
        with contextlib.suppress(OSError):
            sys.stdout.flush()
        os._exit(exit_status)
    sys.exit(exit_status)

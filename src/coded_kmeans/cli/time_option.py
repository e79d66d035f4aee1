"""Options whose value is a point in time."""

from datetime import datetime
from typing import Any

import typer


def create_time_option(name: str, description: str) -> Any:
    """The client refuses a value without a UTC offset."""
    help_text = f"{description} ISO 8601 with a UTC offset, such as 2027-03-01T01:00:00Z."
    return typer.Option(name, metavar="TIME", parser=_parse_time, help=help_text)


def _parse_time(text: str) -> datetime:
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        raise typer.BadParameter(f"expected a time such as 2027-03-01T01:00:00Z, got {text!r}") from None

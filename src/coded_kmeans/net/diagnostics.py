"""Exception descriptions that are safe to log."""

import traceback


def describe_exception(error: BaseException) -> str:
    """Return the type and traceback of `error`. Its message is omitted because it could contain a secret value."""
    return f"{type(error).__qualname__}\n{''.join(traceback.format_tb(error.__traceback__)).rstrip()}"

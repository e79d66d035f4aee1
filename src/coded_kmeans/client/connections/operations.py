"""The requests of one method call or one command form an operation. Only its first request may fail fast."""

import functools
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, ParamSpec, TypeVar

import numpy as np

P = ParamSpec("P")
T = TypeVar("T")


@dataclass
class Operation:
    has_response: bool = False
    """Whether a coordinator has answered one of its requests."""


_current_operation: ContextVar[Operation] = ContextVar("current_operation")


def get_operation() -> Operation:
    """Outside `enter_operation`, each request is an operation of its own."""
    return _current_operation.get(Operation())


@contextmanager
def enter_operation() -> Iterator[None]:
    """A nested block belongs to the outer operation, and so do the tasks that the block starts."""
    token = _current_operation.set(get_operation())
    try:
        yield
    finally:
        with suppress(ValueError):  # The garbage collector closes an abandoned coroutine in another context.
            _current_operation.reset(token)


def _convert_numpy_scalar(value: Any) -> Any:
    """msgspec cannot encode the elements of a numpy array, such as an upload name of type `np.str_`."""
    return value.item() if isinstance(value, np.str_ | np.bool_) else value


def run_as_operation(method: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    @functools.wraps(method)
    async def run_method(*arguments: P.args, **options: P.kwargs) -> T:
        plain_arguments: Any = map(_convert_numpy_scalar, arguments)
        plain_options: Any = {name: _convert_numpy_scalar(value) for name, value in options.items()}
        with enter_operation():
            return await method(*plain_arguments, **plain_options)

    return run_method

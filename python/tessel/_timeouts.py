"""Keeping asyncio's timeouts from hiding a doubt.

They cancel a task, and turn its `CancelledError` into a `TimeoutError`, after which a program would
make its call again. A call cannot ask who cancelled it, so this wraps the two places where asyncio
does that. They behave as before unless the cancellation is an `InDoubt`.
"""

from __future__ import annotations

import asyncio
import sys
from typing import Any

from ._errors import InDoubt


def show_doubts() -> None:
    if timeout := getattr(asyncio, "Timeout", None):
        timeout.__aexit__ = _wrap_exit(timeout.__aexit__)
    if sys.version_info < (3, 12):  # From then on, `wait_for` uses a `Timeout`.
        tasks: Any = asyncio.tasks
        tasks._cancel_and_wait = _wrap_cancel(tasks._cancel_and_wait)


def _doubt_in(error: BaseException | None) -> InDoubt | None:
    """In Python 3.10 a task's own `CancelledError` is only the context of the one it gives."""
    while isinstance(error, asyncio.CancelledError):
        if isinstance(error, InDoubt):
            return error
        error = error.__context__
    return None


def _wrap_exit(original: Any) -> Any:
    async def exit(timeout: Any, kind: Any, error: BaseException | None, traceback: Any) -> Any:
        if not (isinstance(error, InDoubt) and isinstance(error, asyncio.CancelledError)):
            return await original(timeout, kind, error, traceback)
        try:
            return await original(timeout, asyncio.CancelledError, error, traceback)
        except TimeoutError:
            raise InDoubt(error.id) from error

    return exit


def _wrap_cancel(original: Any) -> Any:
    async def cancel_and_wait(task: Any, *args: Any, **options: Any) -> None:
        is_timeout = not isinstance(sys.exc_info()[1], asyncio.CancelledError)
        await original(task, *args, **options)
        try:
            if task.cancelled():
                task.result()
        except asyncio.CancelledError as error:
            if doubt := _doubt_in(error):
                raise (InDoubt if is_timeout else type(doubt))(doubt.id) from doubt
            if is_timeout:  # A task gives its own error only once, and `wait_for` would show it.
                raise asyncio.TimeoutError from error

    return cancel_and_wait

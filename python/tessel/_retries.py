"""The retries of a snapshot that threads share.

An attempt has one note of a retry, so one thread's branch would take another's. But a snapshot has
no writes to undo, and its branches need not involve the attempt. Each retry belongs instead to the
branch that was open in its thread, or else to the first one that its exception reaches.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from . import _native
from ._errors import Retry
from ._typing import Any, TypeVar

T = TypeVar("T")

#: The retries of the innermost branch that this thread or greenlet has open.
_of_branch: ContextVar[set[Retry] | None] = ContextVar("retries", default=None)


class Retries:
    """The retries that one snapshot has raised, and that no `or_else` has taken."""

    def __init__(self, native: _native.Tx) -> None:
        self._whole = native.branch()
        self._standing: set[Retry] = set()

    def noting(self, operation: Callable[..., T], *args: Any) -> T:
        """Runs an operation, whose retry will count even if the program swallows it."""
        try:
            return operation(*args)
        except Retry as retry:
            self._standing.add(retry)
            _pass_on({retry})
            raise

    @contextmanager
    def branch(self) -> Iterator[set[Retry]]:
        """Gives a set that has the branch's own retries, once the block has ended."""
        own: set[Retry] = set()
        token = _of_branch.set(own)
        try:
            yield own
        except Retry as retry:
            own.add(retry)
            raise
        finally:
            _of_branch.reset(token)
            _pass_on(own)
            own &= self._standing

    def take(self, retries: set[Retry]) -> None:
        """Notes that the branch which had these has been abandoned."""
        self._standing -= retries

    def end(self) -> None:
        """Clears the attempt's note, unless some retry stands. The snapshot then fails."""
        if not self._standing:
            self._whole.abandon_if_retried()
        self._standing.clear()


def _pass_on(retries: set[Retry]) -> None:
    if (branch := _of_branch.get()) is not None:
        branch |= retries

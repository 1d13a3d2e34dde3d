"""Whether the caller is inside a transaction's body."""

from __future__ import annotations

from contextvars import ContextVar

from ._typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._attempt import Attempt

#: The attempt whose body this thread or task is in, or was started from.
running: ContextVar[Attempt | None] = ContextVar("running", default=None)


def in_body() -> bool:
    attempt = running.get()
    return attempt is not None and not attempt._ended

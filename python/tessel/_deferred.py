"""Checking that the writes of an asyncio body drop no stored field.

The check must read what a write replaces. But a write cannot be awaited, and to block would stop
the event loop. So the write takes effect at once, like any other, and its check is put off until
the attempt next waits: for another operation, before a branch opens, or as the body ends.
"""

from __future__ import annotations

import asyncio
from collections import deque
from typing import NamedTuple

from . import _native
from ._bell import complete
from ._scope import Scopes
from ._values.overwriting import Loss


class _Write(NamedTuple):
    #: Gives what the write has replaced, in a list of one value or none.
    replaced: _native.Task
    loss: Loss
    #: The check is an unfinished operation, so the attempt cannot commit without it.
    token: object


class Deferred:
    """The writes that one attempt has yet to check, oldest first."""

    def __init__(self, native: _native.Tx, scopes: Scopes) -> None:
        self._native, self._scopes = native, scopes
        self.writes: deque[_Write] = deque()
        self._lock: asyncio.Lock | None = None

    def add(self, replaced: _native.Task, loss: Loss) -> None:
        self.writes.append(_Write(replaced, loss, self._scopes.start("`write`")))

    async def finish(self) -> None:
        """Checks each write, unless its branch has been abandoned."""
        self._lock = self._lock or asyncio.Lock()
        async with self._lock:
            while self.writes:
                write = self.writes[0]
                try:
                    if self._scopes.is_wanted(write.token):
                        await self._check(write)
                    self._scopes.finish(write.token)
                finally:
                    self.writes.popleft()

    async def _check(self, write: _Write) -> None:
        for old in await complete(write.replaced):
            if why := write.loss.if_written_over(old):
                self._native.refuse(why)

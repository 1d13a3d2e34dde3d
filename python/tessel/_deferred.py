"""Writes that must first read what they replace, in an asyncio body.

A write cannot be awaited, and to block would stop the event loop. So such a write is put off until
the attempt next waits: for another operation, before a branch opens, or as the body ends. Nothing
can see the variable before then. Later writes to that variable queue up behind it.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from . import _native
from ._handle import Handle
from ._scope import Scopes


class _Write(NamedTuple):
    target: Handle
    check: Callable[[], Awaitable[None]] | None
    task: _native.Task
    #: The write is an unfinished operation, so the attempt cannot commit without it.
    token: object


class Deferred:
    """The writes that one attempt has put off, oldest first."""

    def __init__(self, scopes: Scopes) -> None:
        self._scopes = scopes
        self.writes: deque[_Write] = deque()
        self.targets: set[Handle] = set()
        self._lock: asyncio.Lock | None = None

    def add(
        self, target: Handle, check: Callable[[], Awaitable[None]] | None, task: _native.Task
    ) -> None:
        self.writes.append(_Write(target, check, task, self._scopes.start("`write`")))
        self.targets.add(target)

    async def finish(self) -> None:
        """Makes each write, unless its branch has been abandoned."""
        self._lock = self._lock or asyncio.Lock()
        async with self._lock:
            while self.writes:
                write = self.writes[0]
                try:
                    if write.check and self._scopes.is_wanted(write.token):
                        await write.check()
                    if self._scopes.is_wanted(write.token):
                        write.task.now()
                    self._scopes.finish(write.token)
                finally:
                    self.writes.popleft()
            self.targets.clear()

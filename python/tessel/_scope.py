"""Keeping a body's branches apart from the tasks that run beside them.

An attempt has one list of writes, and abandoning a branch cuts off its end. So while a branch is
open only it, and the tasks that it started, may use the attempt. The others wait their turn.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass

from ._errors import Misuse, Retry


@dataclass(eq=False)
class Scope:
    """A whole body, or one branch of it."""

    owner: Scopes
    operations: int = 0
    closed: bool = False


_scope: ContextVar[Scope | None] = ContextVar("scope", default=None)


class Scopes:
    """Those of one attempt."""

    def __init__(self) -> None:
        self._open = [Scope(self)]
        self._waiting: list[asyncio.Future[None]] = []

    def admit(self) -> None:
        """Checks that an operation that cannot wait may go ahead."""
        if not self._may_go(self._own()):
            raise Misuse(
                "a task wrote while another was in the middle of `or_else` or `catch`; "
                "run those before or after the other writes, not gathered with them"
            )

    async def enter(self) -> Scope:
        """Waits until an operation may go ahead. It must then `leave`."""
        scope = self._own()
        await self._until(lambda: self._may_go(scope))
        scope.operations += 1
        return scope

    def leave(self, scope: Scope) -> None:
        scope.operations -= 1
        self._stir()

    @asynccontextmanager
    async def branch(self) -> AsyncIterator[None]:
        """Has the attempt to itself, from when all else is quiet until all that it started is."""
        outer, inner = self._own(), Scope(self)
        await self._until(lambda: self._may_go(outer) and not outer.operations)
        self._open.append(inner)
        token = _scope.set(inner)
        try:
            yield
        finally:
            inner.closed = True
            _scope.reset(token)
            try:
                await self._until(lambda: self._open[-1] is inner and not inner.operations)
            finally:
                self._open.remove(inner)
                self._stir()

    def _own(self) -> Scope:
        scope = _scope.get()
        return scope if scope and scope.owner is self else self._open[0]

    def _may_go(self, scope: Scope) -> bool:
        if scope.closed:
            raise Retry("the branch that started this task is over")
        return scope is self._open[-1]

    async def _until(self, ready: Callable[[], bool]) -> None:
        while not ready():
            self._waiting.append(asyncio.get_running_loop().create_future())
            await self._waiting[-1]

    def _stir(self) -> None:
        while self._waiting:
            if not (waiter := self._waiting.pop()).done():
                waiter.set_result(None)

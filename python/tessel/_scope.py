"""Keeping a body's branches apart from the tasks that run beside them.

An attempt has one list of writes, and abandoning a branch cuts off its end. So while a branch is
open only it, and the tasks that it started, may use the attempt. The others wait their turn. A
branch that awaits one of those others would wait for ever, so the attempt fails if they have waited
for five seconds while no operation ran.

The scopes also track unfinished operations, by the rule that the Rust library has: an attempt may
commit only if each of those belongs to a branch that was abandoned.
"""

from __future__ import annotations

import asyncio
import gc
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from contextvars import Context, ContextVar
from dataclasses import dataclass
from types import CoroutineType
from typing import cast

from . import _native
from ._errors import Misuse, Retry

#: How often, in seconds, the tasks that wait their turn check on the call.
_TICK = 0.1
#: After this many ticks with no operation running, the open branch is taken to be waiting for them.
_STUCK_TICKS = 50


@dataclass(eq=False, slots=True)
class Scope:
    """A whole body, or one branch of it."""

    attempt: _native.Tx
    outer: Scope | None = None
    operations: int = 0
    closed: bool = False
    abandoned: bool = False

    def is_kept(self) -> bool:
        """Whether its writes are still part of the attempt."""
        return not self.abandoned and (self.outer is None or self.outer.is_kept())

    def abandon(self, error: Exception | None) -> None:
        """Records that its writes were undone, after it ended with `error`."""
        self.abandoned = True
        # The coroutines that the traceback holds must be dropped as part of this scope.
        token = _scope.set(self)
        traceback.clear_frames(error.__traceback__ if error else None)
        _scope.reset(token)


_scope: ContextVar[Scope | None] = ContextVar("scope", default=None)


def _context_of(task: object) -> Context:
    if hasattr(task, "get_context"):  # It is new in Python 3.12.
        return cast(Context, task.get_context())
    return next((it for it in gc.get_referents(task) if type(it) is Context), Context())


class Scopes:
    """The scopes of one attempt."""

    def __init__(self, native: _native.Tx) -> None:
        self._native = native
        self._timer: asyncio.TimerHandle | None = None
        self._idle_ticks = 0
        self._open = [Scope(native)]
        self._waiting: list[asyncio.Future[None]] = []
        self._unfinished: dict[object, tuple[Scope, str]] = {}

    def start(self, name: str) -> object:
        """Counts `name` as unfinished in the caller's scope, until `finish` is given the result."""
        self._unfinished[token := object()] = self._own(), name
        return token

    def is_kept(self) -> bool:
        """Whether the caller's writes are still part of the attempt."""
        return self._own().is_kept()

    def is_wanted(self, token: object) -> bool:
        """Whether an unfinished operation is still part of the attempt."""
        return self._unfinished[token][0].is_kept()

    def abandoned_coroutines(self) -> Iterator[object]:
        """What the tasks of abandoned branches are running. None of it can use the attempt."""
        for task in asyncio.all_tasks():
            scope = _context_of(task).get(_scope)
            if scope and scope.attempt is self._native and not scope.is_kept():
                coroutine: object = task.get_coro()
                while isinstance(coroutine, CoroutineType):
                    yield coroutine
                    coroutine = coroutine.cr_await

    def finish(self, token: object) -> None:
        del self._unfinished[token]

    def require_finished(self) -> None:
        """Raises if a body that has returned may not commit."""
        for scope, name in self._unfinished.values():
            if scope.is_kept():
                raise Misuse(
                    f"the body returned before {name} had finished; "
                    "await each operation, and each task"
                )

    def admit(self) -> None:
        """Checks that an operation that cannot wait may go ahead."""
        if not self._may_go(self._own()):
            self._native.refuse(
                "a task wrote while another was in the middle of `or_else` or `catch`; "
                "run those before or after the other writes, not gathered with them"
            )

    async def enter(self) -> Scope:
        """Waits until an operation may go ahead. It must then `leave`."""
        scope = self._own()
        if not self._may_go(scope):
            await self._until(lambda: self._may_go(scope))
        scope.operations += 1
        return scope

    def leave(self, scope: Scope) -> None:
        scope.operations -= 1
        self._stir()

    @asynccontextmanager
    async def branch(self) -> AsyncIterator[Scope]:
        """Gives a branch sole use of the attempt, until the branch and all that it started end."""
        outer = self._own()
        inner = Scope(self._native, outer)
        await self._until(lambda: self._may_go(outer) and not outer.operations)
        self._open.append(inner)
        token = _scope.set(inner)
        try:
            yield inner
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
        return scope if scope and scope.attempt is self._native else self._open[0]

    def _may_go(self, scope: Scope) -> bool:
        if scope.closed:
            self.start("a task that a branch started")
            raise Retry("the branch that started this task is over")
        return scope is self._open[-1]

    async def _until(self, ready: Callable[[], bool]) -> None:
        while not ready():
            self._native.admit()
            if self._idle_ticks >= _STUCK_TICKS:
                self._native.refuse(
                    "a branch of `or_else` or `catch` seems to await an operation that began "
                    "outside it, which must wait for the branch; await that before the branch"
                )
            loop = asyncio.get_running_loop()
            self._timer = self._timer or loop.call_later(_TICK, self._tick)
            self._waiting.append(loop.create_future())
            await self._waiting[-1]

    def _tick(self) -> None:
        self._timer = None
        self._idle_ticks += not self._open[-1].operations
        self._wake()

    def _stir(self) -> None:
        """Tells those who wait that an operation or a branch has ended."""
        self._idle_ticks = 0
        self._wake()

    def _wake(self) -> None:
        while self._waiting:
            if not (waiter := self._waiting.pop()).done():
                waiter.set_result(None)

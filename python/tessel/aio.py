"""Tessel for asyncio. It has the same names and the same handles, and its calls are awaited.

    t = await tessel.aio.connect("127.0.0.1:7400")
    a, b = await t.var(10), await t.var(0)

    async def swap(tx):
        x, y = await asyncio.gather(tx.read(a), tx.read(b))
        tx.write(a, y)
        tx.write(b, x)

    await t.atomically(swap)

An operation that never waits, such as `write`, `add`, `put` or `check`, takes effect when it is
called, and may be awaited or not. Any other must be awaited to its end, and so must a coroutine
or a task that is given `tx`. If the body returns before that, the call raises `Misuse`.
"""

from __future__ import annotations

import asyncio
import inspect
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any, TypeVar, overload

import tessel

from . import _native
from ._attempt import Attempt, Then
from ._bell import complete
from ._client import COMMITTED, Addresses, Client, Folder, give_up, routes, transactional
from ._errors import InDoubt
from ._forgotten import (
    Watch,
    arguments,
    is_collecting,
    is_unstarted,
    other_tasks,
    pending_callbacks,
    reachable,
)
from ._jobs import Target
from ._kinds import TBag, TBoundedBag, TChan, TCounter, TMap, TMVar, TQueue, TVar
from ._lending import holder_of, on_dropped_coroutine, pauses
from ._running import is_from_signal, running
from ._scope import Scopes
from ._timeouts import Cancelled, refuse_anyio_3, show_doubts, unsettled, watch_anyio
from ._tracing import Trace

__all__ = ["Cancelled", "Tessel", "Tx", "connect", "open", "transactional"]

T = TypeVar("T")
K = TypeVar("K")
D = TypeVar("D")
Later = Coroutine[Any, Any, T]
Branch = Callable[["Tx"], Awaitable[T] | T]


async def connect(address: Addresses | None = None) -> Tessel:
    """See `tessel.connect`."""
    addresses = routes(address)
    return Tessel(addresses, await _off_loop(_native.Connection.connect, addresses))


async def open(
    folder: Folder,
    *,
    listen: str | None = None,
    advertise: str | None = None,
    join: Addresses = (),
    permanent: bool | None = None,
    machine: str | None = None,
    insecure: bool = False,
) -> Tessel:
    """See `tessel.open`."""
    options = (folder, listen, advertise, routes(join), permanent, machine, insecure)
    node = await _off_loop(_native.Connection.open, *options)
    return Tessel([node.address] if node.address else [], node)


async def _off_loop(work: Callable[..., T], *args: Any) -> T:
    """Runs `work` on a thread of its own, as pools take no work once the main thread has ended."""
    done: Future[T] = Future()
    done.set_running_or_notify_cancel()

    def run() -> None:
        try:
            done.set_result(work(*args))
        except BaseException as error:
            done.set_exception(error)

    try:
        threading.Thread(target=run).start()
    except RuntimeError:  # Python 3.12 starts no thread by then either.
        run()
    return await asyncio.wrap_future(done)


class _Done:
    def __await__(self) -> Generator[Any, None, None]:
        yield from ()


async def _settle(result: Any) -> Any:
    """A body or a branch may be a plain function."""
    return await result if inspect.isawaitable(result) else result


class Tx(Attempt):
    """One attempt at a transaction. Its operations may be gathered, and then wait together."""

    __slots__ = ("_has_returned", "_scopes", "_watch")

    _DONE = _Done()

    def __init__(self, native: _native.Tx, twin: Tx | None = None) -> None:
        super().__init__(native, twin)
        self._scopes: Scopes = twin._scopes if twin else Scopes(native)
        self._has_returned = False
        if twin:
            self._watch: Watch = twin._watch

    if TYPE_CHECKING:

        def modify(self, var: TVar[T], /, change: Callable[[T], T]) -> Later[T]: ...
        @overload
        def take(self, source: TBag[T] | TBoundedBag[T] | TMVar[T], /) -> Later[T]: ...
        @overload
        def take(self, counter: TCounter, /, amount: int = 1) -> Later[None]: ...
        def take(self, *args: Any, **options: Any) -> Any: ...
        @overload
        def get(self, counter: TCounter, /) -> Later[int]: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K) -> Later[T | None]: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K, default: D) -> Later[T | D]: ...
        def get(self, *args: Any, **options: Any) -> Any: ...
        def pop(self, queue: TQueue[T], /) -> Later[T]: ...
        def peek(self, source: TQueue[T] | TChan[T], /) -> Later[T]: ...
        def len(self, of: Target[Any] | TMap[Any, Any], /) -> Later[int]: ...
        def insert(self, map: TMap[K, T], /, key: K, value: T) -> Later[T | None]: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K) -> Later[T | None]: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K, default: D) -> Later[T | D]: ...
        def remove(self, *args: Any, **options: Any) -> Any: ...
        def items(self, map: TMap[K, T], /) -> Later[list[tuple[K, T]]]: ...

    @overload
    def read(self, cell: TVar[T] | TMVar[T] | TChan[T]) -> Later[T]: ...
    @overload
    def read(self, cell: TCounter) -> Later[int]: ...
    def read(self, cell: Any) -> Any:
        """The same as `cell.read(tx)`."""
        return self._read(cell)

    @overload
    def read_many(self, cells: Iterable[TVar[T]]) -> Later[list[T]]: ...
    @overload
    def read_many(self, cells: Iterable[TCounter]) -> Later[list[int]]: ...
    @overload
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> Later[list[Any]]: ...
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> Later[list[Any]]:
        """See `tessel.Tx.read_many`."""
        return self._read_many(cells)

    @overload
    def or_else(
        self, first: Callable[[Tx], Awaitable[T]], *others: Callable[[Tx], Awaitable[T]]
    ) -> Later[T]: ...
    @overload
    def or_else(self, first: Branch[Any], *others: Branch[Any]) -> Later[Any]: ...
    def or_else(self, first: Branch[Any], *others: Branch[Any]) -> Later[Any]:
        """See `tessel.Tx.or_else`."""
        return self._finish(self._scopes.start("`or_else`"), self._or_else, first, *others)

    def catch(
        self,
        body: Branch[T],
        handler: Callable[[Tx, Any], Awaitable[T] | T],
        errors: type[Exception] | tuple[type[Exception], ...] = Exception,
    ) -> Later[T]:
        """See `tessel.Tx.catch`."""
        return self._finish(self._scopes.start("`catch`"), self._catch, body, handler, errors)

    def _wait(self, task: _native.Task, verb: str, then: Then) -> Any:
        return self._finish(self._scopes.start(f"`{verb}`"), self._complete, task, then)

    async def _finish(self, token: object, operation: Callable[..., Any], *args: Any) -> Any:
        """Runs an operation. It has finished once it returns or fails, but not if cancelled."""
        try:
            self._admit_thread()
            result = await operation(*args)
        except Exception:
            self._scopes.finish(token)
            raise
        self._scopes.finish(token)
        return result

    async def _or_else(self, first: Branch[T], *others: Branch[T]) -> T:
        if not others:
            return await _settle(first(self))
        result, error, branch, abandon = await self._in_branch(first)
        if (error is None or not is_from_signal(error)) and branch.abandon_if_retried():
            abandon(error)
            del error  # Its traceback leads to this frame, which would keep `tx` after the body.
            return await self._or_else(*others)
        if error is not None:
            raise error
        return result

    async def _catch(self, body: Branch[T], handler: Callable[..., Any], errors: Any) -> T:
        result, error, branch, abandon = await self._in_branch(body)
        if error is None:
            return result
        if not (isinstance(error, errors) and branch.abandon_failed()):
            raise error
        abandon(error)
        return await _settle(handler(self, error))

    async def _in_branch(self, body: Branch[T]) -> tuple[Any, Exception | None, Any, Any]:
        """The branch's result or error, its writes, and a function that discards all else of it."""
        async with self._scopes.branch() as scope:
            branch, kept, mark = self._native.branch(), len(self._actions), self._watch.mark()

            def abandon(error: Exception | None) -> None:
                scope.abandon(error)
                del self._actions[kept:]
                self._watch.excuse_since(mark)

            try:
                return await _settle(body(self)), None, branch, abandon
            except Exception as error:
                return None, error, branch, abandon

    def _admit(self) -> None:
        self._admit_thread()
        self._scopes.admit()

    async def _complete(self, task: _native.Task, then: Then) -> Any:
        scope = await self._scopes.enter()
        try:
            result = await complete(task)
            return then(result) if then else result
        finally:
            self._scopes.leave(scope)


class Tessel(Client):
    """A connection to a cluster, which any number of tasks may use at once."""

    @overload
    async def atomically(
        self, body: Callable[[Tx], Awaitable[T]], /, *, timeout: float | None = None
    ) -> T: ...
    @overload
    async def atomically(
        self,
        body: Callable[..., Awaitable[T]],
        /,
        *args: Any,
        timeout: float | None = None,
        **kwargs: Any,
    ) -> T: ...
    @overload
    async def atomically(
        self, body: Callable[..., T], /, *args: Any, timeout: float | None = None, **kwargs: Any
    ) -> T: ...
    async def atomically(
        self, body: Callable[..., Any], /, *args: Any, timeout: float | None = None, **kwargs: Any
    ) -> Any:
        """See `tessel.Tessel.atomically`. Actions for after the commit may be async too.

        If it is cancelled nothing is applied, unless it raises `Cancelled`, which is an `InDoubt`.
        `asyncio.wait_for` and `asyncio.timeout` then raise an `InDoubt`, not a `TimeoutError`.
        """
        refuse_anyio_3()
        call = self._call(body, timeout)
        unsettled.add(id(call))
        try:
            with Trace(body) as trace:
                try:
                    attempt = await complete(call.advance(None))
                    while attempt is not None:
                        tx = Tx(attempt)
                        trace.start_attempt(tx)
                        result, error = await _run(body, tx, args, kwargs)
                        trace.end_attempt(error)
                        attempt = await complete(call.advance(error is None))
                except BaseException as stop:
                    give_up(call, stop)  # The trace must see the doubt.
                    raise
                if error is not None:
                    try:
                        raise error
                    finally:
                        del error  # Its traceback holds this frame, and so the handles in it.
            await _run_actions(tx)
            return result
        except BaseException as stop:
            give_up(call, stop)
            raise
        finally:
            if isinstance(sys.exc_info()[1], InDoubt):
                unsettled.add(InDoubt)
                watch_anyio()
            unsettled.remove(id(call))

    async def resolve(self, id: str, *, timeout: float | None = None) -> bool:
        """See `tessel.Tessel.resolve`."""
        return id == COMMITTED or await complete(self._connection().resolve(id, timeout))

    async def close(self) -> None:
        """See `tessel.Tessel.close`."""
        await _off_loop(self._close)

    async def __aenter__(self) -> Tessel:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _adopt(self, connection: _native.Connection) -> _native.Connection:
        connection.serve_in_background()
        return connection

    def _wait(self, task: _native.Task) -> Any:
        return complete(task)


async def _run_actions(tx: Tx) -> None:
    """An interruption or a cancellation ends one action, and is raised once the others have run."""
    interruption = None
    for action in tx._actions:
        try:
            await _settle(action())
        except Exception:
            tx._report_failed_action()
        except GeneratorExit:
            raise
        except BaseException as stop:
            interruption = interruption or stop
    if interruption:
        raise interruption


async def _run(
    body: Callable[..., Any], tx: Tx, args: Any, kwargs: Any
) -> tuple[Any, Exception | None]:
    token, tx._watch = None, Watch()
    try:
        token = running.set(tx)  # A signal's handler may raise as soon as this is done.
        result = await _settle(body(Tx(tx._native, tx), *args, **kwargs))
        tx._has_returned = True
        # A task can still be using the attempt only if the body's `tx` has outlived it, so most
        # attempts need not search the loop's tasks.
        if tx._lent() is not None:
            for seconds in pauses(tx, lambda: _has_timer(tx)):
                await asyncio.sleep(seconds)
            _count_kept(tx, result, body, args, kwargs)
        tx._scopes.require_finished()
        refuse_anyio_3()  # Its first use may have come since the call began.
        return result, None
    except Exception as error:
        if is_from_signal(error):
            raise
        return None, error
    finally:
        tx._ended = True
        tx._threads.clear()
        tx._watch.close()
        if token:
            running.reset(token)


def _has_timer(tx: Tx) -> bool:
    """Whether the body has left a callback with the loop or a future, and given it `tx`."""
    callbacks = pending_callbacks(tx._watch)
    own = [handle for handle, context in callbacks if context.get(running) is tx]
    return holder_of(tx, own, True) is not None


def _count_kept(tx: Tx, *roots: object) -> None:
    """Counts each task and unstarted coroutine that still has `tx` as an unfinished operation."""
    kept = [it for it in reachable(*roots) if is_unstarted(it) and _has(it, tx)]
    tasks = [it for it in other_tasks() if it[1].get(running) is tx]
    # A recent coroutine may be another body's. One that a task has is counted with that task.
    if recent := set(filter(_is_helper, tx._watch.coroutines())):
        recent -= {it for task, _ in tasks for it in reachable(task) if is_unstarted(it)}
        # An action may rightly start a method of an object that still has `tx`.
        for_later = {it for it in reachable(tx._actions) if is_unstarted(it)}
        kept += (it for it in for_later if any(_is_twin(arg, tx) for arg in arguments(it)))
        kept.append(holder_of(tx, recent - for_later, False))
    for coroutine in filter(_is_helper, kept):
        tx._scopes.start(f"`{coroutine.__qualname__}`")
    for coroutine, context in tasks:
        if _is_helper(coroutine) and _has(coroutine, tx):
            tx._scopes.start(f"`{coroutine.__qualname__}`", context)


def _is_helper(coroutine: Any) -> bool:
    """The library's own coroutines were counted when they were made."""
    return getattr(coroutine, "cr_code", None) not in (None, Tx._finish.__code__)


def _has(coroutine: Any, tx: Tx) -> bool:
    return any(_is_twin(it, tx) for it in reachable(coroutine))


def _is_twin(it: object, tx: Tx) -> bool:
    return type(it) is Tx and it._native is tx._native


def _count_dropped(coroutine: Any) -> None:
    """Counts a coroutine that a body drops as an unfinished operation.

    The garbage collector runs in whichever body it interrupts, so what it frees may be another's.
    So may what the search after the body frees, if another thread has dropped it meanwhile.
    """
    tx = running.get()
    if (
        isinstance(tx, Tx)
        and _is_helper(coroutine)
        and (not (is_collecting() or tx._has_returned) or _has(coroutine, tx))
    ):
        tx._scopes.start(f"`{coroutine.__qualname__}`")


on_dropped_coroutine.append(_count_dropped)
show_doubts()


def __getattr__(name: str) -> Any:
    """The errors and the kinds of variable are the same in both forms."""
    if name not in tessel.__all__:
        raise AttributeError(f"module 'tessel.aio' has no attribute {name!r}")
    return getattr(tessel, name)

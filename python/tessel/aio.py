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
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Generator,
    Iterable,
    Mapping,
)
from concurrent.futures import Future
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING, Any, TypeVar, overload

import tessel

from . import _native
from ._attempt import Attempt, Then
from ._bell import complete
from ._client import (
    Addresses,
    Client,
    Folder,
    doubt_of,
    give_up,
    named,
    resolving,
    routes,
    transactional,
)
from ._deferred import Deferred
from ._errors import Closed, InDoubt, Retry, TooLarge
from ._feed import AsyncFeed as Feed
from ._feed import commit, listed, open_feed
from ._handle import Handle
from ._iterators import Drawn
from ._jobs import Claim, Target, TWorkQueue
from ._kinds import (
    TArray,
    TBag,
    TBoundedBag,
    TChan,
    TCopied,
    TCounter,
    TMap,
    TMVar,
    TQueue,
    TSpreadArray,
    TVar,
)
from ._later import Later, as_claim_later, deliver, untyped
from ._lending import pauses
from ._load import Load, Progress
from ._running import is_from_signal, running
from ._scope import Scopes
from ._snapshot import next_page, revive_and_forget
from ._timeouts import (
    Cancelled,
    Ending,
    cancellations,
    raise_lost_cancellation,
    refuse_anyio_3,
    show_doubts,
    unsettled,
    watch_anyio,
)
from ._tracing import Trace
from ._values.overwriting import Loss

if TYPE_CHECKING:
    from ._jobs import Span

__all__ = ["Cancelled", "Feed", "Snapshot", "Tessel", "Tx", "connect", "open", "transactional"]

T = TypeVar("T")
K = TypeVar("K")
D = TypeVar("D")
Soon = Coroutine[Any, Any, T]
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


def _has_retried(branch: _native.Branch, error: Exception | None) -> bool:
    return (error is None or not is_from_signal(error)) and branch.abandon_if_retried()


class Tx(Attempt):
    """One attempt at a transaction. Its operations may be gathered, and then wait together."""

    __slots__ = ("_deferred", "_scopes")

    _DONE = _Done()
    _IS_ASYNC = True

    def __init__(self, native: _native.Tx, twin: Tx | None = None) -> None:
        super().__init__(native, twin)
        self._scopes: Scopes = twin._scopes if twin else Scopes(native)
        self._deferred: Deferred = twin._deferred if twin else Deferred(native, self._scopes)

    if TYPE_CHECKING:

        def modify(self, var: TVar[T], /, change: Callable[[T], T]) -> Soon[T]: ...
        @overload
        def take(self, source: TBag[T] | TBoundedBag[T] | TMVar[T], /) -> Soon[T]: ...
        @overload
        def take(self, counter: TCounter, /, amount: int = 1) -> Soon[None]: ...
        def take(self, *args: Any, **options: Any) -> Any: ...
        @overload
        def get(self, counter: TCounter, /) -> Soon[int]: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K) -> Soon[T | None]: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K, default: D) -> Soon[T | D]: ...
        def get(self, *args: Any, **options: Any) -> Any: ...
        def take_later(self, *sources: TBag[T] | TBoundedBag[T] | TQueue[T]) -> Soon[Later[T]]: ...
        def claim_later(self, *queues: TWorkQueue[T], seconds: Span) -> Soon[Later[Claim[T]]]: ...
        def pop(self, queue: TQueue[T], /) -> Soon[T]: ...
        def peek(self, source: TQueue[T] | TChan[T], /) -> Soon[T]: ...
        def len(self, of: Target[Any] | TMap[Any, Any], /) -> Soon[int]: ...
        def insert(self, map: TMap[K, T], /, key: K, value: T) -> Soon[T | None]: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K) -> Soon[T | None]: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K, default: D) -> Soon[T | D]: ...
        def remove(self, *args: Any, **options: Any) -> Any: ...
        def items(self, map: TMap[K, T], /) -> Soon[list[tuple[K, T]]]: ...

    @overload
    def read(self, cell: TVar[T] | TCopied[T] | TMVar[T] | TChan[T]) -> Soon[T]: ...
    @overload
    def read(self, cell: TCounter) -> Soon[int]: ...
    def read(self, cell: Any) -> Any:
        """The same as `cell.read(tx)`."""
        return self._read(cell)

    @overload
    def read_many(self, cells: Iterable[TVar[T]]) -> Soon[list[T]]: ...
    @overload
    def read_many(self, cells: Iterable[TCounter]) -> Soon[list[int]]: ...
    @overload
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> Soon[list[Any]]: ...
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> Soon[list[Any]]:
        """See `tessel.Tx.read_many`."""
        return self._read_many(cells)

    @overload
    def or_else(
        self, first: Callable[[Tx], Awaitable[T]], *others: Callable[[Tx], Awaitable[T]]
    ) -> Soon[T]: ...
    @overload
    def or_else(self, first: Branch[Any], *others: Branch[Any]) -> Soon[Any]: ...
    def or_else(self, first: Branch[Any], *others: Branch[Any]) -> Soon[Any]:
        """See `tessel.Tx.or_else`."""
        return self._finish(self._scopes.start("`or_else`"), self._or_else, first, *others)

    def catch(
        self,
        body: Branch[T],
        handler: Callable[[Tx, Any], Awaitable[T] | T],
        errors: type[Exception] | tuple[type[Exception], ...] = Exception,
    ) -> Soon[T]:
        """See `tessel.Tx.catch`."""
        return self._finish(self._scopes.start("`catch`"), self._catch, body, handler, errors)

    def _replace(self, cell: Handle, stored: Any, may_be_empty: bool, loss: Loss) -> Any:
        self._admit()
        replaced = self._native.content(cell._reference)
        self._do(cell, "write", stored)
        self._deferred.add(replaced, loss)
        return self._DONE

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

    async def _or_else(self, *branches: Branch[T]) -> T:
        for body in branches[:-1]:
            is_kept, result = await self._in_branch(body, _has_retried)
            if is_kept:
                return result
            del result  # It is an error, whose traceback may lead to this frame.
        return await _settle(branches[-1](self))

    async def _catch(self, body: Branch[T], handler: Callable[..., Any], errors: Any) -> T:
        def has_failed(branch: _native.Branch, error: Exception | None) -> bool:
            return error is not None and isinstance(error, errors) and branch.abandon_failed()

        is_kept, result = await self._in_branch(body, has_failed)
        try:
            return result if is_kept else await _settle(handler(self, result))
        finally:
            del result  # An error's traceback may lead to this frame, and so keep `tx` in a cycle.

    async def _in_branch(
        self, body: Branch[T], abandons: Callable[[_native.Branch, Exception | None], bool]
    ) -> tuple[bool, Any]:
        """Gives true and the branch's result, or false and its error if it has been abandoned."""
        error = None
        try:
            async with self._scopes.branch() as scope:
                if self._deferred.writes:
                    await self._deferred.finish()
                branch, kept, lent = self._native.branch(), len(self._actions), len(self._lent)
                try:
                    result = await _settle(body(self._lend()))
                except Exception as failure:
                    error = failure
            if not abandons(branch, error):
                if error is not None:
                    raise error
                return True, result
            del self._actions[kept:]
            for twin in filter(None, (weak() for weak in self._lent[lent:])):
                twin._is_lent = False  # Its coroutines may now be dropped unawaited.
            scope.abandon(error)
            return False, error
        finally:
            del error  # Its traceback leads to this frame, which would keep `tx` in a cycle.

    def _admit(self) -> None:
        self._admit_thread()
        self._scopes.admit()

    def _is_wanted(self) -> bool:
        return self._scopes.is_kept()

    def _abandoned_coroutines(self) -> list[Any]:
        return list(self._scopes.abandoned_coroutines())

    def _drop(self, coroutine: Any) -> None:
        if coroutine.cr_code is not Tx._finish.__code__:  # Those were counted when they were made.
            self._scopes.start(f"`{coroutine.__qualname__}`")

    def _ask_and_check(self, map: Handle, verb: str, args: tuple[Any, ...], then: Then) -> Any:
        async def both(task: _native.Task) -> Any:
            result, check = await self._complete(task, then)
            if check:
                await self._complete(self._task(map, "check_listed", check), None)
            return result

        task = self._task(map, verb, args)
        return self._finish(self._scopes.start(f"`{verb}`"), both, task)

    async def _complete(self, task: _native.Task, then: Then) -> Any:
        scope = await self._scopes.enter()
        try:
            if self._deferred.writes:
                await self._deferred.finish()
            result = await complete(task)
            return then(result) if then else result
        finally:
            self._scopes.leave(scope)


class Snapshot(Tx):
    """See `tessel.Snapshot`."""

    __slots__ = ()

    @overload
    def scan(self, collection: TMap[K, T]) -> AsyncIterator[tuple[K, T]]: ...
    @overload
    def scan(
        self, collection: TArray[TVar[T]] | TSpreadArray[TVar[T]]
    ) -> AsyncIterator[tuple[int, T]]: ...
    @overload
    def scan(
        self, collection: TArray[TCounter] | TSpreadArray[TCounter]
    ) -> AsyncIterator[tuple[int, int]]: ...
    @overload
    def scan(self, collection: TBag[T] | TBoundedBag[T] | TQueue[T]) -> AsyncIterator[T]: ...
    async def scan(self, collection: Handle) -> AsyncIterator[Any]:
        """See `tessel.Snapshot.scan`. Use it with `async for`."""
        position = None
        while page := await next_page(self, collection, position):
            items, position = page
            for item in items:
                yield item

    async def position(self) -> str:
        """See `tessel.Snapshot.position`."""
        return str(await self._wait(self._native.position(), "position", None))

    _revive_at = revive_and_forget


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
        call, faster, drawn = self._call(body, timeout), as_claim_later(body), Drawn(body)
        unsettled.add(id(call))
        try:
            with Trace(body, call) as trace:
                try:
                    attempt = await complete(call.advance(None))
                    while attempt is not None:
                        tx = Tx(attempt)
                        tx._drawn = drawn.for_next_attempt()
                        trace.start_attempt(tx)
                        result, error = await _run(faster or body, tx, args, kwargs)
                        trace.end_attempt(error)
                        attempt = await complete(call.advance(error is None))
                except BaseException as stop:
                    if isinstance(stop, asyncio.CancelledError) and (task := call.withdraw()):
                        await _withdraw(task, tx)
                    give_up(call, stop)  # The trace must see the doubt.
                    raise
                if error is not None:
                    try:
                        raise error
                    finally:
                        del error  # Its traceback holds this frame, and so the handles in it.
            if tx._laters:
                deliver(call, tx)
            if tx._actions:
                await _run_actions(tx, Ending(lambda: doubt_of(call)))
            return result.get() if faster else result
        except BaseException as stop:
            give_up(call, stop)
            raise
        finally:
            _note_ending(call)

    @asynccontextmanager
    async def snapshot(
        self, *, lifetime: float | None = None, timeout: float | None = None
    ) -> AsyncIterator[Snapshot]:
        """See `tessel.Tessel.snapshot`. Use it with `async with`."""
        timeout = self._connect_within(timeout)
        call = self._outside_body().snapshot(timeout, lifetime)
        try:
            snapshot = Snapshot(await complete(call.advance(None)))
            try:
                yield snapshot
            except Retry:  # Any other error stands, since it may be the doubt of a call.
                await complete(call.advance(False))  # This turns it into an error.
                raise
            await complete(call.advance(True))
        finally:
            call.give_up()
        await _run_actions(snapshot)

    async def load(
        self,
        map: TMap[K, T],
        entries: Mapping[K, T] | Iterable[tuple[K, T]],
        *,
        progress: Progress = None,
        timeout: float | None = None,
    ) -> int:
        """See `tessel.Tessel.load`. `progress` may be async too."""
        with Load(self, map, entries, progress, timeout) as load:
            while chunk := load.gather():
                reply = (chunk.task and await self._wait(chunk.task)) or await chunk.insert()
                await _settle(load.note_stored(chunk, reply))
            return load.finish()

    async def feed(
        self,
        name: str | None = None,
        of: Handle | Iterable[Handle] = (),
        *,
        keep_bytes: int | None = None,
        timeout: float | None = None,
    ) -> Feed:
        """See `tessel.Tessel.feed`."""
        of = listed(of)
        return Feed(self, await open_feed(self, name, of, keep_bytes, timeout), of)

    async def drop_feed(self, name: str, *, timeout: float | None = None) -> None:
        """See `tessel.Tessel.drop_feed`."""
        await commit(self, "feed.drop", timeout, name)

    async def resolve(self, id: str, *, timeout: float | None = None) -> bool:
        """See `tessel.Tessel.resolve`."""
        with resolving(id):
            timeout = self._connect_within(timeout)
            return await complete(self._connection().resolve(id, timeout))

    async def resolve_with_results(
        self, id: str, *, timeout: float | None = None
    ) -> list[Later[Any]] | None:
        """See `tessel.Tessel.resolve_with_results`."""
        with resolving(id):
            timeout = self._connect_within(timeout)
            results = await complete(self._connection().resolve_with_results(id, timeout))
        return untyped(results)

    async def close(self) -> None:
        """See `tessel.Tessel.close`."""
        await _off_loop(self._close)

    async def __aenter__(self) -> Tessel:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _insert_all(self, map: TMap[K, T], entries: list[Any], timeout: float | None) -> None:
        try:
            await self.atomically(named("tessel.load", map._load_many), entries, timeout=timeout)
        except TooLarge:
            if not (half := len(entries) // 2):
                raise
            await self._insert_all(map, entries[:half], timeout)
            await self._insert_all(map, entries[half:], timeout)

    def _adopt(self, connection: _native.Connection) -> _native.Connection:
        connection.serve_in_background()
        return connection

    async def _wait(self, task: _native.Task) -> Any:
        unsettled.add(id(task))
        try:
            return await complete(task)
        except asyncio.CancelledError as stop:
            # A load or an alteration has left commits on their way, which a timeout must not hide.
            if ids := getattr(stop, "in_doubt", None):
                doubt = Cancelled(" ".join(ids))
                vars(doubt)["in_doubt"] = ids
                raise doubt from stop
            raise
        finally:
            _note_ending(task)

    async def _commit(self, commit: _native.Commit, then: Then = None) -> Any:
        refuse_anyio_3()
        unsettled.add(id(commit))
        try:
            reply = await complete(commit.task())
            return await _settle(then(reply)) if then else reply
        except BaseException as stop:
            give_up(commit, stop)
            raise
        finally:
            _note_ending(commit)


def _note_ending(call: _native.Call | _native.Commit | _native.Task) -> None:
    if isinstance(sys.exc_info()[1], InDoubt):
        unsettled.add(InDoubt)
        watch_anyio()
    unsettled.remove(id(call))


async def _withdraw(task: _native.Task, tx: Tx) -> None:
    """Waits a moment for a claim to leave its host. If this is cut short, `give_up` blocks."""
    withdrawn: asyncio.Future[None] = asyncio.Future()
    _ending = Ending(tx._native.withdrawing, withdrawn)
    try:
        await complete(task)
    except (asyncio.CancelledError, Closed):
        return
    finally:
        withdrawn.set_result(None)


async def _run_actions(tx: Tx, ending: Ending | None = None) -> None:
    """An interruption or a cancellation ends one action, and is raised once the others have run.

    Whoever stops waiting before then finds `ending` in this frame.
    """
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
) -> tuple[Any, BaseException | None]:
    token, cancelled = None, cancellations()
    try:
        token = running.set(tx)  # A signal's handler may raise as soon as this is done.
        result = await _settle(body(tx._lend(), *args, **kwargs))
        tx._ended = True
        if tx._deferred.writes:
            await tx._deferred.finish()
        tx._scopes.require_finished()
        if tx._drawn:
            tx._drawn.forget_unreachable()
        if tx._is_held():
            for seconds in pauses(tx):
                await asyncio.sleep(seconds)
            tx._scopes.require_finished()
        if cancellations() > cancelled:
            await raise_lost_cancellation()
        return result, None
    except (Exception, SystemExit) as error:
        if is_from_signal(error):
            raise
        if cancellations() > cancelled:
            await raise_lost_cancellation()
        return None, error
    finally:
        tx._ended = True
        if token:
            running.reset(token)


show_doubts()


def __getattr__(name: str) -> Any:
    """The errors and the kinds of variable are the same in both forms."""
    if name not in tessel.__all__:
        raise AttributeError(f"module 'tessel.aio' has no attribute {name!r}")
    return getattr(tessel, name)

"""The blocking form. A thread that waits does the connection's I/O itself, without the GIL."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping
from contextlib import contextmanager

from . import _arrival, _dropped, _greenlets, _native
from ._attempt import Attempt, Then
from ._client import Addresses, Client, Folder, give_up, named, resolving, routes
from ._errors import Misuse, Retry, TooLarge
from ._feed import Feed, commit, listed, open_feed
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
from ._load import Load, Progress, in_background
from ._retries import Retries
from ._running import is_from_signal, running
from ._snapshot import admit_any_thread, next_page, revive_and_forget
from ._tracing import Trace
from ._typing import TYPE_CHECKING, Any, NoReturn, TypeVar, overload
from ._values.overwriting import Loss

if TYPE_CHECKING:
    from ._jobs import Span

T = TypeVar("T")
K = TypeVar("K")
D = TypeVar("D")


def use_identity(folder: Folder) -> None:
    """Has this process use TLS, with a folder from `tessel certs`, in place of $TESSEL_TLS.

    Call it before the first connection. It raises `OSError` if the folder cannot be used.
    """
    _native.Connection.use_identity(folder)
    _arrival.identity = os.path.abspath(folder)


def connect(address: Addresses | None = None) -> Tessel:
    """Connects as a worker, to one address or to any of several, preferring this machine's.

    With none it uses $TESSEL_ADDRESS. A node on this machine is reached through its Unix socket.
    """
    addresses = routes(address)
    return Tessel(addresses, _native.Connection.connect(addresses))


def open(
    folder: Folder,
    *,
    listen: str | None = None,
    advertise: str | None = None,
    join: Addresses = (),
    permanent: bool | None = None,
    machine: str | None = None,
    insecure: bool = False,
) -> Tessel:
    """Makes this program a node, which keeps its variables in `folder`.

    A new folder becomes a cluster of one, or else `join`s that of the given nodes. Other processes
    can connect if it is told a `host:port` to `listen` on; they dial `advertise` if that differs. A
    `permanent` node may hold replicas of other hosts. A cluster that a program founds has one
    replica of each host, and takes nodes only from the same `machine`. It
    listens beyond loopback only with TLS (see `use_identity`), or if it is `insecure`.
    """
    node = _native.Connection.open(
        folder, listen, advertise, routes(join), permanent, machine, insecure
    )
    return Tessel([node.address] if node.address else [], node)


def _block(task: _native.Task) -> Any:
    if _greenlets.is_patched():
        return _greenlets.complete(task)
    # Only the main thread receives signals, so other threads need not wake to check for them.
    return task.wait(threading.get_ident() == threading.main_thread().ident)


class Tx(Attempt):
    """One attempt at a transaction, lent to its body by `Tessel.atomically`."""

    __slots__ = ()

    if TYPE_CHECKING:

        def modify(self, var: TVar[T], /, change: Callable[[T], T]) -> T: ...
        @overload
        def take(self, source: TBag[T] | TBoundedBag[T] | TMVar[T], /) -> T: ...
        @overload
        def take(self, counter: TCounter, /, amount: int = 1) -> None: ...
        def take(self, *args: Any, **options: Any) -> Any: ...
        @overload
        def get(self, counter: TCounter, /) -> int: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K) -> T | None: ...
        @overload
        def get(self, map: TMap[K, T], /, key: K, default: D) -> T | D: ...
        def get(self, *args: Any, **options: Any) -> Any: ...
        def take_later(self, *sources: TBag[T] | TBoundedBag[T] | TQueue[T]) -> Later[T]: ...
        def claim_later(self, *queues: TWorkQueue[T], seconds: Span) -> Later[Claim[T]]: ...
        def pop(self, queue: TQueue[T], /) -> T: ...
        def peek(self, source: TQueue[T] | TChan[T], /) -> T: ...
        def len(self, of: Target[Any] | TMap[Any, Any], /) -> int: ...
        def insert(self, map: TMap[K, T], /, key: K, value: T) -> T | None: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K) -> T | None: ...
        @overload
        def remove(self, map: TMap[K, T], /, key: K, default: D) -> T | D: ...
        def remove(self, *args: Any, **options: Any) -> Any: ...
        def items(self, map: TMap[K, T], /) -> list[tuple[K, T]]: ...

    @overload
    def read(self, cell: TVar[T] | TCopied[T] | TMVar[T] | TChan[T]) -> T: ...
    @overload
    def read(self, cell: TCounter) -> int: ...
    def read(self, cell: Any) -> Any:
        """The same as `cell.read(tx)`."""
        return self._read(cell)

    @overload
    def read_many(self, cells: Iterable[TVar[T]]) -> list[T]: ...
    @overload
    def read_many(self, cells: Iterable[TCounter]) -> list[int]: ...
    @overload
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> list[Any]: ...
    def read_many(self, cells: Iterable[TVar[Any] | TCounter]) -> list[Any]:
        """Reads variables and counters in one round, whichever hosts they are on."""
        return self._read_many(cells)

    def or_else(self, first: Callable[[Tx], T], *others: Callable[[Tx], T]) -> T:
        """Runs `first`, and if that retries, undoes its writes and runs the next, and so on.

        What a branch read still counts: if all retry, a change to what any read wakes the
        transaction.
        """
        *branches, last = first, *others
        for body in branches:
            self._admit()
            branch, kept = self._native.branch(), len(self._actions)
            try:
                result = body(self)
            except Exception as error:
                if is_from_signal(error) or not branch.abandon_if_retried():
                    raise
            else:
                if not branch.abandon_if_retried():
                    return result
            del self._actions[kept:]
        return last(self)

    def catch(
        self,
        body: Callable[[Tx], T],
        handler: Callable[[Tx, Any], T],
        errors: type[Exception] | tuple[type[Exception], ...] = Exception,
    ) -> T:
        """Runs `body`, and if that raises one of `errors`, undoes its writes and runs `handler`.

        A plain `try` would keep those writes. Retries and conflicts pass through.
        """
        self._admit()
        branch, kept = self._native.branch(), len(self._actions)
        try:
            return body(self)
        except errors as error:
            if not branch.abandon_failed():
                raise
            del self._actions[kept:]
            return handler(self, error)

    def _replace(self, cell: Handle, stored: Any, may_be_empty: bool, loss: Loss) -> Any:
        if not (may_be_empty and self._ask(cell, "is_empty")):
            if why := loss.if_written_over(self._ask(cell, "read")):
                self._native.refuse(why)
        return self._do(cell, "write", stored)

    def _wait(self, task: _native.Task, verb: str, then: Then) -> Any:
        self._admit()
        result = _block(task)
        return then(result) if then else result

    def _ask_and_check(self, map: Handle, verb: str, args: tuple[Any, ...], then: Then) -> Any:
        result, check = self._ask(map, verb, *args, then=then)
        if check:
            self._ask(map, "check_listed", *check)
        return result


class Snapshot(Tx):
    """One state of the whole cluster, from `Tessel.snapshot`. Any thread may read it."""

    __slots__ = ("_retries",)

    def __init__(self, native: _native.Tx, twin: Snapshot | None = None) -> None:
        super().__init__(native, twin)
        self._retries: Retries = twin._retries if twin else Retries(native)

    def retry(self) -> NoReturn:
        """See `Tx.retry`. Outside `or_else` it fails the snapshot, which never changes."""
        self._retries.noting(super().retry)

    def or_else(self, first: Callable[[Tx], T], *others: Callable[[Tx], T]) -> T:
        """See `Tx.or_else`."""
        *branches, last = first, *others
        for body in branches:
            try:
                with self._retries.branch() as retries:
                    result = body(self)
                if not retries:
                    return result
            except Exception as error:
                if not retries or is_from_signal(error):
                    raise
            self._retries.take(retries)
        return last(self)

    def catch(
        self,
        body: Callable[[Tx], T],
        handler: Callable[[Tx, Any], T],
        errors: type[Exception] | tuple[type[Exception], ...] = Exception,
    ) -> T:
        """See `Tx.catch`."""
        try:
            with self._retries.branch() as retries:
                return body(self)
        except errors as error:
            if retries:
                raise
            self._native.admit()
            return handler(self, error)

    def _wait(self, task: _native.Task, verb: str, then: Then) -> Any:
        return self._retries.noting(super()._wait, task, verb, then)

    @overload
    def scan(self, collection: TMap[K, T]) -> Iterator[tuple[K, T]]: ...
    @overload
    def scan(
        self, collection: TArray[TVar[T]] | TSpreadArray[TVar[T]]
    ) -> Iterator[tuple[int, T]]: ...
    @overload
    def scan(
        self, collection: TArray[TCounter] | TSpreadArray[TCounter]
    ) -> Iterator[tuple[int, int]]: ...
    @overload
    def scan(self, collection: TBag[T] | TBoundedBag[T] | TQueue[T]) -> Iterator[T]: ...
    def scan(self, collection: Handle) -> Iterator[Any]:
        """Yields a map's keys with their values, an array's indexes with their contents, or items.

        The hosts of a spread collection are read side by side, so it comes in no useful order.
        """
        position = None
        while page := next_page(self, collection, position):
            items, position = page
            yield from items

    def position(self) -> str:
        """The snapshot has exactly the transactions that the feed has up to this position."""
        return str(self._wait(self._native.position(), "position", None))

    _admit_thread, _revive_at = admit_any_thread, revive_and_forget


class Tessel(Client):
    """A connection to a cluster, which any number of threads may use at once."""

    #: The connection whose I/O a background thread does, for greenlets.
    _served: _native.Connection | None = None

    @overload
    def atomically(self, body: Callable[[Tx], T], /, *, timeout: float | None = None) -> T: ...
    @overload
    def atomically(
        self, body: Callable[..., T], /, *args: Any, timeout: float | None = None, **kwargs: Any
    ) -> T: ...
    def atomically(
        self, body: Callable[..., T], /, *args: Any, timeout: float | None = None, **kwargs: Any
    ) -> T:
        """Runs `body(tx, *args, **kwargs)` as one transaction, and returns once that is on disk.

        The body may run many times, so it should do nothing but use `tx`. If it raises, nothing is
        applied. After `timeout` seconds this raises `Timeout`, or `InDoubt` if a commit was on its
        way. A body that is running by then gets `Timeout` from its next operation. Without a
        timeout this waits for as long as the outcome is unknown.
        """
        call, faster, drawn = self._call(body, timeout), as_claim_later(body), Drawn(body)
        try:
            with Trace(body, call) as trace:
                try:
                    attempt = _block(call.advance(None))
                    while attempt is not None:
                        tx = Tx(attempt)
                        tx._drawn = drawn.for_next_attempt()
                        trace.start_attempt(tx)
                        result, error = _run(faster or body, tx, args, kwargs)
                        trace.end_attempt(error)
                        attempt = _block(call.advance(error is None))
                except BaseException as stop:
                    give_up(call, stop)  # The trace must see the doubt.
                    raise
                if error is not None:
                    try:
                        raise error
                    finally:
                        del error  # Its traceback holds this frame, and so the handles in it.
            if tx._laters:
                deliver(call, tx)
            _run_actions(tx)
            return result.get() if faster else result
        except BaseException as stop:
            give_up(call, stop)
            raise

    @contextmanager
    def snapshot(
        self, *, lifetime: float | None = None, timeout: float | None = None
    ) -> Iterator[Snapshot]:
        """One state of the whole cluster, which has every commit that returned before this call.

        Any function that only reads can take it for its `tx`. It takes no locks, never reruns and
        has no limit of size. Reads raise `SnapshotLost` after `lifetime` seconds (300 unless
        given, and 3,600 at most), if a node that has part of the snapshot fails, or if it keeps
        too much memory that has since been overwritten. `timeout` covers the whole block.
        """
        timeout = self._connect_within(timeout)
        call = self._outside_body().snapshot(timeout, lifetime)
        try:
            snapshot = Snapshot(_block(call.advance(None)))
            try:
                yield snapshot
            except Retry:  # Any other error stands, since it may be the doubt of a call.
                snapshot._retries.end()
                _block(call.advance(False))  # This turns it into an error.
                raise
            snapshot._retries.end()
            _block(call.advance(True))
        finally:
            call.give_up()
        _run_actions(snapshot)

    def load(
        self,
        map: TMap[K, T],
        entries: Mapping[K, T] | Iterable[tuple[K, T]],
        *,
        progress: Progress = None,
        timeout: float | None = None,
    ) -> int:
        """Inserts a dict or any number of pairs, in many transactions, and returns how many.

        Now and then it calls `progress` with how many of the first entries are on disk. A load is
        not atomic. If it fails, those entries stay, and so may some later ones. It is safe to go on
        from that count, which any exception has as `loaded`. In place of an `Error` it raises
        `PartlyLoaded`. If a key comes twice, its last value wins.
        """
        with Load(self, map, entries, progress, timeout) as load:
            following = load.gather()
            while chunk := following:
                with in_background(self._wait, chunk.task) as stored:
                    following = load.gather()
                    reply = stored()
                load.note_stored(chunk, reply or chunk.insert())
            return load.finish()

    def feed(
        self,
        name: str | None = None,
        of: Handle | Iterable[Handle] = (),
        *,
        keep_bytes: int | None = None,
        timeout: float | None = None,
    ) -> Feed:
        """Opens a consumer, to follow the changes `of` some variables, or else of everything.

        A new consumer starts now, and any other at its saved position. One with no name saves
        nothing. Each host keeps up to `keep_bytes` (256 MiB unless given) of changes for it. It
        gets `FeedLost` if it falls further behind, or is opened again elsewhere.
        """
        of = listed(of)
        return Feed(self, open_feed(self, name, of, keep_bytes, timeout), of)

    def drop_feed(self, name: str, *, timeout: float | None = None) -> None:
        """Ends the consumer with this name, if there is one, so that nothing is kept for it."""
        commit(self, "feed.drop", timeout, name)

    def resolve(self, id: str, *, timeout: float | None = None) -> bool:
        """Whether a commit that was left `InDoubt` was applied. Any process may ask, any number of
        times.

        Raises `Forgotten` if the process that made the commit has been gone for some minutes.
        """
        with resolving(id):
            timeout = self._connect_within(timeout)
            return _block(self._connection().resolve(id, timeout))

    def resolve_with_results(
        self, id: str, *, timeout: float | None = None
    ) -> list[Later[Any]] | None:
        """As `resolve`, but gives None if the commit was not applied, and otherwise its `Later`s.

        They are in the order in which the body made them, and `of` gives each its type.
        """
        with resolving(id):
            timeout = self._connect_within(timeout)
            results = _block(self._connection().resolve_with_results(id, timeout))
        return untyped(results)

    def close(self) -> None:
        """Ends the connection, and this program's node if it has one. Waits raise `Closed`."""
        self._close()

    def __enter__(self) -> Tessel:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _insert_all(self, map: TMap[K, T], entries: list[Any], timeout: float | None) -> None:
        try:
            self.atomically(named("tessel.load", map._load_many), entries, timeout=timeout)
        except TooLarge:
            if not (half := len(entries) // 2):
                raise
            self._insert_all(map, entries[:half], timeout)
            self._insert_all(map, entries[half:], timeout)

    def _connection(self) -> _native.Connection:
        connection = super()._connection()
        if _greenlets.is_patched() and self._served is not connection:
            self._served = connection
            connection.serve_in_background()
        return connection

    def _wait(self, task: _native.Task) -> Any:
        return _block(task)


def _run_actions(tx: Tx) -> None:
    """An interruption ends one action, and is raised once the others have run."""
    interruption = None
    for action in tx._actions:
        try:
            action()
        except Exception:
            tx._report_failed_action()
        except BaseException as stop:
            interruption = interruption or stop
    if interruption:
        raise interruption


def _run(
    body: Callable[..., Any], tx: Tx, args: Any, kwargs: Any
) -> tuple[Any, BaseException | None]:
    token = None
    try:
        token = running.set(tx)  # A signal's handler may raise as soon as this is done.
        result = body(tx._lend(), *args, **kwargs)
        if isinstance(result, Coroutine):
            result.close()
            raise Misuse("an async body needs a connection from `tessel.aio`")
        tx._ended = True
        if tx._drawn:
            tx._drawn.forget_unreachable()
        if tx._is_held():
            for seconds in pauses(tx):
                time.sleep(seconds)
        return result, None
    except (Exception, SystemExit) as error:
        if is_from_signal(error):
            raise
        return None, error
    finally:
        tx._ended = True
        if token:
            running.reset(token)


_dropped.watch()

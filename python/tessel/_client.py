"""The part of a connection that the blocking and asyncio forms share.

A forked child, or a process that is sent one by `multiprocessing`, makes a connection of its own in
its place. So no two processes ever share a session. Until a forked child's connections are
enrolled, its parent's keep its handles' variables, even if the parent exits.
"""

from __future__ import annotations

import atexit
import functools
import os
import sys
import threading
import time
import weakref
from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager

from . import _arrival, _greenlets, _native
from ._attempt import Attempt, Then
from ._errors import Closed, Error, InDoubt, Misuse, Stopped, Timeout, Unreachable
from ._handle import Handle, reference_of
from ._kinds import Delay
from ._running import in_body, running
from ._typing import Any, Concatenate, ParamSpec, TypeVar
from ._values.keys import decimal_fields, defaulted_fields, stored_fields
from ._variables import Variables

P = ParamSpec("P")
R = TypeVar("R")

#: The handles in the results of each commit that succeeded just as its caller stopped waiting.
_kept_for_doubts: dict[str, list[Any]] = {}

Addresses = str | Iterable[str]
Folder = str | os.PathLike[str]

#: After this long a child connects and enrols, to hold its handles itself. Those that fork only to
#: exec, or to fork again, are gone before. A forked child's handles are safe however long it takes.
_CHILD_CONNECTS_SECONDS = 1.0

_clients: weakref.WeakSet[Client] = _arrival.clients
_arrived: dict[object, Client] = {}
#: The process that has arranged to close its connections as it exits, if it needs to.
_hooked_child = 0


class Client(Variables):
    """A connection to a cluster. If its node goes away it reconnects, to another if need be."""

    def __init__(self, routes: list[str], connection: _native.Connection | None = None) -> None:
        self._routes = routes
        self._open: list[_native.Connection] = []
        self._cluster: int | None = None
        self._closed = False
        self._connecting: tuple[threading.Thread, list[Exception]] | None = None
        if connection:
            self._add(connection)
        _clients.add(self)
        _close_when_child_exits(self)

    @property
    def home(self) -> int:
        """The host on which it makes variables unless told otherwise."""
        return self._connection().home

    @property
    def address(self) -> str | None:
        """Its node's address, unless that does not listen or the connection is down."""
        return self._connection().address

    def hosts(self) -> Any:
        """A list of the hosts that variables can be made on."""
        return self._wait(self._connection().hosts())

    def new_host(self) -> Any:
        """Makes a new, empty host, for variables that are used together. It is never deleted."""
        return self._wait(self._connection().new_host())

    def alter(
        self,
        map: Handle,
        *,
        add_indexes: Mapping[str, Sequence[str]] | None = None,
        drop_indexes: Sequence[str] = (),
        rebuild_indexes: Sequence[str] = (),
        numbers: Sequence[str] = (),
        counters: Sequence[str] = (),
        spread: bool = False,
        hosts: Iterable[int] | None = None,
        partition_by: int | None = None,
        bytes: bool = False,
        resume: bool = False,
        cancel: bool = False,
        timeout: float | None = None,
    ) -> Any:
        """Changes an ordered map while it is in use, and returns whether there was anything to do.

        `add_indexes`, `numbers`, `counters` and `partition_by` are as in `spread_ordered_map`.
        `spread` gives the map a part on every host, and `hosts` one on each of those. `bytes` says
        that no indexed value of 16 bytes is an integer of Rust's.

        If a record does not fit, `Misuse` names it, and the map stays as it was. After
        `PartlyAltered` the alteration may be under way. Then make the same call again, or give only
        `resume` or `cancel`.
        """
        options = {
            "add_indexes": dict(add_indexes or {}),
            "drop_indexes": drop_indexes,
            "rebuild_indexes": rebuild_indexes,
            "numbers": numbers,
            "counters": counters,
            "spread": spread,
            "hosts": None if hosts is None else list(hosts),
            "partition_by": partition_by,
            "bytes": bytes,
            "resume": resume,
            "cancel": cancel,
        }
        reference, records = reference_of(map), map._type(1)
        more = [options, decimal_fields(records), stored_fields(records), defaulted_fields(records)]
        timeout = self._connect_within(timeout)
        return self._wait(self._outside_body().alter(reference, more, timeout))

    def delay(self, seconds: float) -> Delay:
        """The same as `Delay(seconds)`."""
        return Delay(seconds)

    def export(self, handle: Handle, seconds: float = 3600.0) -> Any:
        """A reference as text, which keeps its variable for `seconds` whoever else holds it."""
        return self._wait(self._connection().export(reference_of(handle), seconds))

    def import_(self, text: str) -> Any:
        """The handle that was exported as `text`. Raises `NotFound` once that has expired."""
        return self._wait(self._connection().import_(text))

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, (type(self), self._routes, self._cluster)

    def _connection(self) -> _native.Connection:
        if self._closed:
            raise Closed("the connection has been closed")
        if not self._open:
            if not self._routes:
                raise Misuse("another process opened this node; have it pass `listen=` to `open`")
            # Several threads may get here at once. All use the first connection, and the others
            # stay idle.
            self._add(_greenlets.connect(self._routes))
            _close_when_child_exits(self)
        return self._open[0]

    def _connect_within(self, timeout: float | None) -> float | None:
        """A child connects at its first call, which counts against `timeout`. Returns the rest."""
        if self._open or not isinstance(timeout, int | float):
            return timeout
        if not 0 <= timeout <= threading.TIMEOUT_MAX:
            return timeout
        deadline, failures = time.monotonic() + timeout, list[Exception]()

        def connect() -> None:
            try:
                self._connection()
            except Exception as error:
                failures.append(error)

        if not (self._connecting and self._connecting[0].is_alive()):
            thread = threading.Thread(target=connect, daemon=True)
            try:
                thread.start()
            except RuntimeError:  # No thread can start once the interpreter is exiting.
                return timeout
            self._connecting = thread, failures
        thread, errors = self._connecting
        thread.join(timeout)
        if not self._open:
            raise errors[0] if errors else Timeout("the time ran out before a node answered")
        return max(0.0, deadline - time.monotonic())

    def _add(self, connection: _native.Connection) -> None:
        self._cluster = connection.cluster
        if self._routes:
            _arrival.addresses[self._cluster] = self._routes
        self._open.append(self._adopt(connection))

    def _close(self) -> None:
        self._closed = True
        while self._open:
            self._open.pop().close()

    def _call(self, body: Callable[..., Any], timeout: float | None) -> _native.Call:
        if not self._open:
            timeout = self._connect_within(timeout)
        return self._outside_body().call(timeout, _code_of(body), _name_of(body))

    def _commit(self, commit: _native.Commit, then: Callable[[Any], Any] | None = None) -> Any:
        """Runs a request, and gives what `then` makes of its reply. An interruption is a doubt."""
        try:
            reply = self._wait(commit.task())
            return then(reply) if then else reply
        except BaseException as stop:
            give_up(commit, stop)
            raise

    def _outside_body(self) -> _native.Connection:
        if in_body():
            raise Misuse("a connection was used inside a transaction; use its `tx` instead")
        return self._connection()

    def _create(self, kind: str, host: int | None, args: list[Any], *types: Any) -> Any:
        return self.atomically(named(f"tessel.{kind}", Attempt._create), kind, host, args, *types)

    def _name(self, verb: str, name: str, handle: Handle | None = None, then: Then = None) -> Any:
        return self.atomically(named(f"tessel.{verb}", Attempt._name), verb, name, handle, then)

    def _ask(self, handle: Handle, verb: str, *args: Any, then: Then = None) -> Any:
        """This is reached when a program passes a connection to an operation in place of a `tx`."""
        raise Misuse(f"`{verb}` needs a transaction's `tx`; run it with `atomically`")

    _do = _make = _ask

    def _prepare(self, *_: Any) -> Any:
        raise Misuse("a write needs a transaction's `tx`; run it with `atomically`")

    _checked = _prepare

    def _adopt(self, connection: _native.Connection) -> _native.Connection:
        """Readies a new connection for use."""
        return connection

    @abstractmethod
    def _wait(self, task: _native.Task) -> Any: ...

    @abstractmethod
    def atomically(
        self, body: Callable[..., Any], /, *args: Any, timeout: float | None = None, **kwargs: Any
    ) -> Any:
        """Runs `body` as one transaction."""


def transactional(body: Callable[Concatenate[Any, P], R]) -> Callable[Concatenate[Any, P], R]:
    """Lets a function whose first argument is `tx` be called with a connection instead.

    With a connection it is a transaction of its own, and takes `timeout=`. With a `tx` it is part
    of that transaction. So such functions can call each other. It suits `async def` too.
    """

    @functools.wraps(body)
    def run(where: Any, /, *args: Any, **kwargs: Any) -> Any:
        if isinstance(where, Client):
            return where.atomically(body, *args, **kwargs)
        if isinstance(where, Attempt):
            return body(where, *args, **kwargs)
        raise Misuse(f"the first argument of {body.__name__} must be a connection or a `tx`")

    return run


def _code_of(body: Any) -> int:
    """Identifies a body's code. Under overload, the calls of different bodies take turns."""
    if isinstance(body, functools.partial):
        return _code_of(body.func)
    body = getattr(body, "__wrapped__", body)  # Every `@transactional` wrapper has the same code.
    return id(getattr(body, "__code__", type(body)))


def named(name: str, body: Callable[P, R]) -> Callable[P, R]:
    """The same body, but `tessel top` and metrics show its calls under `name`.

    By default a call has its function's name. A name is for a kind of call, so put no id in it.
    """
    if not isinstance(name, str):
        raise TypeError(f"a call's name must be text, and not {type(name).__name__}")
    renamed = functools.partial(body)
    vars(renamed)["__qualname__"] = name.encode(errors="replace").decode()
    return renamed


def _name_of(body: Any) -> str:
    name = getattr(body, "__qualname__", None)
    if not isinstance(name, str):
        is_partial = isinstance(body, functools.partial)
        return _name_of(body.func) if is_partial else type(body).__name__
    return name.replace("<locals>.", "")


def routes(addresses: Addresses | None) -> list[str]:
    if addresses is None:
        addresses = os.environ.get("TESSEL_ADDRESS", "")
    return [addresses] if isinstance(addresses, str) else list(addresses)


def doubt_of(call: _native.Call) -> str | None:
    """Ends a call, and returns an id to resolve if its commit may have been applied."""
    id, committed = call.give_up()
    if id and committed and (handles := [it for result in call.results() for it in result[3]]):
        _kept_for_doubts[id] = handles
    return id


@contextmanager
def resolving(id: str) -> Iterator[None]:
    """These errors would say that the commit was not applied, though it is still in doubt."""
    try:
        yield
    except (Closed, Timeout, Unreachable) as error:
        raise InDoubt(id) from error


def give_up(call: _native.Call | _native.Commit, stop: BaseException) -> None:
    """Ends a call that `stop` has cut short. If its commit may have been applied, raises an
    `InDoubt` that still stops the program if `stop` would have."""
    id = call.give_up() if isinstance(call, _native.Commit) else doubt_of(call)
    # A coroutine that is being closed may raise nothing else, and has no caller to tell.
    if id is None or isinstance(stop, GeneratorExit) or getattr(stop, "id", None) == id:
        return
    # Each subclass of `InDoubt` that has a second base is also that kind of interruption.
    kinds = (kind for kind in InDoubt.__subclasses__() if isinstance(stop, kind.__bases__[1:]))
    doubt = next(kinds, InDoubt if isinstance(stop, Exception) else Stopped)(id)
    if isinstance(doubt, SystemExit) and isinstance(stop, SystemExit):
        doubt.code = stop.code
    raise doubt from stop


def _arrive(kind: type[Client], routes: list[str], cluster: int | None = None) -> Client:
    """Unpickles a connection. Unpickling the same one again gives the same object."""
    key = (kind, tuple(routes))
    if key not in _arrived or _arrived[key]._closed:
        _arrived[key] = kind(routes)
        _arrived[key]._cluster = cluster
        _connect_soon()
    return _arrived[key]


def _disown() -> None:
    _native.forked()
    running.set(None)
    for client in _clients:
        client._open = []
    _connect_soon()


def _connect_soon() -> None:
    if any(not client._closed for client in _clients):
        timer = threading.Timer(_CHILD_CONNECTS_SECONDS, _connect_all)
        timer.daemon = True
        timer.start()


def _connect_all() -> None:
    must_retry = False
    for client in list(_clients):
        # In a cluster where a child has no connection, its ancestors go on keeping its handles.
        try:
            connection = client._connection()
            connection.enrol().wait(False)
            connection.release_ancestors()
        except Error:
            must_retry |= not client._closed and bool(client._routes)
    if must_retry:
        _connect_soon()


def _close_all() -> None:
    """Ends every session, even one that has handles. Only the process's last act may do that."""
    _native.prepare_to_exit()
    for client in list(_clients):
        client._close()


class _AfterExitHooks:
    """Closes the connections after every exit hook, in whatever order those were registered.

    Another hook may use a handle, or wait for a child that relies on one, as `multiprocessing`'s
    does. The interpreter drops the hooks only when all have run, so this acts when it is dropped.
    """

    is_exiting = False

    def __call__(self) -> None:
        self.is_exiting = True

    def __del__(self) -> None:
        if self.is_exiting:
            _close_all()


def _close_when_child_exits(client: Client) -> None:
    """A forked child of `multiprocessing` leaves by `os._exit`, which runs no exit hook."""
    global _hooked_child
    util = sys.modules.get("multiprocessing.util")
    if not util or _hooked_child == os.getpid():
        return
    if not util.process.parent_process():
        # A fork server's child imports the main module before it has learnt that it is a child.
        util.register_after_fork(client, _close_when_child_exits)
        return
    _hooked_child = os.getpid()
    if util.is_exiting():
        _close_before_exit()
    else:
        util.Finalize(None, _close_before_exit, exitpriority=0)


def _close_before_exit() -> None:
    """The child's target has returned, but its other threads may use handles until it exits."""
    leave = os._exit

    def close_and_leave(status: int) -> Any:
        try:
            _close_all()
        finally:
            leave(status)

    os._exit = close_and_leave


atexit.register(_AfterExitHooks())
os.register_at_fork(
    before=_native.before_fork, after_in_parent=_native.after_fork, after_in_child=_disown
)
os.register_at_fork(
    before=_arrival.no_fork.acquire,
    after_in_parent=_arrival.no_fork.release,
    after_in_child=_arrival.no_fork.release,
)

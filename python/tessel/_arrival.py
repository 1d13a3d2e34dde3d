"""Making a handle keep its variable by the time that it has been unpickled.

The sender may drop its own handle as soon as the receiver has answered, and the receiver may then
be paused or cut off. So unpickling waits until the variable's host has heard of the new handle. It
needs only the connection's I/O, which no body, event loop or other thread can hold up. If no
connection can be made, the handle is refused.

A round trip for each of many handles would be slow, so they share a wait if their pickle's end can
be seen. The only sign is that the unpickler is dropped, as `pickle.loads` does with its own.

While a pickle of `multiprocessing` is on its way, `_transit` keeps its variables.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import sys
import threading
import time
import weakref
from types import CodeType, FrameType

from ._errors import Closed, Error, Misuse, Unreachable
from ._native import Reference
from ._typing import Any

#: After this long without the host's answer, an event loop gets an error. Any other caller gets a
#: warning and waits on.
PATIENCE_SECONDS = 5.0

#: The process's connections.
clients: weakref.WeakSet[Any] = weakref.WeakSet()
#: The addresses of each cluster. A pickled handle has them, for a receiver that has no connection.
addresses: dict[int, list[str]] = {}
#: The folder that the program gave to `use_identity`, if any.
identity: str | None = None
#: The connections that were made for such handles.
_own: list[Any] = []
#: A queue's own thread does the sending, and the program may fork meanwhile. A child would wait for
#: ever for a module that was half imported, and `subprocess` for a pipe that the child had too.
no_fork = _thread.RLock()


class Departure:
    """Every pickled handle refers to the one instance, so each unpickler makes one `Arrival`."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Arrival, ()


DEPARTURE = Departure()


def departure_for(reference: Reference, routes: list[str], caller: FrameType | None) -> object:
    """What goes into a pickle with this handle, and is unpickled as an `Arrival`."""
    if routes and caller and caller.f_globals.get("__name__") == "multiprocessing.reduction":
        return _transit().parcel_for(reference, routes, caller)
    return DEPARTURE


@functools.cache
def _transit() -> Any:
    with no_fork:
        from . import _transit
    return _transit


class Batch:
    """The handles of one unpickler."""

    def __init__(self) -> None:
        self._hosts: set[tuple[int, int]] = set()
        self.has_failed = False
        self.later: list[tuple[Reference, list[str]]] = []

    def add(self, reference: Reference, routes: list[str], caller: FrameType | None) -> None:
        # A host's first handle waits at once, while an error can still be raised.
        host = (reference.cluster, reference.host)
        if host in self._hosts and caller and _drops_unpickler(caller.f_code, caller.f_lasti):
            self.later.append((reference, routes))
            return
        try:
            _enrol(reference, routes, may_fail=not _is_pool(caller))
        except BaseException:
            self.later.clear()  # The program will not get them.
            self.has_failed = True
            raise
        self._hosts.add(host)


class Arrival:
    """Ends a batch when its unpickler is dropped.

    Nothing else may refer to it, not even the frame of a function that waits, because a traceback
    or a profiler can keep a frame.
    """

    def __init__(self, receipt: tuple[str, str] | None = None) -> None:
        self.batch, self._receipt = Batch(), receipt

    def __del__(self) -> object:
        try:
            for reference, routes in self.batch.later:
                _enrol(reference, routes, may_fail=False)
            if self._receipt and not self.batch.has_failed:
                _transit().acknowledge(*self._receipt)
        except BaseException as stop:
            return raising_when_dropped(stop)
        return None


def routes_for(reference: Reference, caller: FrameType | None) -> list[str]:
    """The addresses that go into a pickle with this handle."""
    routes = addresses.get(reference.cluster, [])
    if not routes and _is_pool(caller):
        raise Misuse("no other process can reach this handle's node; pass `listen=` to `open`")
    return routes


def _is_pool(caller: FrameType | None) -> bool:
    """Whether a `multiprocessing` pool is calling. A pickle that fails to load hangs it."""
    # Code that `exec` runs can have anything for a `__name__`, or none.
    while caller and str(module := caller.f_globals.get("__name__")).startswith("multiprocessing."):
        if module == "multiprocessing.pool":
            return True
        caller = caller.f_back
    return False


@functools.lru_cache(256)
def _drops_unpickler(code: CodeType, offset: int) -> bool:
    """Whether the call at `offset` is of a `loads` or `pickle.load`. An `Unpickler` may be kept."""
    if sys.version_info < (3, 11):
        return False
    import dis

    def start(it: Any) -> tuple[int, int]:
        return it.positions.lineno, it.positions.col_offset

    # The expression that names the function starts where the call does.
    *before, call = (it for it in dis.get_instructions(code) if it.offset <= offset)
    names = [it.argval for it in before if it.opcode in dis.hasname and start(it) == start(call)]
    return names[-1:] == ["loads"] or names[-2:] == ["pickle", "load"]


def raising_when_dropped(stop: BaseException) -> object:
    """Python discards what a `__del__` raises, and that may be a signal's, such as Ctrl-C.

    So a spare signal raises it again. The result's finalizer simulates that signal, and runs no
    Python code, so the first to see it is the code that the `__del__` interrupted.
    """
    if threading.current_thread() is not threading.main_thread():
        raise stop
    import signal

    def again(number: int, frame: object) -> None:
        signal.signal(number, before)
        raise stop

    before = signal.signal(signal.SIGRTMAX, again)
    send = staticmethod(functools.partial(_thread.interrupt_main, signal.SIGRTMAX))
    return type("Raising", (), {"__del__": send})()


def _is_in_event_loop() -> bool:
    asyncio = sys.modules.get("asyncio.events")
    return bool(asyncio and asyncio._get_running_loop())


def _enrol(reference: Reference, routes: list[str], may_fail: bool) -> None:
    """Waits until the variable's host has heard of the handle. `routes` are the sender's."""
    has_warned = False
    while True:
        client, is_connected = _client_of(reference.cluster), False
        try:
            connection = (client or _connect(reference.cluster, routes))._connection()
            is_connected = True
            connection.enrol_hold(reference, PATIENCE_SECONDS).wait(True)
            break
        except Error as error:
            if client and (client._closed or client._cluster != reference.cluster):
                continue  # Another thread has closed it, or it has led to another cluster.
            why = f"{reference.id} cannot be unpickled until its host has heard of it: {error}"
            if isinstance(error, Closed | Misuse):
                raise  # Waiting cannot help.
            if may_fail and (not is_connected or _is_in_event_loop()):
                raise Unreachable(why) from error
            if getattr(threading.current_thread(), "_state", None) == "TERMINATE":
                raise EOFError from error  # A pool is waiting for this thread to end.
            if not has_warned:
                has_warned = True
                warn(why)
            time.sleep(0.1)
    if routes:
        addresses.setdefault(reference.cluster, routes)


def _client_of(cluster: int) -> Any:
    """One of the process's connections to `cluster`. A forked child's may have yet to be made."""
    while True:
        with contextlib.suppress(RuntimeError):  # Another thread has just connected.
            found = (it for it in clients if it._cluster == cluster and not it._closed)
            usable = (it for it in found if it._open or it._routes)
            return max(usable, key=lambda it: bool(it._open), default=None)


def _connect(cluster: int, routes: list[str]) -> Any:
    """A new connection to `cluster`."""
    from ._blocking import connect

    if not routes:
        raise Misuse("connect to a handle's cluster before you unpickle it")
    client = connect(routes)
    if client._cluster != cluster:
        client.close()
        raise Unreachable(
            "its sender's addresses lead to another cluster; connect to its own first"
        )
    _own.append(client)
    return client


def warn(message: str) -> None:
    import logging  # Few programs get here, and the others should not pay for it.

    logging.getLogger("tessel").warning(message)

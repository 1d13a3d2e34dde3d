"""Making a handle keep its variable by the time that it has been unpickled.

The sender may drop its own handle as soon as the receiver has answered, and the receiver may then
be paused or cut off. So unpickling waits until the variable's host has heard of the new handle. It
needs only the connection's I/O, which no body, event loop or other thread can hold up.
"""

from __future__ import annotations

import _thread
import functools
import threading
import time
import weakref

from ._errors import Closed, Error, Misuse
from ._native import Reference
from ._typing import Any

#: How long unpickling waits for a host. It cannot fail, since that would hang a process pool.
PATIENCE_SECONDS = 5.0
#: A host that did not answer is not waited for again so soon, as the caller may be an event loop.
_RESPITE_SECONDS = 30.0
#: Each of a pickle's first handles waits at once. The others share one wait at its end.
_AT_ONCE = 4
#: A pickle waits no more once this many hosts have not answered.
_SILENCES = 2

_respites: dict[int, float] = {}
#: The process's connections.
clients: weakref.WeakSet[Any] = weakref.WeakSet()


class Departure:
    """Every pickled handle refers to the one instance, so each pickle makes one `Arrival`."""

    def add(self, reference: Reference) -> None:
        """`copy.copy` calls this, and a copy shares its original's hold."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Arrival, ()


DEPARTURE = Departure()


class Arrival:
    """The handles of one pickle. Only the unpickler refers to it, so it ends when that does."""

    def __init__(self) -> None:
        self._references: list[Reference] = []
        self._silences = 0

    def add(self, reference: Reference) -> None:
        self._references.append(reference)
        if len(self._references) <= _AT_ONCE:
            self._enrol(reference)

    def __del__(self) -> object:
        # The first are included, because their connection may have come later in the pickle.
        try:
            for reference in self._references:
                self._enrol(reference)
        except BaseException as stop:
            if threading.current_thread() is not threading.main_thread():
                raise
            return _raising_when_dropped(stop)
        return None

    def _enrol(self, reference: Reference) -> None:
        if self._silences < _SILENCES and time.monotonic() >= _respites.get(reference.host, 0):
            # A wait that is interrupted, as by Ctrl-C, is this pickle's last.
            before, self._silences = self._silences, _SILENCES
            self._silences = before + _is_silent(reference)


def _raising_when_dropped(stop: BaseException) -> object:
    """Python discards what a `__del__` raises, and that may be a signal's, such as Ctrl-C.

    So a spare signal raises it again. The result's finalizer simulates that signal, and runs no
    Python code, so the first to see it is the code that the `__del__` interrupted.
    """
    import signal

    def again(number: int, frame: object) -> None:
        signal.signal(number, before)
        raise stop

    before = signal.signal(signal.SIGRTMAX, again)
    send = staticmethod(functools.partial(_thread.interrupt_main, signal.SIGRTMAX))
    return type("Raising", (), {"__del__": send})()


def _open_first() -> list[Any]:
    while True:
        try:
            return sorted(clients, key=lambda it: not it._open)
        except RuntimeError:
            pass  # Another thread has just connected.


def _is_silent(reference: Reference) -> bool:
    """Tells the variable's host of the handle, and returns whether that went unanswered."""
    failure = None
    for client in _open_first():
        try:
            client._connection().enrol_hold(reference, PATIENCE_SECONDS).wait(True)
            return False
        except (Closed, Misuse):
            pass  # It has been closed, or cannot reach the handle's cluster.
        except Error as error:
            failure = str(error)
            if client._open:
                break
    if failure:
        import logging  # Few programs get here, and the others should not pay for it.

        _respites[reference.host] = time.monotonic() + _RESPITE_SECONDS
        message = "%s was unpickled, but keeps nothing until its host has heard of it: %s"
        logging.getLogger("tessel").warning(message, reference.id, failure)
    return bool(failure)

"""Making a handle keep its variable by the time that it has been unpickled.

The sender may drop its own handle as soon as the receiver has answered, and the receiver may then
be paused or cut off. So unpickling waits until the variable's host has heard of the new handle. It
needs only the connection's I/O, which no body, event loop or other thread can hold up.
"""

from __future__ import annotations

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

    def add(self, reference: Reference) -> None:
        self._references.append(reference)
        if len(self._references) <= _AT_ONCE:
            _enrol(reference)

    def __del__(self) -> None:
        # The first are included, because their connection may have come later in the pickle.
        for reference in self._references:
            _enrol(reference)


def _enrol(reference: Reference) -> None:
    if time.monotonic() < _respites.get(reference.host, 0):
        return
    failure = None
    for client in sorted(clients, key=lambda it: not it._open):
        try:
            client._connection().enrol_hold(reference, PATIENCE_SECONDS).wait(False)
            return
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

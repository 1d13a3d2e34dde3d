"""Making a handle keep its variable by the time that it has been unpickled.

The sender may drop its own handle as soon as the receiver has answered, and the receiver may then
be paused or cut off. So unpickling waits until the variable's host has heard of the new handle. It
needs only the connection's I/O, which no body, event loop or other thread can hold up.

Each handle waits for itself, because nothing marks the end of a pickle.
"""

from __future__ import annotations

import contextlib
import sys
import time
import weakref

from ._errors import Closed, Error, Unreachable
from ._native import Reference
from ._typing import Any

#: After this long without the host's answer, an event loop gets an error. Any other caller gets a
#: warning and waits on, because an error would hang a `multiprocessing` pool for good.
PATIENCE_SECONDS = 5.0
#: Addresses that did not lead to their cluster are not tried again so soon.
_RESPITE_SECONDS = 30.0

#: The process's connections.
clients: weakref.WeakSet[Any] = weakref.WeakSet()
#: The addresses of each cluster. A pickled handle has them, for a receiver that has no connection.
addresses: dict[int, list[str]] = {}
#: The connections that were made for such handles.
_own: list[Any] = []
_respites: dict[tuple[int, tuple[str, ...]], float] = {}


def enrol(reference: Reference, routes: list[str]) -> None:
    """Waits until the variable's host has heard of the handle. `routes` are the sender's."""
    if routes:
        addresses.setdefault(reference.cluster, routes)
    has_warned = False
    while client := _client_of(reference.cluster) or _connect(reference, routes):
        try:
            client._connection().enrol_hold(reference, PATIENCE_SECONDS).wait(True)
            return
        except Closed:
            if not client._closed:
                return  # The process is exiting.
        except Error as error:
            why = f"{reference.id} cannot be unpickled until its host has heard of it: {error}"
            if (asyncio := sys.modules.get("asyncio")) and asyncio._get_running_loop():
                raise Unreachable(why) from error
            if not has_warned:
                has_warned = True
                _warn(why)
            time.sleep(0.1)


def _client_of(cluster: int) -> Any:
    """One of the process's connections to `cluster`. A forked child's may have yet to be made."""
    while True:
        with contextlib.suppress(RuntimeError):  # Another thread has just connected.
            found = (it for it in clients if it._cluster == cluster and not it._closed)
            usable = (it for it in found if it._open or it._routes)
            return max(usable, key=lambda it: bool(it._open), default=None)


def _connect(reference: Reference, routes: list[str]) -> Any:
    """A new connection to the handle's cluster, or None if none can be made."""
    from ._blocking import connect

    key = (reference.cluster, tuple(routes))
    if not routes or time.monotonic() < _respites.get(key, 0):
        return None
    try:
        client = connect(routes)
        if client._cluster == reference.cluster:
            _own.append(client)
            return client
        client.close()
        why = "its sender's addresses lead to another cluster"
    except Error as error:
        why = str(error)
    _respites[key] = time.monotonic() + _RESPITE_SECONDS
    _warn(f"{reference.id} was unpickled, but keeps nothing until this process connects: {why}")
    return None


def _warn(message: str) -> None:
    import logging  # Few programs get here, and the others should not pay for it.

    logging.getLogger("tessel").warning(message)

"""Keeping a handle's variable while `multiprocessing` carries it to another process.

The sender cannot do that, since it may exit or be killed first. Nor can the receiver, which may not
even have imported this package yet. So a *keeper* process does, one for each program (`_keeper`).

- Before a pickle is sent, the keeper holds its variables, under a random ticket.
- The receiver hands the ticket in once the variables' hosts have heard of its own handles.
- The keeper also lets go once all of the program's processes have gone.

Each request is a line of JSON, on a connection of its own to the keeper's Unix socket.
"""

from __future__ import annotations

import errno
import hashlib
import json
import multiprocessing
import multiprocessing.spawn
import os
import socket
import subprocess
import sys
import threading
import time
import weakref
from contextlib import ExitStack, suppress
from types import FrameType
from typing import Any

from . import _arrival
from ._family import Family
from ._native import Reference

#: How long a keeper has to take a request, which includes the time that it takes to start.
_START_SECONDS = 30.0

#: By the id of the frame that is running a pickler, that pickler's parcel.
_parcels: weakref.WeakValueDictionary[int, Parcel] = weakref.WeakValueDictionary()
#: The handles that the sender goes on holding, as the keeper has not said that it does.
_unconfirmed: dict[str, list[tuple[Reference, list[str]]]] = {}

#: It forks, so that the keeper is no child for the program to wait for.
_START_KEEPER = """
import os, sys
if os.fork() == 0:
    sys.path[:] = sys.argv[2:]
    from tessel._keeper import serve
    serve(int(sys.argv[1]))
"""


def parcel_for(reference: Reference, routes: list[str], caller: FrameType) -> Parcel:
    parcel = _parcels.get(id(caller)) or _parcels.setdefault(id(caller), Parcel())
    parcel.handles.append((reference, routes))
    return parcel


class Parcel:
    """The handles of one pickle.

    Only the pickler refers to it. `multiprocessing` drops that before it sends the pickle, and the
    handles then go to the keeper.
    """

    def __init__(self) -> None:
        self.handles: list[tuple[Reference, list[str]]] = []
        # All the processes of a program have the same key, and no one else knows it.
        secret = bytes(multiprocessing.current_process().authkey) + b"%d" % os.geteuid()
        self._address = f"\0tessel-keeper-{hashlib.sha256(secret).hexdigest()[:32]}"
        self._ticket = os.urandom(16).hex()

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrival.Arrival, ((self._address, self._ticket),)

    def __del__(self) -> object:
        try:
            _deposit(self._address, self._ticket, self.handles)
        except BaseException as stop:
            return _arrival.raising_when_dropped(stop)
        return None


def acknowledge(address: str, ticket: str) -> None:
    """Tells the keeper that a pickle has been received. One on another machine cannot be told."""
    with suppress(OSError), socket.socket(socket.AF_UNIX) as line:
        line.settimeout(_arrival.PATIENCE_SECONDS)
        line.connect(address)
        line.sendall(json.dumps({"ticket": ticket}).encode() + b"\n", socket.MSG_NOSIGNAL)


def _deposit(address: str, ticket: str, handles: list[tuple[Reference, list[str]]]) -> None:
    """Waits for the keeper to hold `handles`. In an outage, the sender holds them until it does."""
    _unconfirmed[ticket] = handles
    request = {
        "ticket": ticket,
        "family": Family.of_this_process(),
        "handles": [(it.__getnewargs__()[0].hex(), routes) for it, routes in dict(handles).items()],
    }
    message = json.dumps(request).encode() + b"\n"
    try:
        line = _send(address, message)
    except OSError as error:
        _arrival.warn(f"only this process keeps the variables in a pickle, until it ends: {error}")
        return
    if not _is_confirmed(line, ticket, _arrival.PATIENCE_SECONDS):
        with suppress(RuntimeError):  # No thread can start once the interpreter is exiting.
            threading.Thread(target=_is_confirmed, args=(line, ticket, None), daemon=True).start()


def _is_confirmed(line: socket.socket, ticket: str, seconds: float | None) -> bool:
    """Waits for the keeper to say that it holds a pickle's variables. False means not yet."""
    line.settimeout(seconds)
    try:
        if line.recv(1):
            del _unconfirmed[ticket]
    except TimeoutError:
        return False
    except OSError:
        pass  # The keeper has been killed, so the sender goes on holding them.
    line.close()
    return True


def _send(address: str, message: bytes) -> socket.socket:
    """A connection on which a keeper has taken `message`. It starts one if there is none."""
    for _ in range(4):
        # An idle keeper may be just ending, or another process just starting one.
        with suppress(ConnectionError, BlockingIOError):
            return _send_once(address, message)
        time.sleep(0.05)
    return _send_once(address, message)


def _send_once(address: str, message: bytes) -> socket.socket:
    with ExitStack() as on_failure:
        line = on_failure.enter_context(socket.socket(socket.AF_UNIX))
        line.settimeout(_START_SECONDS)
        if line.connect_ex(address):
            _start_keeper(address)
            line.connect(address)
        line.sendall(message, socket.MSG_NOSIGNAL)
        if not line.recv(1):
            raise ConnectionResetError("the keeper has ended")
        on_failure.pop_all()
        return line


def _start_keeper(address: str) -> None:
    """Whoever can bind the address starts the keeper. Others may connect at once."""
    python, paths = _interpreter(), map(os.path.abspath, sys.path)
    with _arrival.no_fork, socket.socket(socket.AF_UNIX) as listener:
        try:
            listener.bind(address)
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                return
            raise
        listener.listen(socket.SOMAXCONN)
        subprocess.call(
            [python, "-c", _START_KEEPER, str(listener.fileno()), *paths],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[listener.fileno()],
            env=os.environ | ({"TESSEL_TLS": _arrival.identity} if _arrival.identity else {}),
            start_new_session=True,  # Ctrl-C is for the program, which may go on after it.
        )


def _interpreter() -> str:
    """In a program that embeds Python, as uWSGI does, the executable is that program itself."""
    python = os.fsdecode(multiprocessing.spawn.get_executable() or "")
    if getattr(sys, "frozen", False) or "python" not in os.path.basename(python).lower():
        raise OSError("no interpreter can run a keeper; see `multiprocessing.set_executable`")
    return python


os.register_at_fork(after_in_child=_unconfirmed.clear)

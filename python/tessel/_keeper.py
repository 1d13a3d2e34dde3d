"""The process that holds the variables in a program's pickles. `_transit` has the protocol."""

from __future__ import annotations

import json
import os
import socket
import struct
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from . import _arrival
from ._errors import Error
from ._family import Census, Family
from ._native import Reference

#: How often it looks for programs that have gone.
_CHECK_SECONDS = 1.0
#: It ends when it has held nothing for this long, since the next sender can start another.
_IDLE_SECONDS = 30.0
_SPARE_THREADS = 8


@dataclass
class _Parcel:
    family: Family
    references: list[Reference] = field(default_factory=list)


class _Keeper:
    def __init__(self, listener: socket.socket) -> None:
        self._listener, self._idle_threads = listener, 0
        self._parcels: dict[str, _Parcel] = {}
        #: These are held until the next check, so that a handle sent again needs no round trip.
        self._received: list[_Parcel | None] = []
        self._last_family: Family | None = None
        self._last_used = time.monotonic()
        self._is_ending = False
        self._lock = threading.Lock()

    def add_thread(self) -> None:
        threading.Thread(target=self._work, daemon=True).start()

    def _work(self) -> None:
        """One thread is always waiting for a request, since an answer may wait out an outage."""
        while True:
            with self._lock:
                if self._idle_threads >= _SPARE_THREADS:
                    return
                self._idle_threads += 1
            try:
                line = self._listener.accept()[0]
            except OSError:
                time.sleep(0.1)  # It is out of descriptors, or is ending.
                continue
            finally:
                with self._lock:
                    self._idle_threads -= 1
                    is_last = not self._idle_threads
            if is_last:
                self.add_thread()
            self._answer(line)

    def _answer(self, line: socket.socket) -> None:
        """Answers a deposit with one byte as it takes it, and another once the hosts have heard."""
        with suppress(OSError, ValueError, KeyError, Error), line, line.makefile("rb") as file:
            request = json.loads(file.readline())
            ticket = request["ticket"]
            if "handles" not in request:
                self._received.append(self._parcels.pop(ticket, None))
                return
            if _user_of(line) != os.geteuid():
                return
            # A sender's parcels share one family, since that may list thousands of channels.
            family, last = Family(*request["family"]), self._last_family
            parcel = _Parcel(last if last and last == family else family)
            with self._lock:
                if self._is_ending:
                    return
                self._parcels[ticket], self._last_family = parcel, parcel.family
                self._last_used = time.monotonic()
            parcel.references += (Reference(bytes.fromhex(it)) for it, _ in request["handles"])
            line.sendall(b"t")
            for reference, (_, routes) in zip(parcel.references, request["handles"], strict=True):
                _arrival._enrol(reference, routes, may_fail=False)
            line.sendall(b"h")

    def is_needed(self) -> bool:
        """Drops the parcels that no one is left to receive."""
        self._received.clear()
        # A parcel that comes during the listing may be from a process that the listing lacks.
        parcels, last, census = self._parcels.copy(), self._last_family, Census()
        for ticket, parcel in parcels.items():
            if not parcel.family.is_alive(census):
                self._parcels.pop(ticket, None)
        has_gone = bool(last and not last.is_alive(census))
        with self._lock:
            is_idle = has_gone or time.monotonic() - self._last_used > _IDLE_SECONDS
            self._is_ending = is_idle and not self._parcels
        return not self._is_ending


def _user_of(line: socket.socket) -> int:
    credentials = line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("iII"))
    return struct.unpack("iII", credentials)[1]


def serve(descriptor: int) -> None:
    with socket.socket(fileno=descriptor) as listener:
        keeper = _Keeper(listener)
        keeper.add_thread()
        time.sleep(_CHECK_SECONDS)
        while keeper.is_needed():
            time.sleep(_CHECK_SECONDS)
        listener.shutdown(socket.SHUT_RDWR)  # The address is in use while a thread is in `accept`.

"""Awaiting the library's tasks.

A task is polled on the event loop's own thread. The thread that does the connection's I/O wakes it
through a descriptor that the loop watches, and so never needs the GIL.
"""

from __future__ import annotations

import asyncio
import itertools
import weakref
from typing import Any

from . import _native

_numbers = itertools.count()
_bells: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Bell] = weakref.WeakKeyDictionary()


class _Bell:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.native = _native.Bell()
        self.waiting: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.native.fileno(), self._answer)

    def _answer(self) -> None:
        for number in self.native.drain():
            if (woken := self.waiting.get(number)) and not woken.done():
                woken.set_result(None)


async def complete(task: _native.Task) -> Any:
    """Runs `task`, and drops it if this is cancelled."""
    loop, number = asyncio.get_running_loop(), next(_numbers)
    bell = _bells.get(loop) or _bells.setdefault(loop, _Bell(loop))
    try:
        while (result := task.poll(bell.native, number)) is None:
            bell.waiting[number] = loop.create_future()
            await bell.waiting[number]
        return result[0]
    finally:
        bell.waiting.pop(number, None)
        task.cancel()

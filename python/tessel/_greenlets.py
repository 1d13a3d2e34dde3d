"""Waiting under gevent, where a call that blocked its thread would stop every other greenlet.

As under asyncio, a background thread does the connection's I/O. A greenlet polls its task, and the
hub wakes it through a descriptor.
"""

from __future__ import annotations

import importlib
import itertools
import os
import sys
import weakref

from . import _native
from ._typing import Any

_numbers = itertools.count()
_bells: weakref.WeakKeyDictionary[Any, _Bell] = weakref.WeakKeyDictionary()
os.register_at_fork(after_in_child=_bells.clear)


def is_patched() -> bool:
    """Whether gevent has turned the program's threads into greenlets."""
    monkey = sys.modules.get("gevent.monkey")
    return monkey is not None and monkey.is_module_patched("threading")


def connect(routes: list[str]) -> _native.Connection:
    """Connects, on one of the hub's real threads if there is a hub."""
    if not is_patched():
        return _native.Connection.connect(routes)

    def run() -> _native.Connection | Exception:
        try:
            return _native.Connection.connect(routes)
        except Exception as error:  # The pool would print it.
            return error

    ended = sys.modules["gevent"].get_hub().threadpool.apply(run)
    if isinstance(ended, Exception):
        raise ended
    return ended


class _Bell:
    def __init__(self, hub: Any) -> None:
        self.native = _native.Bell()
        self.waiting: dict[int, Any] = {}
        self.watcher = hub.loop.io(self.native.fileno(), 1)

    def answer(self) -> None:
        if self not in _bells.values():  # A forked child must leave its parent's wakeups alone.
            return self.watcher.stop()
        for number in self.native.drain():
            if woken := self.waiting.get(number):
                woken.set()


def complete(task: _native.Task) -> Any:
    """Runs `task`, and drops it if the greenlet is killed."""
    hub, number = sys.modules["gevent"].get_hub(), next(_numbers)
    bell = _bells.get(hub) or _bells.setdefault(hub, _Bell(hub))
    try:
        while (result := task.poll(bell.native, number)) is None:
            bell.waiting[number] = woken = importlib.import_module("gevent.event").Event()
            if not bell.watcher.active:
                bell.watcher.start(bell.answer)
            woken.wait()
        return result[0]
    finally:
        bell.waiting.pop(number, None)
        if not bell.waiting:
            bell.watcher.stop()  # Otherwise the hub would never see that it has nothing to do.
        task.cancel()

"""Finding the program's own coroutines and tasks that were given a `tx` and never awaited.

Such a coroutine has not called its operations, so the attempt cannot have counted them.
"""

from __future__ import annotations

import asyncio
import functools
import gc
import inspect
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from contextvars import Context
from itertools import chain
from types import CoroutineType, ModuleType, SimpleNamespace
from typing import Any

from . import _native
from ._lending import SEARCH_LIMIT, on_dropped_coroutine, parts_of

#: These lead to the whole program.
_SHARED = (type, ModuleType, Context, asyncio.Future, asyncio.AbstractEventLoop)
#: How many young objects there may be while the garbage collector is off.
_MAX_YOUNG = 10_000

#: The extension sets `is_running` around each collection. While there are `watches`, it also counts
#: the collections in `number`, and notes the awaitables that each is about to age. `aged` maps a
#: weak reference to each of those to its collection's number, until that is dropped.
_collector = SimpleNamespace(is_running=False, watches=set(), number=0, aged={})
# The first call has imports to do. It would deadlock if a collection interrupted it with another.
_native.young_awaitables()
gc.callbacks.append(functools.partial(_native.on_collection, _collector))


def _forget(coroutine: Any) -> None:
    """Leaves no note of a coroutine that is being freed. See `may_yet_start` in the extension."""
    coroutine.__name__ = ""
    for weak in weakref.getweakrefs(coroutine):
        _collector.aged.pop(weak, None)


on_dropped_coroutine.insert(0, _forget)


def reachable(*roots: object) -> Iterator[Any]:
    """`roots` and the objects that they refer to, nearest first, without following globals."""
    found, seen = list(roots), set(map(id, roots))
    for it in found:
        yield it
        if len(found) >= SEARCH_LIMIT or issubclass(type(it), _SHARED):
            continue
        for other in parts_of(it):
            if gc.is_tracked(other) and id(other) not in seen:
                seen.add(id(other))
                found.append(other)


def is_unstarted(it: object) -> bool:
    try:
        return type(it) is CoroutineType and inspect.getcoroutinestate(it) == inspect.CORO_CREATED
    except AttributeError:  # Python 3.10 raises this if another thread ends it meanwhile.
        return False


def arguments(coroutine: Any) -> Iterator[Any]:
    """What an unstarted coroutine was called with, including its `*args` and `**kwargs`."""
    frame = coroutine.cr_frame  # Another thread may have run it to its end.
    for it in list(frame.f_locals.values()) if frame else ():
        more = it if type(it) is tuple else list(it.values()) if type(it) is dict else ()
        yield from (it, *more[:SEARCH_LIMIT])


class Watch:
    """Finds the futures and unstarted coroutines made since it began, and some older ones.

    To search the whole heap would take too long. The garbage collector's youngest generation is
    small, and what leaves it while a watch is open is noted first.
    """

    __slots__ = ("_excused", "_since")

    def __init__(self) -> None:
        self._since = _collector.number
        self._excused: list[tuple[object, object]] = []
        _collector.watches.add(id(self))

    def close(self) -> None:
        _collector.watches.remove(id(self))
        self._excused.clear()

    @staticmethod
    def mark() -> object:
        """A future that marks this moment, as the collector lists objects oldest first."""
        return asyncio.Future()

    def excuse_since(self, mark: object) -> None:
        """Leaves out what was made since `mark`."""
        self._excused.append((mark, self.mark()))

    def coroutines(self) -> list[Any]:
        return list(filter(is_unstarted, self._awaitables()))

    def futures(self) -> list[Any]:
        return list(filter(asyncio.isfuture, self._awaitables()))

    def _awaitables(self) -> list[Any]:
        if gc.get_count()[0] > _MAX_YOUNG and not (gc.isenabled() and gc.get_threshold()[0]):
            _age_without_collecting()  # Otherwise each search would take longer than the last.
        young = _native.young_awaitables()
        aged = _native.aged_since(_collector.aged, self._since)
        found: list[Any] = list(dict.fromkeys(aged[::-1] + young))
        places = {it: place for place, it in enumerate(found)}
        for first, last in self._excused:
            for place in range(places.get(first, 0), places.get(last, 0)):
                found[place] = None
        return found


def _age_without_collecting() -> None:
    """A program that has turned the collector off may need its finalizers to run elsewhere."""
    for phase in ("start", "stop"):
        _native.on_collection(_collector, phase, {})
    gc.freeze()
    gc.unfreeze()


def pending_callbacks(watch: Watch) -> Iterator[tuple[Any, Context]]:
    """Each callback that the loop or a future has yet to run, or its handle, and its context."""
    loop = asyncio.get_running_loop()
    for future in [*asyncio.all_tasks(), *watch.futures()]:
        with suppress(RuntimeError):  # Another thread may still be making the future.
            # The search from a tuple enters a function, even one that the future shares.
            callbacks = getattr(future, "_callbacks", None) or ()
            yield from (((it,), context) for it, context in callbacks)
    if isinstance(loop, asyncio.BaseEventLoop):
        for handle in [*loop._ready, *loop._scheduled]:  # type: ignore[attr-defined]
            yield handle, handle._context
        return
    # uvloop shows its queues only to the garbage collector.
    queues = [list(it) for it in gc.get_referents(loop) if type(it) in (set, deque)]
    for handle in chain(*queues):
        if type(handle).__name__ in ("Handle", "TimerHandle"):
            yield from ((handle, it) for it in gc.get_referents(handle) if type(it) is Context)


def other_tasks() -> Iterator[tuple[Any, Context]]:
    """The coroutine and the context of each unfinished task but the current one."""
    for task in asyncio.all_tasks() - {asyncio.current_task()}:
        # Tasks have `get_context` only from Python 3.12 on.
        found = [task.get_context()] if hasattr(task, "get_context") else gc.get_referents(task)
        yield from ((task.get_coro(), it) for it in found if isinstance(it, Context))


def is_collecting() -> bool:
    """Whether the garbage collector is running."""
    return _collector.is_running

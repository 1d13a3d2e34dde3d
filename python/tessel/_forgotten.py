"""Finding the program's own coroutines and tasks that were given a `tx` and never awaited.

Such a coroutine has not called its operations, so the attempt cannot have counted them.
"""

from __future__ import annotations

import asyncio
import gc
import inspect
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextvars import Context
from itertools import chain, compress, repeat
from operator import is_
from types import CoroutineType, ModuleType
from typing import Any

from ._lending import SEARCH_LIMIT, parts_of

#: These lead to the whole program.
_SHARED = (type, ModuleType, Context, asyncio.Future, asyncio.AbstractEventLoop)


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
    return type(it) is CoroutineType and inspect.getcoroutinestate(it) == inspect.CORO_CREATED


def arguments(coroutine: Any) -> Iterator[Any]:
    """What an unstarted coroutine was called with, including its `*args` and `**kwargs`."""
    frame = coroutine.cr_frame  # Another thread may have run it to its end.
    for it in list(frame.f_locals.values()) if frame else ():
        more = it if type(it) is tuple else list(it.values()) if type(it) is dict else ()
        yield from (it, *more[:SEARCH_LIMIT])


class Watch:
    """Finds the unstarted coroutines that were made since it began, and some older ones.

    To search the whole heap would take too long. The garbage collector's young generations are
    small, and what leaves them while a watch is open is noted first.
    """

    __slots__ = ("_since",)

    #: The last of a chain of `[coroutines, next]` pairs. A watch keeps those from its start on.
    _latest: list[Any] = [(), None]
    _open: set[Watch] = set()

    def __init__(self) -> None:
        self._since = Watch._latest
        self._open.add(self)

    def close(self) -> None:
        self._open.remove(self)

    def coroutines(self) -> list[Any]:
        found, link = recent_coroutines(), self._since
        while link := link[1]:
            found += (weak() for weak in link[0])
        return list(filter(is_unstarted, dict.fromkeys(found)))

    @classmethod
    def before_ageing(cls, phase: str, info: dict[str, int]) -> None:
        if cls._open and phase == "start" and info["generation"]:
            if aged := list(map(weakref.ref, filter(is_unstarted, recent_coroutines()))):
                cls._latest[1] = cls._latest = [aged, None]


gc.callbacks.append(Watch.before_ageing)


def recent_coroutines() -> list[Any]:
    """The coroutines among the few thousand objects that the garbage collector has not yet aged."""
    if not (gc.isenabled() and gc.get_threshold()[0]):
        return []  # Nothing ages, so this would search the whole heap.
    return _coroutines_in(0) + _coroutines_in(1)


def _coroutines_in(generation: int) -> list[Any]:
    # A thread that is building a tuple fails if a list refers to that. So the list is filled,
    # searched and cleared by built-in iterators in one call, during which no other thread runs.
    objects: list[Any] = []
    fill = map(objects.extend, map(gc.get_objects, [generation]))
    search = compress(objects, map(is_, map(type, objects), repeat(CoroutineType)))
    return list(filter(None, chain(fill, search, map(list.clear, [objects]))))


def pending_callbacks() -> Iterator[tuple[Any, Context]]:
    """The handle and the context of each callback that the loop has yet to run."""
    loop = asyncio.get_running_loop()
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


def on_dropped_coroutine(report: Callable[[Any, bool], None]) -> None:
    """Has `report` called with each coroutine that is dropped without having been started, and with
    whether the garbage collector is running.

    The interpreter announces that only by calling the function that issues its "never awaited"
    warning, so this wraps that function. The warning is still issued.
    """
    collector = {"phase": "stop"}
    gc.callbacks.append(lambda phase, _: collector.update(phase=phase))
    name = "_warn_unawaited_coroutine"
    if warn := getattr(warnings, name, None):

        def report_and_warn(coroutine: Any) -> None:
            report(coroutine, collector["phase"] == "start")
            warn(coroutine)

        setattr(warnings, name, report_and_warn)

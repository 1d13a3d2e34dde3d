"""Finding the program's own coroutines and tasks that were given a `tx` and never awaited.

Such a coroutine has not called its operations, so the attempt cannot have counted them.
"""

from __future__ import annotations

import asyncio
import gc
import warnings
from collections.abc import Callable, Iterator
from contextvars import Context
from itertools import chain, compress, repeat
from operator import is_
from types import CoroutineType, FunctionType, ModuleType
from typing import Any

#: How many objects a search looks at, so that its cost does not grow with the program's data.
_SEARCH_LIMIT = 2000
#: These lead to the whole program.
_SHARED = (type, ModuleType, Context, asyncio.Future, asyncio.AbstractEventLoop)


def reachable(*roots: object) -> Iterator[Any]:
    """`roots` and the objects that they refer to, nearest first, without following globals."""
    found, seen = list(roots), set(map(id, roots))
    for it in found:
        yield it
        if len(found) >= _SEARCH_LIMIT or issubclass(type(it), _SHARED):
            continue
        is_function = type(it) is FunctionType
        for other in _captured(it) if is_function else gc.get_referents(it)[:_SEARCH_LIMIT]:
            if gc.is_tracked(other) and id(other) not in seen:
                seen.add(id(other))
                found.append(other)


def _captured(function: Any) -> list[object]:
    return [function.__closure__, function.__defaults__, function.__kwdefaults__]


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


def arguments(coroutine: Any) -> Iterator[Any]:
    """What an unstarted coroutine was called with, including its `*args` and `**kwargs`."""
    frame = coroutine.cr_frame  # Another thread may have run it to its end.
    for it in list(frame.f_locals.values()) if frame else ():
        more = it if type(it) is tuple else list(it.values()) if type(it) is dict else ()
        yield from (it, *more[:_SEARCH_LIMIT])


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

"""Finding the program's own coroutines and tasks that were given a `tx` and never awaited.

Such a coroutine has not called its operations, so the attempt cannot have counted them.
"""

from __future__ import annotations

import asyncio
import gc
import warnings
from collections.abc import Callable, Iterator
from contextvars import Context
from types import FunctionType, ModuleType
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

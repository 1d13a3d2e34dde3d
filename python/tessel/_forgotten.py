"""Finding the program's own coroutines and tasks that were given a `tx` and never awaited.

Such a coroutine has not called its operations, so the attempt cannot have counted them.
"""

from __future__ import annotations

import asyncio
import gc
import warnings
from collections.abc import Callable, Iterator
from contextvars import Context
from typing import Any


def holds(coroutine: Any, test: Callable[[Any], bool]) -> bool:
    """Whether an unfinished coroutine has an argument or a variable that passes `test`."""
    frame = getattr(coroutine, "cr_frame", None)
    return frame is not None and any(map(test, frame.f_locals.values()))


def other_tasks() -> Iterator[tuple[Any, Context]]:
    """The coroutine and the context of each unfinished task but the current one."""
    for task in asyncio.all_tasks() - {asyncio.current_task()}:
        # Tasks have `get_context` only from Python 3.12 on.
        found = [task.get_context()] if hasattr(task, "get_context") else gc.get_referents(task)
        yield from ((task.get_coro(), it) for it in found if isinstance(it, Context))


def on_dropped_coroutine(report: Callable[[Any], None]) -> None:
    """Has `report` called with each coroutine that is dropped without having been started.

    The interpreter announces that only by calling the function that issues its "never awaited"
    warning, so this wraps that function. The warning is still issued.
    """
    name = "_warn_unawaited_coroutine"
    if warn := getattr(warnings, name, None):

        def report_and_warn(coroutine: Any) -> None:
            report(coroutine)
            warn(coroutine)

        setattr(warnings, name, report_and_warn)

"""Failing an attempt whose body makes a coroutine, and drops it without awaiting it.

Such a coroutine lets go of `tx` as it is freed, so `_lending` cannot see it. The interpreter
announces it only by calling the function that warns of it, which a correct program never reaches.
"""

from __future__ import annotations

import gc
import warnings
import weakref

from ._lending import twins_near
from ._running import running
from ._typing import Any


def watch() -> None:
    name = "_warn_unawaited_coroutine"
    original: Any = getattr(warnings, name, None)

    def report_and_warn(coroutine: Any) -> None:
        _report(coroutine)
        if coroutine.cr_origin:  # The warning is to show where the coroutine was made.
            return original(coroutine)
        # The original would name this line, and not the program's.
        message = f"coroutine '{coroutine.__qualname__}' was never awaited"
        warnings.warn(message, RuntimeWarning, stacklevel=2, source=coroutine)

    setattr(warnings, name, report_and_warn)


def _report(coroutine: Any) -> None:
    tx = running.get()
    # The collector runs in whichever body it interrupts, so what it frees may be another's.
    is_collected = gc.is_finalized(coroutine)
    if tx and tx._IS_ASYNC and not tx._ended and not is_collected:
        tx._drop(coroutine)
    elif tx or is_collected:
        for twin in twins_near(coroutine):
            # The collector has already cleared the weak reference to a twin that it is freeing.
            if twin._is_lent and (twin._root is tx or not weakref.getweakrefcount(twin)):
                twin._drop(coroutine)

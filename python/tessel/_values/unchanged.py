"""A field that the body did not change is stored as it was.

A reading is *inexact* if its result might be stored in another form, as when a UUID was stored as
text or a validator has run. If the attempt writes to the same place, the old value, its reading and
the new value are merged. The merged value is used only if it reads as the new one does.

Python's times also lack other languages' nanoseconds. Those are noted beside the very object that
was read, so that they follow it to any variable and into any later transaction.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from contextvars import ContextVar

from .. import _native
from .._running import is_from_signal
from .._typing import Any
from .unknown import Trial

#: This changes with each inexact reading, in any thread.
inexact_readings = 0

#: By its id, each time that was read without its nanoseconds, and its stored form. A time can have
#: no weak reference, so those that only this refers to are removed whenever it has doubled.
_precise: dict[int, tuple[Any, Any]] = {}
_sweep_at = 1024
_is_merging = ContextVar("is_merging", default=False)


def note_inexact() -> None:
    global inexact_readings
    inexact_readings += 1


def note_precise(time: Any, stored: Any) -> None:
    global _sweep_at
    if _is_merging.get():
        return
    if len(_precise) >= _sweep_at:
        unused = _count_references((object(), None))
        for key, entry in _precise.copy().items():
            if _count_references(entry) <= unused:
                _precise.pop(key, None)
        _sweep_at = 1024 + 2 * len(_precise)
    _precise[id(time)] = time, stored


def _count_references(entry: tuple[Any, Any]) -> int:
    return sys.getrefcount(entry[0])


def precise_form(time: Any) -> Any:
    """What this very object was read from, if that had nanoseconds."""
    return (entry := _precise.get(id(time))) and entry[1]


def merged(old: Any, value: Any, read: Callable[[Any], Any]) -> Any:
    """What to store for `value` in place of the stored value `old`. `read` revives either."""
    new, trial, token = _native.as_stored(value), Trial(), _is_merging.set(True)

    def again(stored: Any) -> Any:
        return _native.as_stored(read(_native.as_stored(stored)))

    try:
        both = _merge(old, again(old), new)
        is_right = not _is_same(both, new) and _is_same(again(both), again(new))
        return both if is_right and not _has_compound_key(both) else value
    except Exception as error:  # The program's own code may raise anything.
        if is_from_signal(error):
            raise
        return value
    finally:
        _is_merging.reset(token)
        trial.discard()


def _merge(old: Any, again: Any, new: Any) -> Any:
    """`new`, with the parts of `old` wherever it is the same as `again`, the reading of `old`."""
    if type(old) is type(again) is type(new) is dict:
        shared = old.keys() & again.keys()
        return {
            key: _merge(old[key], again[key], it) if key in shared else it
            for key, it in new.items()
        }
    if _is_same(again, new):
        return old
    if type(old) is type(again) is type(new) is list and len(old) == len(again):
        return [*map(_merge, old, again, new), *new[len(old) :]]
    return new


def _is_same(stored: Any, other: Any) -> bool:
    """As text, 1 differs from 1.0, and NaN is the same as itself."""
    return repr(stored) == repr(other)


def _has_compound_key(stored: Any) -> bool:
    """A key that is a record is read as a tuple of pairs, and would be stored again as one."""
    if type(stored) is dict:
        return tuple in map(type, stored) or any(map(_has_compound_key, stored.values()))
    return type(stored) is list and any(map(_has_compound_key, stored))

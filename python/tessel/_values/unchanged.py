"""A field that the body did not change is stored as it was.

A reading is *inexact* if its result might be stored in another form, as when a UUID was stored as
text or a validator has run. If the attempt writes to the same place, the old value, its reading and
the new value are merged. The merged value is used only if it reads as the new one does.

Python's times also lack other languages' nanoseconds. Those are noted beside the very object that
was read, so that they follow it to any variable and into any later transaction.
"""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Callable
from contextvars import ContextVar, copy_context

from .. import _native
from .._running import is_from_signal
from .._typing import Any
from .caches import per_type
from .notes import Notes
from .parts import walk
from .pickles import with_optional_note

#: This changes with each inexact reading, in any thread.
inexact_readings = 0

#: By its id, each time that was read without its nanoseconds, and its stored form.
_precise = Notes()
#: During a merge, the text of each set that has been stored. Its items cannot be paired with the
#: old ones, which may be in another order.
_merging: ContextVar[set[str] | None] = ContextVar("merging", default=None)


def note_inexact() -> None:
    global inexact_readings
    inexact_readings += 1


def note_set(items: list[Any]) -> None:
    if (sets := _merging.get()) is not None:
        sets.add(repr(_native.as_stored(items)))


def note_precise(time: Any, stored: Any) -> None:
    if _merging.get() is not None:
        return
    _precise.put(time, stored)
    _keep_notes_in_copies(type(time))


@per_type
def _keep_notes_in_copies(kind: type) -> None:
    """Has `deepcopy` return times as they are, and pickles carry their notes."""
    import copy
    import copyreg
    from multiprocessing.reduction import ForkingPickler

    if kind.__module__ == "datetime":
        getattr(copy, "_deepcopy_dispatch", {}).setdefault(kind, lambda time, _: time)
        ForkingPickler.register(kind, _reduce_with_note)
        copyreg.dispatch_table.setdefault(kind, _reduce_for_any_program)


def _reduce_with_note(time: Any) -> Any:
    plain, stored = time.__reduce_ex__(4), precise_form(time)
    return (_restore_with_note, (*plain, stored)) if stored else plain


def _restore_with_note(kind: type, arguments: tuple[Any, ...], stored: Any) -> Any:
    note_precise(time := kind(*arguments), stored)
    return time


def _reduce_for_any_program(time: Any) -> Any:
    plain, stored = time.__reduce_ex__(4), precise_form(time)
    if not stored:
        return plain
    note = tuple(stored.items()) if isinstance(stored, dict) else stored
    return with_optional_note(time, plain, (note, True), _restore_if_imported)


def _restore_if_imported(note: Any, time: Any) -> Any:
    """Stored pickles name this function. Only release 0.4 reads the second item of a note."""
    stored, _ = note
    note_precise(time, dict(stored) if isinstance(stored, tuple) else stored)
    return time


def without_note(time: Any) -> Any:
    """An equal time that has no `precise_form`."""
    kind, arguments = time.__reduce_ex__(4)[:2]
    return kind(*arguments)


def precise_form(time: Any) -> Any:
    """What this very object was read from, if that had nanoseconds."""
    return (entry := _precise.get(id(time))) and entry[1]


def precise_times(value: Any) -> list[Any]:
    """The parts of `value` that have a `precise_form`."""
    return [it for it in walk(value) if id(it) in _precise] if _precise else []


def merged(old: Any, value: Any, read: Callable[[Any], Any]) -> Any:
    """What to store for `value` in place of the stored value `old`. `read` revives either."""
    # A context of its own ends with the merge, however that is interrupted.
    return copy_context().run(_merged, old, value, read)


def _merged(old: Any, value: Any, read: Callable[[Any], Any]) -> Any:
    new = _native.as_stored(value)
    _merging.set(set())

    def again(stored: Any) -> Any:
        return _native.as_stored(read(_native.as_stored(stored)))

    try:
        both = _merge(old, again(old), new)
        return both if not _is_same(both, new) and _is_same(again(both), again(new)) else value
    except Exception as error:  # The program's own code may raise anything.
        if is_from_signal(error):
            raise
        return value


def _merge(old: Any, again: Any, new: Any) -> Any:
    """`new`, with the parts of `old` wherever it is the same as `again`, the reading of `old`."""
    if type(old) is type(again) is type(new) is dict:
        keys = _old_keys(old, again)
        return {
            keys.get(key, key): _merge(old[keys[key]], again[key], it) if key in keys else it
            for key, it in new.items()
        }
    if _is_same(again, new):
        return old
    if type(old) is type(again) is type(new) is list and len(old) == len(again):
        return new if repr(again) in (_merging.get() or ()) else _merge_items(old, again, new)
    return new


def _old_keys(old: dict[Any, Any], again: dict[Any, Any]) -> dict[Any, Any]:
    """For each key of `again`, the one in `old` that it was read from, such as a UUID's text."""
    keys = {key: key for key in again if key in old}
    if len(old) == len(again):
        for before, key in zip(old, again, strict=True):
            is_field = all(type(it) is str and it.isidentifier() for it in (before, key))
            if key not in old and before not in again and not is_field:  # Those may be renamed.
                keys[key] = before
    return keys


def _merge_items(old: list[Any], again: list[Any], new: list[Any]) -> list[Any]:
    """An item that is unchanged may have moved. The others are paired in their order."""
    places: dict[str, deque[int]] = defaultdict(deque)
    for place, it in enumerate(again):
        places[repr(it)].append(place)
    found = [same.popleft() if (same := places.get(repr(it))) else None for it in new]
    left = iter(sorted(set(range(len(old))).difference(found)))
    found = [next(left, None) if place is None else place for place in found]
    return [
        it if place is None else _merge(old[place], again[place], it)
        for place, it in zip(found, new, strict=True)
    ]


def _is_same(stored: Any, other: Any) -> bool:
    """As text, 1 differs from 1.0, and NaN is the same as itself."""
    return repr(stored) == repr(other)

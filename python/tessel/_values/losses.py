"""Reading a value for the program, and noting which classes may hold what the reading has lost.

The library's one comparison finds the losses: all that was stored must survive being stored again.
Only a reading that is *inexact* needs it, since any other has run none of the program's code.
"""

from __future__ import annotations

import contextlib
from collections import abc, deque

from .. import _native
from .._errors import Retry, WrongType
from .._running import is_from_signal
from .._typing import Any
from . import unchanged
from .codecs import codec_for
from .hints import is_model, is_record, is_typed_dict, types_in
from .parts import Pairs, attributes_of, held_by
from .reading import reader_of
from .serializers import serialized_fields
from .storing import UNSTORABLE
from .unknown import ANY_KEY, class_of, layout_of, mark, mark_class, note_change


def read(stored: Any, hint: Any) -> Any:
    """A stored value as the type that `hint` describes. The program gets every value from here."""
    if hint is None:
        return stored
    before = unchanged.inexact_readings
    made = decoded(stored, hint)
    if unchanged.inexact_readings != before:
        _note_losses(stored, made, hint)
    return made


def decoded(stored: Any, hint: Any) -> Any:
    """As `read`, but it notes no loss. Whatever a class's own code raises becomes `WrongType`."""
    try:
        return reader_of(hint).read(stored)
    except (WrongType, Retry):
        raise
    except Exception as error:
        if is_from_signal(error):
            raise
        name = getattr(hint, "__qualname__", hint)
        raise WrongType(f"the value cannot be read as a {name}: {error!r}") from error


def losses_of(stored: Any, made: Any) -> tuple[Any, list[Any]]:
    """How `made` would be stored, and each `[map, change, key, old, new, harm]` that it has lost.

    The map is the number of the innermost one around the loss, as `maps_in` lists them.
    """
    try:
        return _native.losses(stored, made) or (None, [])
    except Exception as error:  # It cannot be written as it is, but its parts can.
        if is_from_signal(error):
            raise
        return None, [
            [None, "replaced", None, stored, UNSTORABLE, f"lose what is stored ({error})"]
        ]


def maps_in(again: Any, made: Any, around: tuple[Any, ...] = ()) -> abc.Iterator[tuple[Any, ...]]:
    """Each map of `again` in order, with the part of `made` that it stores and the records around.

    Where a map cannot be paired with its own part, it has the nearest one around it that can.
    """
    parts = _parts(made)
    inner = (*around, made) if parts is not made else around
    if isinstance(again, (dict, Pairs)):
        yield again, made, around
        own = list(parts.items()) if isinstance(parts, dict) else []
        is_paired = len(own) == len(again) and not is_record(type(made))
        for nth, (key, it) in enumerate(dict(again).items()):
            entry: Any = own[nth] if is_paired else (_Among(made), _Among(made))
            if own and type(key) is str and key in parts:
                entry = key, parts[key]
            yield from maps_in(key, entry[0], inner)
            yield from maps_in(it, entry[1], inner)
    elif isinstance(again, (list, tuple)):
        is_paired = isinstance(parts, (list, tuple, deque)) and len(parts) == len(again)
        for nth, it in enumerate(again):
            yield from maps_in(it, parts[nth] if is_paired else _Among(made), inner)


class _Among:
    """Stands for some part of a value."""

    def __init__(self, whole: Any) -> None:
        self.whole: Any = whole.whole if type(whole) is _Among else whole


def _parts(made: Any) -> Any:
    """A record's fields, with its unknown ones. Any other value is returned as it is."""
    return layout_of(made) | attributes_of(made) if layout_of(made) else attributes_of(made)


def _note_losses(stored: Any, made: Any, hint: Any) -> None:
    again, losses = losses_of(stored, made)
    maps = list(maps_in(again, made)) if losses else []
    suspects: dict[Any, Any] = {}
    for number, change, key, old, new, harm in losses:
        change = "dropped" if change == "moved" else change
        _, part, around = (again, _Among(made), ()) if number is None else maps[number]
        if change == "dropped" and _is_kept(key, part, around):
            continue
        # The parts that cannot be told apart have the same suspects, which are found only once.
        place = (id(part.whole), change) if type(part) is _Among else (number, change, repr(key))
        if place not in suspects:
            suspects[place] = _suspects(change, part, key, around)
        records, others = suspects[place]
        if change != "dropped" and not (new == UNSTORABLE and _has_map(old)):
            for kind in set(map(class_of, records)) if records or others else _containers(made):
                note_change(kind, key, new, harm)
            for kind in others:
                note_change(kind, ANY_KEY, new, harm)
        elif not (records or others):
            raise WrongType(f"to read the value as a {hint} would {harm}")
        elif (place, repr(key)) not in suspects:
            suspects[place, repr(key)] = None
            for record in records:
                mark(record, [key])
            for kind in others | _unseen(records, change, part):
                mark_class(kind, [key])


def _is_kept(key: Any, part: Any, around: tuple[Any, ...]) -> bool:
    """Whether a dropped field is one that a model computes, or that a dataclass in one holds."""
    with contextlib.suppress(TypeError):  # A key that is a list has no hash.
        if key in layout_of(part):  # The guard refuses to drop it, unless a serializer does.
            return not any(serialized_fields(class_of(it)) for it in around if is_model(type(it)))
        return key in getattr(type(part), "model_computed_fields", ())
    return False


def _suspects(
    change: str, part: Any, key: Any, around: tuple[Any, ...]
) -> tuple[list[Any], set[type]]:
    """The records that may hold a loss under `key` in `part`, and the other classes that may."""
    if type(part) is _Among:
        records, inside = list(around[-1:]), list(held_by(part.whole))
    else:
        parts = _parts(part)
        is_own = type(part) is not dict and not (change == "dropped" and layout_of(part))
        records, inside = [part] if is_own and parts is not part else list(around[-1:]), [part]
        if not isinstance(parts, dict) or (change != "dropped" and type(key) is not str):
            inside = list(held_by(part))
        elif type(key) is str and key in parts:
            inside += held_by(parts[key])
        elif change == "dropped" and parts is part:
            inside += held_by(list(parts))  # A key may have changed, or an entry have moved.
    inner = [it for it in inside if _parts(it) is not it and not layout_of(it) and it is not part]
    kinds = {type(it) for it in inside if _parts(it) is it}
    # A standard class is never marked, and answers for a changed value only if no record does.
    takes_standard = change != "dropped" and not records
    return records + inner, {it for it in kinds if _may_convert(it, takes_standard)}


def _may_convert(kind: type, takes_standard: bool) -> bool:
    if kind.__module__ in ("builtins", "collections") or kind.__module__.startswith("tessel."):
        return False
    return takes_standard or not getattr(codec_for(kind), "is_standard", False)


def _containers(made: Any) -> set[type]:
    """What may hold a loss where no class of the program's does. A set merges equal items."""
    return {type(it) for it in held_by(made) if isinstance(it, (set, frozenset))} or {type(made)}


def _unseen(records: list[Any], change: str, part: Any) -> set[type]:
    """The declared classes that may hold a loss, though none of their instances shows it.

    An instance of a `TypedDict` is a plain dict, and an iterator's items cannot be looked at.
    """
    declared = {it for kind in set(map(class_of, records)) for it in types_in(kind)}
    typed_dicts = {it for it in declared if is_typed_dict(it)}
    if change != "dropped":
        return typed_dicts | set(filter(is_record, declared))
    return typed_dicts if type(part) in (dict, _Among) or not is_record(type(part)) else set()


def _has_map(stored: Any) -> bool:
    return type(stored) is dict or (type(stored) is list and any(map(_has_map, stored)))

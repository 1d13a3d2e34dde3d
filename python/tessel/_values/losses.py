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
from .hints import is_enum, is_model, is_record, is_typed_dict, loaded, pydantic_fields, types_in
from .parts import Pairs, attributes_of, held_by, walk
from .reading import reader_of
from .serializers import serialized_fields
from .spellings import Respelling
from .storing import UNSTORABLE
from .unknown import ANY, MERGED, class_of, layout_of, mark, mark_class, note_change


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
    except (Exception, SystemExit) as error:
        if is_from_signal(error):
            raise
        name = getattr(hint, "__qualname__", hint)
        raise WrongType(f"the value cannot be read as a {name}: {error!r}") from error


def losses_of(stored: Any, made: Any, hint: Any) -> tuple[Any, list[Any]]:
    """How `made` would be stored, and each `[map, change, key, old, new, harm]` that it has lost.

    The map is the number of the innermost one around the loss, as `maps_in` lists them.
    """
    try:
        again, losses = _native.losses(stored, made) or (None, [])
    except Exception as error:  # It cannot be written as it is, but its parts can.
        if is_from_signal(error):
            raise
        return None, [
            [None, "replaced", None, stored, UNSTORABLE, f"lose what is stored ({error})"]
        ]
    if not losses:
        return again, losses
    spelling = Respelling(hint)
    if any(it[1] == "dropped" and spelling.of(it[2]) for it in losses):
        losses = (_native.losses(spelling.with_keys_of(again, stored), again) or (None, []))[1]
    return again, [it for it in losses if it[1] != "replaced" or not spelling.is_same(*it[3:5])]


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
    again, losses = losses_of(stored, made, hint)
    maps = list(maps_in(again, made)) if losses else []
    suspects: dict[Any, Any] = {}
    containers: set[type] = set()
    listed: dict[int, Any] = {}
    for number, change, key, old, new, harm in losses:
        change = "dropped" if change == "moved" else change
        entries, part, around = (
            ({None: again}, _Among(made), ()) if number is None else maps[number]
        )
        entries = dict(entries) if type(entries) is Pairs else entries
        if change == "dropped" and _is_kept(key, old, part, around):
            continue
        # The key is the stored one, which the rewrite may spell in another way.
        under = key if _has_key(entries, key) else ANY
        if change == "removed" and under is ANY and is_record(type(part)):
            # It is another item of the list, and holds the loss only if a set has merged the two.
            if not (names := _merged_fields(old, entries)):
                continue
            change, key = "dropped", names[0]
        # The parts that cannot be told apart have the same suspects, which are found only once.
        place = (id(part.whole), change) if type(part) is _Among else (number, change, repr(key))
        if place not in suspects:
            suspects[place] = _suspects(change, part, key, around)
        records, others = suspects[place]
        if change == "dropped" or (new == UNSTORABLE and _has_map(old)):
            if not (records or others):
                raise WrongType(f"to read the value as a {hint} would {harm}")
            if (place, repr(key)) not in suspects:
                suspects[place, repr(key)] = None
                for record in records:
                    mark(record, [key])
                for kind in others | _unseen(records, change, part):
                    mark_class(kind, [key])
            continue
        if change == "removed":
            others = set(filter(_may_hold_items, others))
        if records or others:
            is_for_good = change == "removed" or _has_map(old) or _are_flags(old, others)
            kinds, values = set(map(class_of, records)), [ANY if is_for_good else new]
        else:
            kinds, values = (containers := containers or _containers(made)), [new]
            if change == "removed":  # A plain set has merged a repeat, and other sets have not.
                around_it = entries if under is ANY else entries[key]
                values = [] if id(around_it) in listed else _lists_in(around_it)
                listed[id(around_it)] = around_it
                for kind in kinds:
                    note_change(kind, MERGED, old, harm)
        if type(old) is float and type(new) is int:
            harm = harm.replace(f"stored {new} ", f"stored {old} ")
        for value in values:
            for kind in kinds:
                note_change(kind, under, value, harm)
            for kind in others:
                note_change(kind, ANY, value, harm)


def _has_key(entries: Any, key: Any) -> bool:
    with contextlib.suppress(TypeError):  # A key that is a list has no hash.
        return key in entries
    return False


def _merged_fields(removed: Any, item: dict[Any, Any]) -> list[Any]:
    """The fields of a removed record that an item lacks, if the two are otherwise alike."""
    if type(removed) is not dict or not (shared := removed.keys() & item.keys()):
        return []
    is_alike = all(removed[it] == item[it] for it in shared)
    return [it for it in removed if it not in item] if is_alike else []


def _lists_in(again: Any) -> list[Any]:
    return [it for it in walk(again) if type(it) is list]


def _may_hold_items(kind: type) -> bool:
    is_standard = getattr(codec_for(kind), "is_standard", False)
    return not (is_standard or is_enum(kind) or issubclass(kind, (int, float, str, bytes)))


def _are_flags(old: Any, kinds: set[type]) -> bool:
    """Flags lack a bit that they have dropped, whichever others are then set."""
    return type(old) is int and any(
        is_enum(it) and issubclass(it, loaded("enum", "Flag")) for it in kinds
    )


def _is_kept(key: Any, old: Any, part: Any, around: tuple[Any, ...]) -> bool:
    """Whether a dropped field is one that a model makes again, or that a dataclass in one holds."""
    with contextlib.suppress(TypeError):  # A key that is a list has no hash.
        if key in layout_of(part):  # The guard refuses to drop it, unless a serializer does.
            return not any(serialized_fields(class_of(it)) for it in around if is_model(type(it)))
        if key in getattr(type(part), "model_computed_fields", ()):
            return _computes(part, key, old)
        field: Any = pydantic_fields(type(part)).get(key)
        if getattr(field, "exclude_if", None) and not old:
            is_default = old == field.default or field.default_factory is type(old)
            return is_default and old == getattr(part, key)
    return False


def _computes(model: Any, name: str, stored: Any) -> bool:
    try:
        computed = model.model_dump(include={name}, by_alias=False)[name]
        return not losses_of(stored, computed, None)[1]
    except Exception as error:  # The program's own code may raise anything.
        if is_from_signal(error):
            raise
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

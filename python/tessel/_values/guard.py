"""Refusing a write that could make a loss of this process's last.

Only the `tx` that is written through can give leave for such a write, so only it calls this.
"""

from __future__ import annotations

from collections import Counter, abc

from .. import _native
from .._errors import BadValue, Misuse, WrongType
from .._typing import Any
from .hints import is_model, is_plain_type, is_typed_dict, loaded, types_in
from .losses import losses_of, maps_in
from .overwriting import read_aside
from .parts import Pairs, held_by
from .serializers import serialized_fields
from .simple import DEPTH, is_simple
from .unknown import (
    ANY,
    MERGED,
    changed_kinds,
    class_of,
    harm_of_change,
    layout_of,
    marked_kinds,
    refusal,
)


def check_losses(value: Any, hint: Any, stored: Any, old: Any = None) -> None:
    """Fails if `value`, which is to be `stored` in place of `old`, may hold a loss."""
    is_untyped = hint is None or is_plain_type(hint)
    if is_untyped and _native.is_plain(value, DEPTH):
        return
    if not (marked_kinds or changed_kinds or loaded("pydantic", "VERSION")):
        return
    parts = list(held_by(value))
    for model in (it for it in parts if is_model(type(it))):
        _check_dataclasses_in(model)
    if not (marked_kinds or changed_kinds):
        return
    if not (is_untyped or is_simple(value, hint)):
        parts += held_by(read_aside(value, hint))  # Plain data may stand for a record.
    kinds = set(map(class_of, parts))
    if any(isinstance(it, dict) for it in parts):
        kinds |= {it for outer in (hint, *kinds) for it in types_in(outer) if is_typed_dict(it)}
    for kind in sorted(filter(marked_kinds.__contains__, kinds), key=is_typed_dict):
        raise Misuse(refusal(kind, marked_kinds[kind]))
    if not (changed := kinds & changed_kinds.keys()):
        return
    after = Counter(_leaves(_native.as_stored(stored)))
    before = Counter(() if old is None else _leaves(old))
    fresh, gone = after - before, before - after
    for kind in changed:
        if harm := _change_among(fresh, kind, parts) or _repeat_among(gone, kind):
            raise Misuse(
                f"this process has read a {kind.__qualname__} with a loss, so this write could "
                f"{harm}; read that as a type which keeps it, or call `tx.drop_unknown_fields()` "
                "first"
            )


def _change_among(fresh: abc.Iterable[tuple[str, str]], kind: type, parts: list[Any]) -> str | None:
    """What a write would do, if one of its `fresh` leaves is a value that a `kind` has changed."""
    own = None
    for key, text in fresh:
        if harm := harm_of_change(kind, key, text):
            return harm
        if harm := harm_of_change(kind, ANY, text):
            # Under another key, an equal value may well be another part's.
            own = own or _texts_in([it for it in parts if class_of(it) is kind])
            if own is None or text in own:
                return harm
    return None


def _repeat_among(gone: abc.Iterable[tuple[str, str]], kind: type) -> str | None:
    """What a write would do, if a leaf that is `gone` is an item that a set has merged."""
    return next(filter(None, (harm_of_change(kind, repr(MERGED), it) for _, it in gone)), None)


def _texts_in(instances: list[Any]) -> set[str] | None:
    """The text of each part that these are stored with, unless only a serializer can store them."""
    try:
        return {text for _, text in _leaves(_native.as_stored(instances))}
    except (BadValue, WrongType):
        return None


def _leaves(stored: Any, key: Any = None) -> abc.Iterator[tuple[str, str]]:
    """The text of each part of a stored value, after that of the innermost key that it is under."""
    yield repr(key), repr(stored)
    if isinstance(stored, (dict, Pairs)):
        for inner, it in dict(stored).items():
            yield from _leaves(inner, key)
            yield from _leaves(it, inner)
    elif isinstance(stored, (list, tuple)):
        for it in stored:
            yield from _leaves(it, key)


def _check_dataclasses_in(model: Any) -> None:
    """Pydantic leaves out the unknown fields of a dataclass.

    The program's own serializer may add them itself. Reading has marked the model if it does not.
    """
    serialized = serialized_fields(class_of(model))
    plain = [it for name, it in vars(model).items() if name not in serialized]
    for part in held_by([plain, model.model_extra], into_models=False):
        if layout_of(part):
            raise Misuse(
                f"a pydantic model would drop the stored fields that {type(part).__qualname__} "
                'does not have; keep them by making that a model with `extra="allow"`, or call '
                "`tx.drop_unknown_fields()` first"
            )


def whole(given: Any, converted: Any, hint: Any) -> Any:
    """What to store for plain data that has been `converted` to its declared type.

    It has the fields that the type lacks too, as it would in a map that converts nothing.
    """
    again, losses = losses_of(given, converted, hint) if converted is not given else (None, [])
    maps = [it[0] for it in maps_in(again, None)]
    for number, change, key, old, new, harm in losses:
        if change == "dropped" and type(key) is str and type(maps[number]) is dict:
            maps[number][key] = old
        elif change == "dropped" or again is None or _is_another_value(old, new):
            raise BadValue(f"to convert the value to its declared type would {harm}")
    return again if any(it[1] == "dropped" for it in losses) else converted


def _is_another_value(old: Any, new: Any) -> bool:
    """The text of a time, a UUID or a number is only respelled, which is what converting is for."""
    return type(old) is type(new) is str and not new[:1].isdigit()

"""Turning a stored value into the type that its reader names."""

from __future__ import annotations

import contextlib
import types
from collections.abc import Callable

from .. import _native
from .._errors import WrongType
from .._handle import Handle
from .._typing import Any
from .caches import per_type
from .codecs import Codec, codec_for, has_nanoseconds
from .hints import (
    BY_VALUE,
    COLLECTIONS,
    SCALARS,
    UNCHECKED,
    entry_hints,
    fields_of,
    hints_of,
    is_any,
    is_dataclass,
    is_enum,
    is_made_from,
    is_model,
    is_plain_type,
    item_hints,
    loaded,
    split,
)
from .losses import lost_keys
from .models import revive_model
from .parts import add_step, as_dict, copied, frozen
from .rounding import unrounded
from .simple import is_simple_dataclass
from .unchanged import note_inexact, note_precise
from .unions import best_fits, revive_union
from .unknown import mark_model, with_unknown
from .validating import construct, validated


def revive(value: Any, hint: Any) -> Any:
    """A stored value, as the type that `hint` describes. What needs no change is not checked."""
    if hint is None or value is None or (hint is type(value) and hint in SCALARS):
        return value
    kind, parts = split(hint)
    return _reader(kind)(value, kind, parts)


@per_type
def _reader(kind: Any) -> Callable[[Any, Any, tuple[Any, ...]], Any]:
    """The function that revives a value. It is also given the type's class and arguments."""
    if kind is types.UnionType:
        return _revive_union
    if kind is loaded("typing", "Literal"):
        return lambda value, _, parts: next((it for it in parts if is_stored_as(it, value)), value)
    if isinstance(kind, str) or hasattr(kind, "__forward_arg__"):
        raise WrongType(f"the type {kind!r} is only a name; give the class itself")
    if not isinstance(kind, type) or is_any(kind):
        return _leave
    if issubclass(kind, Handle):
        return lambda value, kind, parts: expect(value, kind).of(*parts)
    if codec := codec_for(kind):
        return lambda value, kind, _: _decode(value, kind, codec)
    if is_model(kind):
        return lambda value, kind, _: revive_model(value, kind)
    if is_dataclass(kind):
        return _revive_dataclass
    if is_enum(kind):
        return lambda value, kind, _: _revive_enum(value, kind)
    if issubclass(kind, dict):
        return _revive_dict
    if issubclass(kind, COLLECTIONS):
        return _revive_collection
    return _leave if kind in UNCHECKED else lambda value, kind, _: _revive_other(value, kind)


def _leave(value: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    return value


def _revive_union(value: Any, _: Any, parts: tuple[Any, ...]) -> Any:
    members = [part for part in parts if part is not type(None)]
    # In a dict's key, lists come back as tuples, so those do need a change.
    if len(members) > 1 and not isinstance(value, tuple) and all(map(is_plain_type, parts)):
        best_fits(value, members)  # This checks all of its parts, and none needs a change.
        return copied(value)
    return revive_union(value, members)


def _revive_dataclass(value: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    stored = as_dict(value) or expect({} if value == () else value, dict)
    hints, fields = hints_of(kind, parts), fields_of(kind)
    found = {}
    try:
        for name in fields:
            if name in stored:
                found[name] = revive(stored[name], hints.get(name))
    except WrongType as error:
        add_step(error, f".{name}")
        raise
    if hasattr(kind, "__pydantic_validator__"):
        made = _validate_dataclass(kind, stored, found)
    else:
        if not is_simple_dataclass(kind):
            note_inexact()
        try:
            made = construct(kind, found)
        except TypeError as error:
            raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from None
    if len(found) == len(stored):
        return made
    return with_unknown(made, {name: None if name in fields else it for name, it in stored.items()})


def _validate_dataclass(kind: Any, stored: dict[str, Any], found: dict[str, Any]) -> Any:
    """Pydantic drops the unknown keys of a `TypedDict` in it, and so may a validator."""

    def read(fields: dict[str, Any]) -> Any:
        return validated(kind, stored, copied(fields), construct)

    made = read(found)
    nested = {name: it for name, it in found.items() if type(it) in (dict, list)}
    if nested and (names := lost_keys(nested, made, lambda it: read(found | it))):
        mark_model(made, names)
    return made


def _revive_dict(stored: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    if kind is dict and not parts:
        return stored
    expect(stored, dict)
    hints, made = entry_hints(kind, parts), _make(kind)
    for key, item in stored.items():
        key_hint, item_hint = hints(key)
        try:
            made[revive(key, key_hint)] = revive(item, item_hint)
        except WrongType as error:
            add_step(error, f"[{key!r:.50}]")
            raise
    if len(made) < len(stored):
        raise WrongType(f"{stored!r} has keys that are equal once they are read")
    return made


def _revive_collection(items: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    parts = item_hints(len(expect(items, (list, tuple))), kind, parts)
    if len(parts) != len(items):
        raise WrongType(f"{items!r} does not have {len(parts)} items")
    revived: list[Any] = []
    try:
        revived.extend(map(revive, items, parts))
    except WrongType as error:
        add_step(error, f"[{len(revived)}]")
        raise
    if not issubclass(kind, (set, frozenset)):
        return getattr(kind, "_make", kind)(revived)
    note_inexact()  # A set is stored in an order of its own.
    made = kind(map(frozen, revived))
    if len(made) < len(items) and len(made) < len(set(map(repr, items))):
        raise WrongType(f"{items!r} has items that are equal once they are read; read it as a list")
    return made


def _revive_enum(value: Any, kind: Any) -> Any:
    by_value = issubclass(kind, BY_VALUE)
    try:
        member = kind(value) if by_value else kind[value]
    except (KeyError, TypeError, ValueError):
        raise WrongType(f"{value!r} is not a {kind.__qualname__}") from None
    if (member._value_ if by_value else member._name_) != value:
        note_inexact()  # It is an alias, or the enum's `_missing_` has chosen a member.
    return member


def _revive_other(value: Any, kind: Any) -> Any:
    """Reads a class that has no stored form of its own, such as a subclass of `str`."""
    if is_made_from(kind, value):
        made = unrounded(value, _make(kind, value))
        if _native.as_stored(made) != value:
            note_inexact()
        return made
    # Pydantic makes its own types, such as `EmailStr`, from whatever is stored.
    if kind in type(value).__mro__ or hasattr(kind, "__get_pydantic_core_schema__"):
        return value
    with contextlib.suppress(TypeError):  # A protocol cannot be tested for.
        if isinstance(value, kind):
            return value
    raise WrongType(
        f"{value!r} cannot be read as a {kind.__qualname__}; name a dataclass or a union of them, "
        "or see `tessel.register_codec`"
    )


def _decode(value: Any, kind: Any, codec: Codec) -> Any:
    stored = revive(value, codec.stored_as)
    try:
        made = codec.decode(kind, stored)
    except Exception as error:
        raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from error
    if not codec.is_standard:
        note_inexact()
    elif codec.encode(made) != stored:
        note_inexact()
        if has_nanoseconds(codec, stored):
            note_precise(made, copied(stored))
    return made


def _make(kind: Any, *arguments: Any) -> Any:
    try:
        return kind(*arguments)
    except (TypeError, ValueError) as error:
        raise WrongType(f"a {kind.__qualname__} cannot be made from the value: {error}") from error


def expect(value: Any, kind: Any) -> Any:
    if not isinstance(value, kind):
        raise WrongType(f"{value!r} is not of the type that it was read as")
    return value


def is_stored_as(literal: Any, value: Any) -> bool:
    stored = _native.as_stored(literal)
    return type(stored) is type(value) and stored == value

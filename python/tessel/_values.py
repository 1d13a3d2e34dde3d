"""Python's richer types, as the plain ones that MessagePack has, and back.

A stored value does not say what class it came from, so reading one never runs code of the writer's
choosing, and Rust sees an ordinary struct. The reader gives the type, as an annotation.
"""

from __future__ import annotations

import contextlib
import functools
import sys
import types
from collections import abc

from . import _native
from ._codecs import Codec, codec_for
from ._errors import BadValue, WrongType
from ._handle import Handle
from ._typing import Any
from ._unknown import class_of, layout_of, with_unknown

_COLLECTIONS = (list, tuple, set, frozenset)
_CONCRETE: dict[Any, type] = {
    **dict.fromkeys((abc.Sequence, abc.MutableSequence, abc.Collection, abc.Iterable), list),
    **dict.fromkeys((abc.Mapping, abc.MutableMapping), dict),
    **dict.fromkeys((abc.Set, abc.MutableSet), set),
}
#: What else a stored value may be, when it was written as one of these types.
_STORED_AS = {float: int, bytearray: bytes}
_NO_FIT = float("inf")


def simplify(value: Any) -> Any:
    """Converts a value that cannot be stored as it is, by one step towards one that can."""
    kind = class_of(value)
    if isinstance(value, Handle):
        return value._reference
    if codec := codec_for(kind):
        return codec.encode(value)
    if _is_model(kind):
        return value.model_dump(by_alias=False, round_trip=True)
    if _is_dataclass(kind):
        return layout_of(value) | {name: getattr(value, name) for name in _fields(kind)}
    if _is_enum(kind):
        if value.name not in kind.__members__:
            raise BadValue(f"{value!r} has no name to be stored by; use an `IntFlag`")
        return value.name
    if isinstance(value, (set, frozenset)):
        # In order, so that the same set is always the same bytes.
        return sorted(value, key=lambda item: repr(_in_order(item)))
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    raise BadValue(
        f"type {kind.__qualname__} cannot be stored; use None, bool, int, float, str, bytes, "
        "list, tuple, set, dict, an enum, a dataclass, a pydantic model, a handle, a datetime, "
        "Decimal or UUID, or see `tessel.register_codec`"
    )


def type_of(value: Any) -> Any:
    """The type that reading `value` back would otherwise lose, if any."""
    kind = class_of(value)
    is_lost = _is_dataclass(kind) or _is_enum(kind) or issubclass(kind, (tuple, set, frozenset))
    return kind if is_lost or _is_model(kind) or codec_for(kind) else None


def revive(value: Any, hint: Any) -> Any:
    """A stored value, as the type that `hint` describes. What needs no change is not checked."""
    if hint is None or value is None:
        return value
    kind, parts = _split(hint)
    if kind is types.UnionType:
        return _revive_union(value, [part for part in parts if part is not type(None)])
    if not isinstance(kind, type):
        return value
    if issubclass(kind, Handle):
        return _expect(value, kind).of(*parts)
    if codec := codec_for(kind):
        return _decode(value, kind, codec)
    if _is_model(kind):
        return _revive_model(value, kind)
    if _is_dataclass(kind):
        return _revive_dataclass(value, kind)
    if _is_enum(kind):
        return _revive_enum(value, kind)
    if kind is dict and parts:
        items = _expect(value, dict).items()
        return {revive(key, parts[0]): revive(item, parts[1]) for key, item in items}
    if issubclass(kind, _COLLECTIONS):
        return _revive_collection(_expect(value, (list, tuple)), kind, parts)
    return value


def check_unions(value: Any, hint: Any) -> Any:
    """Returns `value`, unless a union in `hint` would keep it from being read back."""
    if hint is not None and _has_union(hint):
        try:
            revive(_native.as_stored(value), hint)
        except WrongType as error:
            raise BadValue(f"the value could not be read back: {error}") from None
    return value


def frozen(value: Any) -> Any:
    """With its lists as tuples, as a key must have had them."""
    return tuple(map(frozen, value)) if isinstance(value, list) else value


def _revive_union(value: Any, members: list[Any]) -> Any:
    """Reads `value` as the union's best-fitting member. No fit, or a tie, is an error."""
    if len(members) == 1:
        return revive(value, members[0])
    misfits = [_misfit(value, member) for member in members]
    best = [it for it, misfit in zip(members, misfits, strict=True) if misfit == min(misfits)]
    if min(misfits) == _NO_FIT:
        raise WrongType(f"{value!r} is none of {members}")
    first, *others = (revive(value, member) for member in best)
    if any(
        type(other) is not type(first) or other != first for other in others if other is not first
    ):
        raise WrongType(
            f"{value!r} could be any of {best}, as a stored value does not name its class; "
            'use dataclasses, each with a field such as `kind: Literal["refund"] = "refund"`'
        )
    return first


def _misfit(value: Any, hint: Any) -> float:
    """How unlike a stored value is to one of the type `hint`, from 0 to `_NO_FIT`."""
    kind, parts = _split(hint)
    if kind is types.UnionType:
        return min(_misfit(value, part) for part in parts)
    if kind is _loaded("typing", "Literal"):
        fits = any(type(it) is type(value) and it == value for it in map(_native.as_stored, parts))
    elif not isinstance(kind, type) or kind in (object, _loaded("typing", "Any")):
        fits = True
    elif _is_record(kind) and not codec_for(kind):
        return _record_misfit(value, kind)
    elif _is_enum(kind) or _is_model(kind) or codec_for(kind):
        with contextlib.suppress(WrongType):
            return _NO_FIT if revive(value, kind) is None else 0
        fits = False
    elif issubclass(kind, dict) and isinstance(value, dict):
        pairs = value.items() if len(parts) == 2 else ()
        return sum(_misfit(key, parts[0]) + _misfit(item, parts[1]) for key, item in pairs)
    elif issubclass(kind, _COLLECTIONS) and isinstance(value, (list, tuple)):
        hints = _item_hints(len(value), kind, parts)
        return sum(map(_misfit, value, hints)) if len(hints) == len(value) else _NO_FIT
    else:
        fits = kind in type(value).__mro__ or type(value) is _STORED_AS.get(kind)
    return 0 if fits else _NO_FIT


def _record_misfit(value: Any, kind: Any) -> float:
    """The names of the fields count for more than their types, which Python does not enforce."""
    stored, hints, fields = _as_dict(value), _hints(kind), _fields(kind)
    if stored is None:
        return _NO_FIT
    misfits = {name: _misfit(stored[name], hints.get(name)) for name in fields if name in stored}
    tags = [name for name in misfits if _split(hints.get(name))[0] is _loaded("typing", "Literal")]
    # With no tag, unknown fields could as well mean a member that a newer program has added.
    is_other = any(misfits[name] for name in tags) if tags else len(stored) > len(misfits)
    missing = [field for name, field in fields.items() if name not in stored]
    if is_other or any(map(_is_required, missing)):
        return _NO_FIT
    return len(missing) + sum(min(it, 1) for it in misfits.values()) / (len(misfits) + 1)


@functools.lru_cache(maxsize=1024)
def _has_union(hint: Any) -> bool:
    """Whether reading as `hint` may involve a choice between types."""
    pending, seen = [hint], set()
    while pending:
        kind, parts = _split(pending.pop())
        if kind is types.UnionType and len(parts) - (type(None) in parts) > 1:
            return True
        if isinstance(kind, type) and issubclass(kind, Handle):
            continue
        pending.extend(parts)
        if (_is_dataclass(kind) or hasattr(kind, "_fields")) and kind not in seen:
            seen.add(kind)
            with contextlib.suppress(WrongType):  # Reading it will say so.
                pending.extend(_hints(kind).values())
    return False


def _split(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    """A type's class and its arguments. Every union has the class `UnionType`."""
    if hasattr(hint, "__metadata__"):  # Annotated
        return _split(hint.__origin__)
    if hasattr(hint, "__supertype__"):  # NewType
        return _split(hint.__supertype__)
    kind, parts = getattr(hint, "__origin__", hint), getattr(hint, "__args__", ())
    if isinstance(hint, types.UnionType) or kind is _loaded("typing", "Union"):
        return types.UnionType, parts
    return (_CONCRETE.get(kind, kind) if isinstance(kind, type) else kind), parts


def _as_dict(value: Any) -> dict[Any, Any] | None:
    """A stored record. As the key of a dict, one comes back as a tuple of pairs."""
    if isinstance(value, tuple) and all(isinstance(it, tuple) and len(it) == 2 for it in value):
        return dict(value)
    return value if isinstance(value, dict) else None


def _in_order(item: Any) -> Any:
    """A stand-in for sorting a set's item. Equal items have stand-ins with the same `repr`."""
    if isinstance(item, (set, frozenset)):
        return tuple(sorted(map(_in_order, item), key=repr))
    if codec_for(type(item)) or _is_model(type(item)):
        return _native.as_stored(item)
    if _is_dataclass(type(item)):
        item = tuple(simplify(item).values())
    return tuple(map(_in_order, item)) if isinstance(item, tuple) else item


def _revive_dataclass(value: Any, kind: Any) -> Any:
    stored = _as_dict(value) or _expect({} if value == () else value, dict)
    hints, fields = _hints(kind), _fields(kind)
    found = {name: revive(stored[name], hints.get(name)) for name in fields if name in stored}
    try:
        made = kind(**{name: it for name, it in found.items() if fields[name].init})
    except TypeError as error:
        raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from None
    for name in found:
        if not fields[name].init:
            object.__setattr__(made, name, found[name])
    if len(found) == len(stored):
        return made
    return with_unknown(made, {name: None if name in fields else it for name, it in stored.items()})


def _revive_model(value: Any, kind: Any) -> Any:
    """Pydantic has the last word, but it knows neither codecs, handles nor how enums are stored."""

    def prepared(stored: Any, name: str) -> Any:
        try:
            return revive(stored, _hints(kind).get(name))
        except WrongType:
            return stored  # The model may have a serializer and a validator of its own.

    if kind.__pydantic_root_model__:
        value = prepared(value, "root")
    elif (stored := _as_dict(value)) is not None:
        value = {name: prepared(it, name) for name, it in stored.items()}
    try:
        return kind.model_validate(value, by_alias=False, by_name=True)
    except ValueError as error:
        raise WrongType(f"the value is not a {kind.__qualname__}: {error}") from error


def _decode(value: Any, kind: Any, codec: Codec) -> Any:
    stored = revive(value, codec.stored_as)
    try:
        return codec.decode(kind, stored)
    except Exception as error:
        raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from error


def _revive_enum(value: Any, kind: Any) -> Any:
    """An enum that is also an int or a str was stored as that, and any other by its name."""
    try:
        by_value = issubclass(kind, (int, str))
        return kind(value) if by_value else kind[value]
    except (KeyError, TypeError, ValueError):
        raise WrongType(f"{value!r} is not a {kind.__qualname__}") from None


def _item_hints(count: int, kind: Any, parts: tuple[Any, ...]) -> tuple[Any, ...]:
    """The type of each item of a collection that has `count`. A tuple's may be more or fewer."""
    if hasattr(kind, "_fields"):
        return tuple(_hints(kind).get(name) for name in kind._fields)
    if kind is not tuple or not parts or parts[-1] is ...:
        return (parts[0] if parts else None,) * count
    return parts


def _revive_collection(items: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    parts = _item_hints(len(items), kind, parts)
    if len(parts) != len(items):
        raise WrongType(f"{items!r} does not have {len(parts)} items")
    revived = map(revive, items, parts)
    if issubclass(kind, (set, frozenset)):
        revived = map(frozen, revived)
    return getattr(kind, "_make", kind)(revived)


def _expect(value: Any, kind: Any) -> Any:
    if not isinstance(value, kind):
        raise WrongType(f"{value!r} is not of the type that it was read as")
    return value


def _is_dataclass(kind: type) -> bool:
    return hasattr(kind, "__dataclass_fields__")


def _is_model(kind: type) -> bool:
    """Whether it is a pydantic model."""
    return hasattr(kind, "__pydantic_root_model__")


def _is_record(kind: Any) -> bool:
    """Whether it is stored as a map from the names of its fields."""
    return _is_dataclass(kind) or (_is_model(kind) and not kind.__pydantic_root_model__)


def _is_required(field: Any) -> bool:
    if hasattr(field, "is_required"):
        return field.is_required()
    return field.init and field.default is field.default_factory


def _is_enum(kind: type) -> bool:
    return isinstance(kind, _loaded("enum", "EnumMeta"))


def _loaded(module: str, name: str) -> Any:
    """A program that has not imported a module has nothing from it, and need not pay for it."""
    return getattr(sys.modules.get(module), name, ())


@functools.lru_cache(maxsize=1024)
def _fields(kind: Any) -> dict[str, Any]:
    if _is_model(kind):
        return dict(kind.model_fields)
    import dataclasses

    return {field.name: field for field in dataclasses.fields(kind)}


@functools.lru_cache(maxsize=1024)
def _hints(kind: Any) -> dict[str, Any]:
    if _is_model(kind):
        kind.model_rebuild(raise_errors=False)  # It may refer to classes that were defined later.
        return {name: field.annotation for name, field in kind.model_fields.items()}
    import typing

    try:
        return typing.get_type_hints(kind, localns={kind.__name__: kind})
    except NameError as error:
        raise WrongType(f"the annotations of {kind.__qualname__} cannot be read: {error}") from None

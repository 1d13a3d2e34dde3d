"""Python's richer types, as the plain ones that MessagePack has, and back.

A stored value does not say what class it came from, so reading one never runs code of the writer's
choosing, and Rust sees an ordinary struct. The reader gives the type, as an annotation.
"""

from __future__ import annotations

import functools
import sys
import types

from ._errors import BadValue, WrongType
from ._handle import Handle
from ._typing import Any

_COLLECTIONS = (list, tuple, set, frozenset)


def simplify(value: Any) -> Any:
    """One step towards what can be stored, for a value that cannot be as it is."""
    kind: Any = type(value)
    if isinstance(value, Handle):
        return value._reference
    if _is_dataclass(kind):
        return {name: getattr(value, name) for name in _fields(kind)}
    if _is_enum(kind):
        return value.name
    if isinstance(value, (set, frozenset)):
        # In order, so that the same set is always the same bytes.
        return sorted(value, key=repr)
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    raise BadValue(
        f"type {kind.__qualname__} cannot be stored; use None, bool, int, float, str, bytes, "
        "list, tuple, set, dict, an enum, a dataclass or a handle"
    )


def type_of(value: Any) -> Any:
    """The type that reading `value` back would otherwise lose, if any."""
    kind = type(value)
    is_lost = _is_dataclass(kind) or _is_enum(kind) or issubclass(kind, (tuple, set, frozenset))
    return kind if is_lost else None


def revive(value: Any, hint: Any) -> Any:
    """A stored value, as the type that `hint` describes. What needs no change is not checked."""
    if hint is None or value is None:
        return value
    kind, parts = getattr(hint, "__origin__", hint), getattr(hint, "__args__", ())
    if isinstance(hint, types.UnionType) or kind is _loaded("typing", "Union"):
        return _revive_any(value, [part for part in parts if part is not type(None)])
    if not isinstance(kind, type):
        return value
    if issubclass(kind, Handle):
        return _expect(value, kind).of(*parts)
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


def frozen(value: Any) -> Any:
    """With its lists as tuples, as a key must have had them."""
    return tuple(map(frozen, value)) if isinstance(value, list) else value


def _revive_any(value: Any, hints: list[Any]) -> Any:
    """The first that fits. Those that would fit anything go last."""
    for hint in hints:
        try:
            if (revived := revive(value, hint)) is not value:
                return revived
        except WrongType:
            if len(hints) == 1:
                raise
    return value


def _revive_dataclass(value: Any, kind: Any) -> Any:
    # As the key of a dict, one comes back as a tuple of pairs.
    stored = dict(value) if isinstance(value, tuple) else _expect(value, dict)
    hints, fields = _hints(kind), _fields(kind)
    found = {name: revive(stored[name], hints.get(name)) for name in fields if name in stored}
    try:
        made = kind(**{name: it for name, it in found.items() if fields[name].init})
    except TypeError as error:
        raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from None
    for name in found:
        if not fields[name].init:
            object.__setattr__(made, name, found[name])
    return made


def _revive_enum(value: Any, kind: Any) -> Any:
    """One that is also an int or a str was stored as that, and any other by its name."""
    try:
        by_value = issubclass(kind, (int, str))
        return kind(value) if by_value else kind[value]
    except (KeyError, TypeError, ValueError):
        raise WrongType(f"{value!r} is not a {kind.__qualname__}") from None


def _revive_collection(items: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    if hasattr(kind, "_fields"):
        parts = tuple(_hints(kind).get(name) for name in kind._fields)
    elif kind is not tuple or not parts or parts[-1] is ...:
        parts = (parts[0] if parts else None,) * len(items)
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


def _is_enum(kind: type) -> bool:
    return isinstance(kind, _loaded("enum", "EnumMeta"))


def _loaded(module: str, name: str) -> Any:
    """A program that has not imported a module has nothing from it, and need not pay for it."""
    return getattr(sys.modules.get(module), name, ())


@functools.lru_cache(maxsize=1024)
def _fields(kind: Any) -> dict[str, Any]:
    import dataclasses

    return {field.name: field for field in dataclasses.fields(kind)}


@functools.lru_cache(maxsize=1024)
def _hints(kind: type) -> dict[str, Any]:
    import typing

    try:
        return typing.get_type_hints(kind, localns={kind.__name__: kind})
    except NameError as error:
        raise WrongType(f"the annotations of {kind.__qualname__} cannot be read: {error}") from None

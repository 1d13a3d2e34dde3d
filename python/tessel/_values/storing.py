"""Turning the program's values into the plain ones that MessagePack has."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable

from .. import _native
from .._errors import BadValue
from .._handle import Handle
from .._running import is_from_signal
from .._typing import Any
from .caches import per_type
from .codecs import codec_for, mark_of_codec
from .hints import fields_of, is_dataclass, is_enum, is_model
from .parts import Pairs, attributes_of, holds_iterator
from .simple import is_simple, is_simple_model
from .unchanged import note_set, precise_form
from .unknown import class_of, has_layout, layout_of

#: Stands for a part that cannot be stored, in a value that is only compared.
UNSTORABLE = "what cannot be stored"


class Spellings:
    """Forms of one key. A map uses the first that has an entry, and otherwise the last."""

    def __init__(self, *forms: Any) -> None:
        self.forms = forms


class Rounded(Spellings):
    """A key that has times with nanoseconds, and the same without. A map never uses the second."""


@per_type
def simplifier_of(kind: Any) -> Callable[[Any], Any] | tuple[str, ...]:
    """Tells the native encoder how to store a class that cannot be stored as it is.

    That is either the names of the fields to store, or a function that converts a value by one step
    towards one that can be stored.
    """
    if issubclass(kind, Handle):
        return lambda handle: handle._reference
    if kind is Pairs:
        return dict
    if issubclass(kind, Spellings):
        return lambda key: key.forms
    if codec := codec_for(kind):
        return lambda value: precise_form(value) or codec.encode(value)
    if is_model(kind):
        return _simplify_model
    if is_dataclass(kind):
        has_only_fields = not hasattr(kind, "__pydantic_validator__") and not has_layout(kind)
        return tuple(fields_of(kind)) if has_only_fields else _simplify_dataclass
    return _simplify_enum if is_enum(kind) else _simplify_other


@per_type
def trial_simplifier_of(kind: Any) -> Callable[[Any], Any] | tuple[str, ...]:
    """As `simplifier_of`, for a value that has been read and is only to be compared.

    What cannot be stored gives its parts, which can, or else `UNSTORABLE`.
    """
    if isinstance(simplify := simplifier_of(kind), tuple):
        return simplify
    is_dumped = simplify is _simplify_model
    may_hold_iterator = is_dumped and not is_simple_model(kind)

    def attempt(value: Any) -> Any:
        try:
            if not is_dumped:
                return simplify(value)
            if not (may_hold_iterator and holds_iterator(value)):
                return value.model_dump(by_alias=False, round_trip=True, warnings=False)
        except Exception as error:  # A serializer or a codec may raise anything.
            if is_from_signal(error):
                raise
        if is_dumped:
            return attributes_of(value)
        return list(value) if isinstance(value, deque) else UNSTORABLE

    return attempt


def _simplify_model(model: Any) -> Any:
    if not is_simple(model, type(model)) and holds_iterator(model):
        raise BadValue(
            f"{type(model).__qualname__} holds an iterator or an `Iterable`, which can be used "
            "only once, but a transaction may run again; declare it as a `list`"
        )
    return model.model_dump(by_alias=False, round_trip=True)


def _simplify_dataclass(record: Any) -> Any:
    return layout_of(record) | {name: getattr(record, name) for name in fields_of(class_of(record))}


def _simplify_enum(member: Any) -> Any:
    if member._name_ not in type(member)._member_map_:
        raise BadValue(f"{member!r} has no name to be stored by; use an `IntFlag`")
    return member._name_


def _simplify_other(value: Any) -> Any:
    if isinstance(value, (set, frozenset)):
        # In order, so that the same set is always the same bytes. A map finds the entries of
        # earlier versions by this order, so it must not change.
        note_set(items := sorted(value, key=lambda item: repr(_in_order(item))))
        return items
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    kind = type(value)
    raise BadValue(
        f"type {kind.__qualname__} cannot be stored; use None, bool, int, float, str, bytes, "
        "list, tuple, set, dict, an enum, a dataclass, a pydantic model, a handle, a datetime, "
        "Decimal or UUID, or see `tessel.register_codec`"
    )


def mark_of(value: Any) -> str | None:
    """What a map must be told of this part of a key, to find it by any key that is equal."""
    if isinstance(value, Spellings):
        return "rounded" if type(value) is Rounded else "spellings"
    is_set = isinstance(value, (set, frozenset)) and not codec_for(type(value))
    return "set" if is_set else mark_of_codec(type(value))


def type_of(value: Any) -> Any:
    """The type that reading `value` back would otherwise lose, if any."""
    kind = class_of(value)
    is_lost = is_dataclass(kind) or is_enum(kind) or issubclass(kind, (tuple, set, frozenset))
    return kind if is_lost or is_model(kind) or codec_for(kind) else None


def _in_order(item: Any) -> Any:
    """A stand-in for sorting a set's item. Equal items have stand-ins with the same `repr`."""
    if isinstance(item, (set, frozenset)):
        return tuple(sorted(map(_in_order, item), key=repr))
    if codec_for(type(item)) or is_model(type(item)):
        return _native.as_stored(item)
    if is_dataclass(type(item)):
        item = tuple(_simplify_dataclass(item).values())
    return tuple(map(_in_order, item)) if isinstance(item, tuple) else item

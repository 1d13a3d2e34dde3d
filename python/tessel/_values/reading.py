"""Turning a stored value into the type that its reader names.

Each type gets a plan once, which the extension runs (`src/reader.rs`). That walks the value, and
calls back here for what runs the program's own code, for what is rare, and to word an error.
"""

from __future__ import annotations

import contextlib
import types
from functools import partial

from .. import _native
from .._errors import WrongType
from .._handle import Handle
from .._native import Plan, Reader
from .._typing import Any
from .caches import per_type
from .codecs import Codec, codec_for, has_nanoseconds, text_form
from .hints import (
    BY_VALUE,
    COLLECTIONS,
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
    is_resolved,
    is_typed_dict,
    items_of,
    loaded,
    split,
    type_with,
)
from .models import revive_model
from .parts import Pairs, add_step, copied, frozen
from .rounding import unrounded
from .simple import is_simple_dataclass
from .unchanged import note_inexact, note_precise
from .unions import best_fits, revive_union
from .unknown import with_unknown
from .validating import construct, validated


def revive(value: Any, hint: Any) -> Any:
    """A stored value, as the type that `hint` describes. It notes no loss: see `losses`."""
    return value if hint is None else reader_of(hint).read(value)


@per_type
def reader_of(hint: Any) -> Reader:
    return Reader(partial(_plan, hint), partial(_check_none, hint))


def _check_none(hint: Any) -> None:
    if not _has_none(hint):
        name = getattr(hint, "__qualname__", hint)
        raise WrongType(f"None is not a {name}; add `| None` to the type if it may be absent")


def _has_none(hint: Any) -> bool:
    kind, parts = split(hint)
    if kind is types.UnionType:
        return any(map(_has_none, parts))
    if kind is loaded("typing", "Literal"):
        return None in parts
    if not isinstance(kind, type) or is_any(kind) or kind in UNCHECKED:
        return kind is not dict or not parts
    try:
        return isinstance(None, kind)
    except TypeError:  # A protocol cannot be tested for.
        return not is_typed_dict(kind)


def _plan(hint: Any) -> tuple[Plan, bool]:
    """How to read a value that is not None, and whether that will hold for later values too."""
    kind, parts = split(hint)
    members = [part for part in parts if part is not type(None)] if kind is types.UnionType else []
    plan, is_final = _plan(members[0]) if len(members) == 1 else (_plan_class(kind, parts), True)
    return plan, is_final and is_resolved(hint)


def _plan_class(kind: Any, parts: tuple[Any, ...]) -> Plan:
    if kind is types.UnionType:
        return Plan.call(partial(_revive_union, parts))
    if kind is loaded("typing", "Literal"):
        known = {it: it for it in parts} if all(type(it) is str for it in parts) else {}
        return Plan.table(partial(_revive_literal, parts), known)
    if isinstance(kind, str) or hasattr(kind, "__forward_arg__"):
        raise WrongType(f"the type {kind!r} is only a name; give the class itself")
    if not isinstance(kind, type) or is_any(kind):
        return Plan.stored()
    if issubclass(kind, Handle):
        return Plan.call(lambda value: expect(value, kind).of(*parts))
    if codec := codec_for(kind):
        decode, form = partial(_decode, kind, codec), text_form(kind)
        return Plan.text(decode, *form) if form else Plan.call(decode)
    if is_model(kind):
        return Plan.call(lambda value: revive_model(value, kind))
    if is_dataclass(kind):
        return _plan_dataclass(kind, parts)
    if is_enum(kind):
        return Plan.table(partial(_revive_enum, kind), _exact_members(kind))
    if issubclass(kind, dict) and (parts or kind is not dict):
        return Plan.entries(_Dict(kind, parts))
    if issubclass(kind, COLLECTIONS):
        return Plan.items(_Collection(kind, parts), kind is list)
    return Plan.stored() if kind in UNCHECKED else Plan.call(partial(_revive_other, kind))


def _plan_dataclass(kind: Any, parts: tuple[Any, ...]) -> Plan:
    if not is_simple_dataclass(kind):
        return Plan.fields(_Dataclass(kind, parts), None, False)
    code = kind.__init__.__code__
    is_positional = code.co_varnames[1 : code.co_argcount] == tuple(fields_of(kind))
    return Plan.fields(_Dataclass(kind, parts), kind, is_positional)


class _Helper:
    """What the plan of a type with parts calls back.

    `parts` gives the readers of the parts, and is called once. `admit` checks a stored value that
    is not of the usual class. `locate` notes which part an error is about. `misfit` gives the error
    for parts that do not make a whole, and `make` gives the whole.
    """

    def __init__(self, kind: Any, arguments: tuple[Any, ...]) -> None:
        self.kind, self.arguments = kind, arguments


class _Dataclass(_Helper):
    def parts(self) -> dict[str, Reader]:
        hints = hints_of(self.kind, self.arguments)
        return {
            name: reader_of(type_with(hints.get(name), field.default))
            for name, field in fields_of(self.kind).items()
        }

    def admit(self, value: Any) -> Any:
        return expect(dict(value) if type(value) is Pairs else value, dict)

    def locate(self, error: WrongType, name: str) -> None:
        add_step(error, f".{name}")

    def misfit(self, value: Any, error: TypeError) -> WrongType:
        return WrongType(f"{value!r} is not a {self.kind.__qualname__}: {error}")

    def make(self, value: Any, stored: dict[Any, Any], found: dict[str, Any]) -> Any:
        if not is_simple_dataclass(kind := self.kind):
            # Its own code may edit what `found` shares with `stored`, even inside another record.
            stored.update({key: copied(it) for key, it in stored.items()})
        if hasattr(kind, "__pydantic_validator__"):
            made = validated(kind, stored, copied(found), construct)
        else:
            if not is_simple_dataclass(kind):
                note_inexact()
            try:
                made = construct(kind, found)
            except TypeError as error:
                raise self.misfit(value, error) from None
        if len(found) == len(stored):
            return made
        return with_unknown(made, {key: None if key in found else it for key, it in stored.items()})


class _Dict(_Helper):
    def parts(self) -> tuple[Reader, Reader | dict[str, Reader]]:
        if is_typed_dict(self.kind):
            hints = hints_of(self.kind, self.arguments)
            return reader_of(None), {key: reader_of(hint) for key, hint in hints.items()}
        keys, values = entry_hints(self.kind, self.arguments)(None)
        return reader_of(keys), reader_of(values)

    def empty(self, stored: Any) -> Any:
        """The dict that is to be filled from `stored`."""
        expect(stored, dict)
        if self.kind is not dict and not is_typed_dict(self.kind):
            note_inexact()
        return _make(self.kind)

    def locate(self, error: WrongType, key: Any) -> None:
        add_step(error, f"[{key!r:.50}]")

    def misfit(self, stored: Any) -> WrongType:
        return WrongType(f"{stored!r} has keys that are equal once they are read")


class _Collection(_Helper):
    def parts(self) -> Reader | list[Reader]:
        hints, is_repeated = items_of(self.kind, self.arguments)
        return reader_of(hints[0]) if is_repeated else list(map(reader_of, hints))

    def admit(self, stored: Any) -> None:
        if type(expect(stored, (list, tuple, Pairs))) is Pairs:
            note_inexact()

    def locate(self, error: WrongType, index: int) -> None:
        add_step(error, f"[{index}]")

    def misfit(self, stored: Any, count: int) -> WrongType:
        return WrongType(f"{stored!r} does not have {count} items")

    def make(self, stored: Any, items: list[Any]) -> Any:
        if not issubclass(self.kind, (set, frozenset)):
            if self.kind is not tuple:
                note_inexact()
            elif type(stored) is Pairs and stored == tuple(items):
                return stored  # A plain tuple would be stored as a list.
            return getattr(self.kind, "_make", self.kind)(items)
        note_inexact()  # A set is stored in an order of its own.
        made = self.kind(map(frozen, items))
        if len(made) < len(stored) and len(made) < len(set(map(repr, stored))):
            raise WrongType(
                f"{stored!r} has items that are equal once they are read; read it as a list"
            )
        return made


def _revive_literal(parts: tuple[Any, ...], value: Any) -> Any:
    for literal in parts:
        if is_stored_as(literal, value):
            return literal
    raise WrongType(f"{value!r:.100} is not one of {parts!r}")


def _revive_union(parts: tuple[Any, ...], value: Any) -> Any:
    members = [part for part in parts if part is not type(None)]
    # In a dict's key, lists come back as tuples, so those do need a change.
    if not isinstance(value, (tuple, Pairs)) and all(map(is_plain_type, parts)):
        best_fits(value, members)  # This checks all of its parts, and none needs a change.
        return copied(value)
    return revive_union(value, members)


def _exact_members(kind: Any) -> dict[Any, Any]:
    """An enum's members, by the text or integer that each is both stored as and read from."""
    if type(kind) is not loaded("enum", "EnumMeta"):
        return {}
    if not issubclass(kind, BY_VALUE):
        return {name: it for name, it in kind._member_map_.items() if it._name_ == name}
    members = vars(kind)["_value2member_map_"].copy().items()
    return {value: it for value, it in members if type(value) in (int, str) and it._value_ == value}


def _revive_enum(kind: Any, value: Any) -> Any:
    by_value = issubclass(kind, BY_VALUE)
    try:
        member = kind(value) if by_value else kind[value]
    except (KeyError, TypeError, ValueError):
        raise WrongType(f"{value!r} is not a {kind.__qualname__}") from None
    if (member._value_ if by_value else member._name_) != value:
        note_inexact()  # It is an alias, or the enum's `_missing_` has chosen a member.
    return member


def _revive_other(kind: Any, value: Any) -> Any:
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


def _decode(kind: Any, codec: Codec, value: Any) -> Any:
    stored = revive(value if codec.is_standard else copied(value), codec.stored_as)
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

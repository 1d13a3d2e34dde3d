"""Recognising a value that is sure to read back equal, so that its write need not be read back.

A type is simple if reading it runs none of the program's code and makes no choice. Each such type
has a pattern, which is made once, for the values that have just the classes that the type declares.
Anything in doubt does not match, which only costs time.
"""

from __future__ import annotations

import types
from collections.abc import Iterable

from .. import _native
from .._handle import Handle
from .._native import Pattern
from .._typing import Any
from .aliases import fields_of as schema_fields
from .aliases import parts_of as schema_parts
from .caches import per_type
from .codecs import codec_for
from .hints import (
    BY_VALUE,
    SCALARS,
    fields_of,
    hints_of,
    is_any,
    is_dataclass,
    is_enum,
    is_model,
    loaded,
    split,
)

_NOTHING = Pattern.any_of([])
_UNTYPED = Pattern.passing(lambda it: _native.is_plain(it, DEPTH) or isinstance(it, Handle))

#: No stored value is nested more deeply.
DEPTH = 128
#: All that the schema and the configuration of a simple pydantic model may have.
_SCHEMA_TYPES = frozenset(
    "any bool bytes date datetime decimal default definition-ref definitions dict enum float "
    "frozenset int is-instance list literal model model-field model-fields none nullable set str "
    "time timedelta tuple uuid".split()
)
_SCHEMA_KEYS = frozenset(
    "cls config default default_factory default_factory_takes_data definitions expected fields "
    "frozen generic_origin items_schema keys_schema members metadata microseconds_precision "
    "model_name ref schema schema_ref sub_type type values_schema variadic_item_index".split()
)
#: These only check a value.
_CONSTRAINTS = frozenset(
    "allow_inf_nan decimal_places ge gt le lt max_digits max_length min_length multiple_of "
    "pattern".split()
)
_CONFIG_KEYS = frozenset("extra_fields_behavior title validate_by_alias validate_by_name".split())


def is_simple(value: Any, hint: Any) -> bool:
    """Whether reading `value` back as `hint` is sure to give it again."""
    return (hint is None and _native.is_plain(value, DEPTH)) or _pattern_of(hint).matches(value)


def are_simple(values: list[Any], hint: Any) -> bool:
    """The same, for all of these."""
    is_plain = hint is None and _native.is_plain(values, DEPTH)
    return is_plain or all(map(_pattern_of(hint).matches, values))


@per_type
def is_simple_model(kind: Any) -> bool:
    """Whether pydantic only checks its fields' types and constraints, as in each model in it."""
    if not kind.__pydantic_complete__:
        return False
    pending: list[Any] = [dict(kind.__pydantic_core_schema__)]
    while pending:
        if isinstance(node := pending.pop(), list):
            pending += node
        elif isinstance(node, dict):
            keys = {key for key, it in node.items() if it is not False and it != []}
            config = node.get("config", {})
            if node.get("type") not in _SCHEMA_TYPES or keys - _SCHEMA_KEYS - _CONSTRAINTS:
                return False
            if config.keys() - _CONFIG_KEYS or config.get("extra_fields_behavior") == "allow":
                return False
            pending += (*schema_fields(node).values(), *schema_parts(node, {}))
            pending += node.get("definitions", ())
    return True


@per_type
def _pattern_of(hint: Any) -> Pattern:
    if is_any(hint):
        return Pattern.passing(_has_only_simple_records)
    try:
        return _pattern(hint, ())
    except Exception:  # The write is read back, and that reports what is wrong with the type.
        return _NOTHING


def _has_only_simple_records(value: Any) -> bool:
    """The test for a value with no type, whose reader may name the class of any record in it."""
    pending, seen = [value], set()
    for it in pending:
        if _native.is_plain(it, DEPTH if it is value else 1):
            continue
        if type(it) not in (list, tuple, set, frozenset, dict):
            if type(it) is object or not _pattern_of(type(it)).matches(it):
                return False
        elif id(it) in seen:
            return False  # It may hold itself.
        else:
            seen.add(id(it))
            pending += (*it, *it.values()) if type(it) is dict else it
    return True


def _pattern(hint: Any, within: tuple[Any, ...]) -> Pattern:
    """`within` has the types that hold this one. A type that holds itself is not simple."""
    kind, parts = split(hint)
    if len(within) > 20 or any(it is hint for it in within):
        return _NOTHING
    within = (*within, hint)
    if is_any(kind):
        return _UNTYPED
    if kind is types.UnionType:
        if len(members := [it for it in parts if it is not type(None)]) > 1:
            return _of_classes(parts) if SCALARS.issuperset(parts) else _NOTHING
        pattern, none = _pattern(members[0], within), Pattern.exactly(type(None))
        return Pattern.any_of([none, pattern]) if len(members) < len(parts) else pattern
    if kind is loaded("typing", "Literal") and all(type(it) is str for it in parts):
        return Pattern.exactly(str, [Pattern.passing(parts.__contains__)])
    if not isinstance(kind, type):
        return _NOTHING
    if codec := codec_for(kind):
        return Pattern.exactly(kind) if codec.is_standard else _NOTHING
    if is_enum(kind):
        named = vars(kind)["_member_map_"]  # A flag may have no name.
        names = {name for name, it in named.items() if _is_found_as_stored(it)}
        return Pattern.fields(kind, [("_name_", Pattern.passing(names.__contains__))])
    if kind in SCALARS:
        return Pattern.exactly(kind)
    if issubclass(kind, Handle):
        return Pattern.passing(lambda it: isinstance(it, kind))
    if is_dataclass(kind) or is_model(kind):
        return _record_pattern(kind, parts, within)
    return _collection_pattern(kind, parts, within)


def _of_classes(kinds: Iterable[Any]) -> Pattern:
    return Pattern.any_of([Pattern.exactly(it) for it in kinds])


def _is_found_as_stored(member: Any) -> bool:
    """A mixed-in class decides how a member is stored, and that need not be as its value."""
    expected = member._value_ if issubclass(type(member), BY_VALUE) else member._name_
    return bool(_native.as_stored(member) == expected)


def _collection_pattern(kind: type, parts: tuple[Any, ...], within: tuple[Any, ...]) -> Pattern:
    if kind is tuple and parts and parts[-1] is not ...:
        return Pattern.tuple_of([_pattern(it, within) for it in parts])
    if kind is dict:
        key_hint, item_hint = parts or (None, None)
        return Pattern.entries(_key_pattern(key_hint, within), _pattern(item_hint, within))
    if kind in (list, tuple, set, frozenset):
        item_pattern = _key_pattern if kind in (set, frozenset) else _pattern
        return Pattern.items(kind, item_pattern(parts[0] if parts else None, within))
    return _NOTHING


def _key_pattern(hint: Any, within: tuple[Any, ...]) -> Pattern:
    if is_any(hint):
        return _of_classes(SCALARS)
    kind = split(hint)[0]
    is_scalar = isinstance(hint, type) and hint in SCALARS
    is_whole = is_scalar or (isinstance(kind, type) and (codec_for(kind) or is_enum(kind)))
    return _pattern(hint, within) if is_whole else _NOTHING


def _record_pattern(kind: Any, parts: tuple[Any, ...], within: tuple[Any, ...]) -> Pattern:
    if not (_runs_no_code_as_a_model(kind) if is_model(kind) else is_simple_dataclass(kind)):
        return _NOTHING
    hints = hints_of(kind, parts)
    fields = Pattern.fields(kind, [(it, _pattern(hints.get(it), within)) for it in fields_of(kind)])
    return Pattern.exactly(kind, [fields, Pattern.passing(_is_valid)]) if is_model(kind) else fields


def _is_valid(model: Any) -> bool:
    """An assignment may have broken one of a model's constraints."""
    try:
        model.__pydantic_validator__.validate_python(vars(model))
    except ValueError:
        return False
    return True


def _runs_no_code_as_a_model(kind: Any) -> bool:
    methods = (kind.model_dump, kind.model_validate)
    return is_simple_model(kind) and all(it.__module__ == "pydantic.main" for it in methods)


@per_type
def is_simple_dataclass(kind: Any) -> bool:
    """Whether a dataclass is made by a generated `__init__` that only sets each of its fields."""
    code, fields = getattr(kind.__init__, "__code__", None), fields_of(kind)
    if not code or code.co_filename != "<string>" or hasattr(kind, "__post_init__"):
        return False
    arguments = set(code.co_varnames[1 : code.co_argcount + code.co_kwonlyargcount])
    attributes = (
        type(getattr(base, "__dict__", {}).get(it)) for base in kind.__mro__ for it in fields
    )
    return (
        arguments == fields.keys()
        and not hasattr(kind, "__pydantic_validator__")
        and kind.__new__ is object.__new__
        and type(kind).__call__ is type.__call__
        and kind.__getattribute__ is object.__getattribute__
        and (kind.__setattr__ is object.__setattr__ or kind.__dataclass_params__.frozen)
        and not any(
            hasattr(it, "__set__") and it is not types.MemberDescriptorType for it in attributes
        )
    )

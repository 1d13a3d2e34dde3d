"""Recognising a value that is sure to read back equal, so that its write need not be read back.

A type is simple if reading it runs none of the program's code and makes no choice. Each such type
has a test, which is made once, of whether a value has just the classes that the type declares.
Anything in doubt fails the test, which only costs time.
"""

from __future__ import annotations

import types
from collections.abc import Callable

from .. import _native
from .._handle import Handle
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

_Test = Callable[[Any], bool]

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
    return (hint is None and _native.is_plain(value, DEPTH)) or _test_for(hint)(value)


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
def _test_for(hint: Any) -> _Test:
    if is_any(hint):
        return _has_only_simple_records
    try:
        return _make_test(hint, ())
    except Exception:  # The write is read back, and that reports what is wrong with the type.
        return _never


def _never(value: Any) -> bool:
    return False


def _has_only_simple_records(value: Any) -> bool:
    """The test for a value with no type, whose reader may name the class of any record in it."""
    pending, seen = [value], set()
    for it in pending:
        if _native.is_plain(it, DEPTH if it is value else 1):
            continue
        if type(it) not in (list, tuple, set, frozenset, dict):
            if type(it) is object or not _test_for(type(it))(it):
                return False
        elif id(it) in seen:
            return False  # It may hold itself.
        else:
            seen.add(id(it))
            pending += (*it, *it.values()) if type(it) is dict else it
    return True


def _make_test(hint: Any, within: tuple[Any, ...]) -> _Test:
    """`within` has the types that hold this one. A type that holds itself is not simple."""
    kind, parts = split(hint)
    if len(within) > 20 or any(it is hint for it in within):
        return _never
    within = (*within, hint)
    if is_any(kind):
        return lambda it: _native.is_plain(it, DEPTH) or isinstance(it, Handle)
    if kind is types.UnionType:
        if len(members := [it for it in parts if it is not type(None)]) > 1:
            exact = SCALARS.intersection(parts) if SCALARS.issuperset(parts) else frozenset()
            return lambda it: type(it) in exact
        test = _make_test(members[0], within)
        return (lambda it: it is None or test(it)) if len(members) < len(parts) else test
    if kind is loaded("typing", "Literal") and all(type(it) is str for it in parts):
        return lambda it: type(it) is str and it in parts
    if not isinstance(kind, type):
        return _never
    if codec := codec_for(kind):
        return (lambda it: type(it) is kind) if codec.is_standard else _never
    if is_enum(kind):
        named = vars(kind)["_member_map_"]  # A flag may have no name.
        names = {name for name, it in named.items() if _is_found_as_stored(it)}
        return lambda it: type(it) is kind and vars(it)["_name_"] in names
    if kind in SCALARS:
        return lambda it: type(it) is kind
    if issubclass(kind, Handle):
        return lambda it: isinstance(it, kind)
    if is_dataclass(kind) or is_model(kind):
        return _record_test(kind, parts, within)
    return _collection_test(kind, parts, within)


def _is_found_as_stored(member: Any) -> bool:
    """A mixed-in class decides how a member is stored, and that need not be as its value."""
    expected = member._value_ if issubclass(type(member), BY_VALUE) else member._name_
    return bool(_native.as_stored(member) == expected)


def _collection_test(kind: type, parts: tuple[Any, ...], within: tuple[Any, ...]) -> _Test:
    if kind is tuple and parts and parts[-1] is not ...:
        tests = [_make_test(it, within) for it in parts]
        return lambda it: (
            type(it) is tuple
            and len(it) == len(tests)
            and all(test(part) for test, part in zip(tests, it, strict=True))
        )
    if kind is dict:
        key_hint, item_hint = parts or (None, None)
        keys, items = _items_test(key_hint, within, is_key=True), _items_test(item_hint, within)
        return lambda it: type(it) is dict and keys(it) and items(it.values())
    if kind in (list, tuple, set, frozenset):
        items = _items_test(parts[0] if parts else None, within, is_key=kind in (set, frozenset))
        return lambda it: type(it) is kind and items(it)
    return _never


def _items_test(hint: Any, within: tuple[Any, ...], is_key: bool = False) -> _Test:
    if isinstance(hint, type) and hint in SCALARS:
        exact = frozenset([hint])
        return lambda items: exact.issuperset(map(type, items))
    if is_key and is_any(hint):
        return lambda items: SCALARS.issuperset(map(type, items))
    kind = split(hint)[0]
    if is_key and not (isinstance(kind, type) and (codec_for(kind) or is_enum(kind))):
        return lambda items: not items
    test = _make_test(hint, within)
    return lambda items: all(map(test, items))


def _record_test(kind: Any, parts: tuple[Any, ...], within: tuple[Any, ...]) -> _Test:
    if not (_runs_no_code_as_a_model(kind) if is_model(kind) else is_simple_dataclass(kind)):
        return _never
    hints = hints_of(kind, parts)
    tests = [(name, _make_test(hints.get(name), within)) for name in fields_of(kind)]

    def test(record: Any) -> bool:
        if type(record) is not kind:
            return False
        for name, is_simple in tests:
            if not is_simple(getattr(record, name, _never)):
                return False
        return True

    return (lambda it: test(it) and _is_valid(it)) if is_model(kind) else test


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

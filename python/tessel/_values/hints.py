"""What a type annotation says: its class, its arguments, and the types of its fields."""

from __future__ import annotations

import contextlib
import functools
import sys
import types
from collections import abc

from .._errors import WrongType
from .._typing import Any
from .caches import per_type, remembered
from .codecs import codec_for

COLLECTIONS = (list, tuple, set, frozenset)
#: A member of an enum that is also one of these is stored as that, and any other by its name.
BY_VALUE = (int, float, str, bytes)
SCALARS = frozenset((bool, int, float, str, bytes, type(None)))
_CONCRETE: dict[Any, type] = {
    **dict.fromkeys((abc.Sequence, abc.MutableSequence, abc.Collection, abc.Iterable), list),
    **dict.fromkeys((abc.Mapping, abc.MutableMapping), dict),
    **dict.fromkeys((abc.Set, abc.MutableSet), set),
}
#: Pydantic's classes that only constrain one of `datetime`.
_PYDANTIC_TIMES = {
    **{f"{it}Datetime": "datetime" for it in ("Aware", "Naive", "Past", "Future")},
    **{f"{it}Date": "date" for it in ("Past", "Future")},
}


#: What else a stored value may be, when it was written as one of these types.
_STORED_AS = {float: int, bytearray: bytes, memoryview: bytes}


#: A value is not checked against these types, since reading it as one of them changes nothing.
UNCHECKED = (bool, int, float, str, bytes, dict, object, type(None))


class _Unresolved(Exception):
    """A type alias names a class that may yet be defined, so its meaning must not be cached."""


def split(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    """A type's class and its arguments. Every union has the class `UnionType`."""
    try:
        return _split_once(hint)
    except _Unresolved as unresolved:
        return unresolved.args


def type_with(hint: Any, first: Any) -> Any:
    """The type of a variable or field. It has None too, if that is its first value or default."""
    if hint is None or first is not None:
        return hint
    import typing

    return typing.Optional[hint]  # noqa: UP045 (Not every hint has the operator.)


def is_resolved(hint: Any) -> bool:
    """Whether what `split` gives for this type is final, and so may be cached."""
    try:
        _split_once(hint)
    except _Unresolved:
        return False
    return True


@per_type
def _split_once(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    if hasattr(hint, "__metadata__"):  # Annotated
        return _split_once(hint.__origin__)
    if is_variable(hint) and isinstance(bound := hint.__bound__, type):
        return _split_once(bound) if is_named(bound) or codec_for(bound) else (hint, ())
    if getattr(hint, "__module__", None) == "pydantic.types" and isinstance(hint, type):
        if stands_for := _PYDANTIC_TIMES.get(hint.__name__):
            return loaded("datetime", stands_for), ()
    if hasattr(hint, "__supertype__"):  # NewType
        return _split_once(hint.__supertype__)
    kind, parts = getattr(hint, "__origin__", hint), getattr(hint, "__args__", ())
    if type(kind).__name__ == "TypeAliasType":
        if kind is loaded("pydantic.types", "JsonValue"):  # Python 3.10 cannot look up its names.
            nested = types.GenericAlias(dict, (str, kind)), types.GenericAlias(list, kind)
            return types.UnionType, (*nested, str, bool, int, float, type(None))
        arguments = dict(zip(kind.__type_params__, parts, strict=False))
        try:
            meaning = _meaning(kind)
        except (AttributeError, NameError, SyntaxError, TypeError):
            # Reading a part whose type is only a name will say so.
            raise _Unresolved(*split(_bind(kind.__value__, arguments))) from None
        if meaning is kind:
            raise WrongType(f"the type alias {kind!r} stands only for itself")
        return _split_once(_bind(meaning, arguments))
    if parts and getattr(kind, "_name", None) in ("Final", "Required", "NotRequired", "ReadOnly"):
        return _split_once(parts[0])
    if isinstance(hint, types.UnionType) or kind is loaded("typing", "Union"):
        return types.UnionType, parts
    return (_CONCRETE.get(kind, kind) if isinstance(kind, type) else kind), parts


@functools.lru_cache(maxsize=1024)
def _meaning(alias: Any) -> Any:
    """What a type alias stands for. It may name itself, or a class of its module, in quotes."""
    import typing

    holder = types.SimpleNamespace(__annotations__={"value": alias.__value__})
    module = getattr(sys.modules.get(alias.__module__), "__dict__", {})
    names = {it.__name__: it for it in (alias, *alias.__type_params__)}
    return typing.get_type_hints(holder, module, names)["value"]


def _bind(hint: Any, arguments: dict[Any, Any]) -> Any:
    """`hint`, with each type variable that `arguments` has replaced."""
    if is_variable(hint):
        return arguments.get(hint, hint)
    variables = getattr(hint, "__parameters__", ()) if hasattr(hint, "__args__") else ()
    return hint[tuple(arguments.get(it, it) for it in variables)] if variables else hint


def _arguments(kind: Any, parts: tuple[Any, ...]) -> dict[Any, Any]:
    """What each type variable of a generic class stands for in `kind[parts]`."""
    variables = getattr(kind, "__parameters__", ())
    return dict(zip(variables, parts, strict=False)) if isinstance(variables, tuple) else {}


def _bases(kind: Any, parts: tuple[Any, ...]) -> list[tuple[Any, tuple[Any, ...]]]:
    """The bases of the type `kind[parts]`, each with its own arguments."""
    arguments = _arguments(kind, parts)
    bases = [split(base) for base in vars(kind).get("__orig_bases__", kind.__bases__)]
    bound = [(base, tuple(_bind(it, arguments) for it in given)) for base, given in bases]
    return [it for it in bound if isinstance(it[0], type)]


def _contents(kind: Any, parts: tuple[Any, ...]) -> tuple[Any, ...]:
    """What a collection holds. A program's own subclass of one says so in its bases."""
    if kind.__module__ in ("builtins", "collections"):
        return parts
    bases = (it for it in _bases(kind, parts) if issubclass(it[0], (dict, *COLLECTIONS)))
    return next(filter(None, (_contents(*it) for it in bases)), parts)


def entry_hints(kind: Any, parts: tuple[Any, ...]) -> abc.Callable[[Any], tuple[Any, Any]]:
    """Gives the types of a dict's key and of its value. A `Counter` names only the first."""
    if is_typed_dict(kind):
        return lambda key: (None, hints_of(kind, parts).get(key))
    keys, values = (*_contents(kind, parts), None, None)[:2]
    return lambda _: (keys, values)


def item_hints(count: int, kind: Any, parts: tuple[Any, ...]) -> tuple[Any, ...]:
    """The type of each item of a collection that has `count`. A tuple's may be more or fewer."""
    hints, is_repeated = items_of(kind, parts)
    return hints * count if is_repeated else hints


def items_of(kind: Any, parts: tuple[Any, ...]) -> tuple[tuple[Any, ...], bool]:
    """The types of a collection's items, and whether that is one type for any number of them."""
    if hasattr(kind, "_fields"):
        hints, defaults = hints_of(kind, parts), getattr(kind, "_field_defaults", {})
        return tuple(type_with(hints.get(it), defaults.get(it, ...)) for it in kind._fields), False
    parts = _contents(kind, parts)
    if not issubclass(kind, tuple) or not parts or parts[-1] is ...:
        return (parts[0] if parts else None,), True
    return parts, False


@remembered
def is_plain_type(hint: Any, within: tuple[Any, ...] = ()) -> bool:
    """Whether each value of this type is read just as it is stored, as JSON's are."""
    try:
        kind, parts = split(hint)
    except Exception:  # Reading will say so, if a value needs this alias that cannot be looked up.
        return False
    if kind not in (types.UnionType, list, *UNCHECKED) or len(within) > 20:
        return False
    return hint in within or all(is_plain_type(it, (*within, hint)) for it in parts)


@per_type
def types_in(hint: Any) -> set[type]:
    """The classes that a type names, in its arguments and in its records' fields."""
    pending, found = [hint], set()
    seen: dict[int, Any] = {}
    while pending and len(seen) < 10_000:
        if id(it := pending.pop()) in seen:
            continue
        seen[id(it)] = it
        with contextlib.suppress(WrongType):  # A part that cannot be read has lost nothing.
            kind, parts = split(it)
            pending += parts
            if isinstance(kind, type) and kind not in found:
                found.add(kind)
                if not is_enum(kind) and (is_named(kind) or is_typed_dict(kind)):
                    pending += hints_of(kind, parts).values()
    return found


def is_made_from(kind: Any, value: Any) -> bool:
    """Whether a `kind` may have been stored as this number, text or bytes."""
    plain = (type(value), *(it for it, stored in _STORED_AS.items() if stored is type(value)))
    return type(value) in (int, float, str, bytes) and kind is not bool and issubclass(kind, plain)


def is_any(kind: Any) -> bool:
    """Whether it leaves a value as it is stored."""
    return kind is None or kind is object or kind is loaded("typing", "Any")


def is_dataclass(kind: type) -> bool:
    return hasattr(kind, "__dataclass_fields__")


def is_model(kind: type) -> bool:
    """Whether it is a pydantic model."""
    return hasattr(kind, "__pydantic_root_model__")


def is_record(kind: Any) -> bool:
    """Whether it is stored as a map from the names of its fields."""
    return (is_model(kind) and not kind.__pydantic_root_model__) or is_dataclass(kind)


def is_named(kind: type) -> bool:
    """Whether it is a record, a named tuple or an enum, whose class only the reader supplies."""
    return is_dataclass(kind) or is_model(kind) or is_enum(kind) or hasattr(kind, "_fields")


def is_variable(hint: Any) -> bool:
    return type(hint).__name__ == "TypeVar"


def is_typed_dict(kind: type) -> bool:
    return "__required_keys__" in vars(kind)


def is_enum(kind: type) -> bool:
    return isinstance(kind, loaded("enum", "EnumMeta"))


def origin_of(kind: Any) -> Any:
    """A generic pydantic model has a subclass for each set of arguments."""
    return getattr(kind, "__pydantic_generic_metadata__", {}).get("origin") or kind


def is_required(field: Any) -> bool:
    if hasattr(field, "is_required"):
        return field.is_required()
    return field.init and field.default is field.default_factory


def loaded(module: str, name: str) -> Any:
    """A program that has not imported a module has nothing from it, and need not pay for it."""
    return getattr(sys.modules.get(module), name, ())


@functools.lru_cache(maxsize=1024)
def fields_of(kind: Any) -> dict[str, Any]:
    if is_model(kind):
        return dict(kind.model_fields)
    import dataclasses

    return {field.name: field for field in dataclasses.fields(kind)}


def pydantic_fields(kind: Any) -> dict[str, Any]:
    return getattr(kind, "__pydantic_fields__", {})


@remembered
def unstored(kind: Any) -> set[str]:
    """A pydantic record's excluded fields and cached properties. Its serializer may store any."""
    fields = pydantic_fields(kind)
    if not fields or not is_record(kind) or kind.__pydantic_decorators__.model_serializers:
        return set()
    members = (it for base in kind.__mro__ for it in vars(base).items())
    cached = {name for name, it in members if isinstance(it, functools.cached_property)}
    return cached - fields.keys() | {name for name, field in fields.items() if field.exclude}


@remembered
def hints_of(kind: Any, parts: tuple[Any, ...] = ()) -> dict[str, Any]:
    """The types of the fields of `kind[parts]`."""
    declared = _annotations(kind)
    if is_model(kind):
        return declared  # Pydantic has replaced the type variables already.
    arguments = _arguments(kind, parts)
    hints = {name: _bind(hint, arguments) for name, hint in declared.items()}
    for base, given in reversed(_bases(kind, parts)):
        # An inherited field's type variables are those of its base.
        for name, hint in _annotations(base).items():
            if name in declared and declared[name] == hint:
                hints[name] = hints_of(base, given)[name]
    return hints


@functools.lru_cache(maxsize=1024)
def _annotations(kind: Any) -> dict[str, Any]:
    if is_model(kind):
        kind.model_rebuild(raise_errors=False)  # It may refer to classes that were defined later.
        return {name: field.annotation for name, field in kind.model_fields.items()}
    import typing

    names = {it.__name__: it for it in (*kind.__mro__, *getattr(kind, "__type_params__", ()))[::-1]}
    try:
        return typing.get_type_hints(kind, localns=names)
    except NameError as error:
        raise WrongType(f"the annotations of {kind.__qualname__} cannot be read: {error}") from None

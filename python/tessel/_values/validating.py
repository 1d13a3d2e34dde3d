"""Having pydantic make a record from fields that are stored by their names, and not by aliases."""

from __future__ import annotations

import contextlib
import types
from collections import abc

from .. import _native
from .._errors import WrongType
from .._typing import Any
from .aliases import Aliased, aliased_fields
from .hints import (
    fields_of,
    is_dataclass,
    is_enum,
    is_made_from,
    is_model,
    is_typed_dict,
    loaded,
    origin_of,
    pydantic_fields,
    split,
)
from .parts import by_field, given_fields, typed_parts, walk
from .rounding import unrounded
from .simple import is_simple_model
from .unchanged import note_inexact


def construct(kind: Any, found: dict[str, Any], by_alias: bool | None = None) -> Any:
    """Makes a dataclass. Pydantic's `__init__` would ignore the name of a field with an alias."""
    fields = fields_of(kind)
    arguments = {name: it for name, it in found.items() if fields[name].init}
    if _is_made_by_validator(kind):
        made, given = object.__new__(kind), loaded("pydantic_core", "ArgsKwargs")((), arguments)
        validate = kind.__pydantic_validator__.validate_python
        validate(given, self_instance=made, by_alias=by_alias, by_name=True)
    else:
        made = kind(**arguments)
    for name in found:
        # Pydantic 2.11 does not tell the dataclass of its own `Field(init=False)`.
        checked = pydantic_fields(kind).get(name)
        if not fields[name].init or (checked and checked.init is False):
            object.__setattr__(made, name, found[name])
    return made


def validate_model(kind: Any, value: Any, by_alias: bool | None, strict: bool | None = None) -> Any:
    given = dict(value) if type(value) is dict else value  # A validator may edit its input.
    return kind.model_validate(given, strict=strict, by_alias=by_alias, by_name=True)


def validated(kind: Any, stored: Any, value: Any, make: abc.Callable[..., Any]) -> Any:
    """Has pydantic make a `kind` of `value`, which is `stored` with its parts revived.

    A record is stored by its fields' names, but its own validators and defaults may use aliases. So
    pydantic is told to take both, unless an alias would find a value that is not its field's. Where
    it may still lose a value or take the wrong one, which raises no error, the result is checked.
    """
    note_inexact()
    aliased, clashing = _aliases_in(kind, value)
    by_alias = False if any(it.is_always_validated for it in clashing) else None
    try:
        made = make(kind, value, by_alias)
    except (TypeError, ValueError) as error:
        raise WrongType(f"the value is not a {kind.__qualname__}: {error}") from error
    unrounded(value, made)
    at_risk = (it for it in aliased if by_alias is False or it in clashing or not it.takes_name)
    for name in dict.fromkeys(it.owner for it in at_risk):
        if not _is_kept(name, stored, value, made):
            advice = "configure the class that has the alias with `populate_by_name=True`"
            if clashing:
                advice = f"give `{clashing[0].name}` an alias that is not a stored field's name"
            raise WrongType(
                f"{kind.__qualname__} would not read `{name}` as it is stored, which is by names "
                f"and not by aliases; {advice}"
            )
    return made


def _aliases_in(kind: Any, value: Any) -> tuple[list[Aliased], list[Aliased]]:
    """The fields with aliases that pydantic will validate in `value`, and those that clash."""
    has_own_init = is_dataclass(kind) and not _is_made_by_validator(kind)
    if is_model(kind) and is_simple_model(kind):
        return [], []
    given, aliased = given_fields(kind, value), list(aliased_fields(kind, has_own_init))
    for name, held in given.items():
        if not isinstance(held, (int, float, str)) and any(_dicts_in(held)):
            if inner := aliased_fields(kind, has_own_init, name):
                keys = set().union(*_dicts_in(held))
                aliased += [it for it in inner if it.name in keys or it.keys & keys]
    owners = {it.owner for it in aliased if it.is_nested}
    dicts = {name: list(_dicts_in(given.get(name))) for name in owners}
    clashing = [it for it in aliased if it.clashes(dicts[it.owner] if it.is_nested else [given])]
    return aliased, clashing


def _dicts_in(value: Any) -> abc.Iterator[dict[Any, Any]]:
    return (it for it in walk(value, into_models=False) if isinstance(it, dict))


def _is_kept(name: str, stored: Any, value: Any, made: Any) -> bool:
    """Whether a field of `made` has the value that it was given, or would be stored as it was."""
    given = by_field(value, made)
    if name not in given:
        return True
    with contextlib.suppress(ValueError):  # An array may refuse to be compared.
        if [given[name]] == [getattr(made, name, None)]:
            return True
    for it in walk(made):
        if is_model(type(it)) and vars(it).keys() & (it.model_extra or {}):
            # A field's value was taken for an extra, and would be stored in its place.
            return False
        if getattr(type(it), "__pydantic_config__", {}).get("extra") == "allow":
            if mistyped(it, type(it)):  # In a dataclass, such an extra replaces the field's value.
                return False
    with contextlib.suppress(Exception):  # A serializer may fail in any way on a wrong value.
        return by_field(_native.as_stored(made), made)[name] == by_field(stored, made)[name]
    return False


def _is_made_by_validator(kind: Any) -> bool:
    """Whether calling the class does no more than run a validator that can go by names."""
    module = getattr(kind.__init__, "__globals__", {}).get("__name__")
    return (
        module == "pydantic._internal._dataclasses"
        and kind.__new__ is object.__new__
        and type(kind).__call__ is type.__call__
        and "validate_by_name" in loaded("pydantic.config", "ConfigDict").__optional_keys__  # 2.11
    )


def mistyped(value: Any, hint: Any, by_value: bool = False, within: tuple[int, ...] = ()) -> int:
    """How many parts of `value` are not of their declared types, which a dataclass allows.

    With `by_value`, the value of an enum's member may stand in its place.
    """
    kind, parts = split(hint)
    if kind is types.UnionType:
        return min(mistyped(value, it, by_value, within) for it in parts)
    if not isinstance(kind, type) or kind is loaded("typing", "Any") or id(value) in within:
        return 0
    if by_value and is_enum(kind) and value in _enum_values(kind):
        return 0
    declared = dict if is_typed_dict(kind) else origin_of(kind)
    fits = declared in type(value).__mro__ or is_made_from(kind, value)
    with contextlib.suppress(WrongType):  # Its annotations may name a class that is out of reach.
        if fits:
            within += (id(value),)
            return sum(mistyped(*it, by_value, within) for it in typed_parts(value, kind, parts))
    return not fits


def _enum_values(kind: Any) -> list[Any]:
    return [it.value for it in kind.__members__.values()]

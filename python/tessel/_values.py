"""Python's richer types, as the plain ones that MessagePack has, and back.

A stored value does not say what class it came from, so reading one never runs code of the writer's
choosing, and Rust sees an ordinary struct. The reader gives the type, as an annotation.
"""

from __future__ import annotations

import contextlib
import functools
import sys
import types
from collections import Counter, OrderedDict, abc, defaultdict, deque

from . import _native
from ._aliases import Aliased, aliased_fields
from ._codecs import Codec, codec_for, mark_of_codec
from ._errors import BadValue, WrongType
from ._handle import Handle
from ._serializers import Flaws, differences, serialized_fields
from ._typing import Any
from ._unknown import Trial, check_models, class_of, layout_of, mark_model, note_model, with_unknown

_COLLECTIONS = (list, tuple, set, frozenset)
_CONCRETE: dict[Any, type] = {
    **dict.fromkeys((abc.Sequence, abc.MutableSequence, abc.Collection, abc.Iterable), list),
    **dict.fromkeys((abc.Mapping, abc.MutableMapping), dict),
    **dict.fromkeys((abc.Set, abc.MutableSet), set),
}
#: What else a stored value may be, when it was written as one of these types.
_STORED_AS = {float: int, bytearray: bytes, memoryview: bytes}
#: A value is not checked against these types, since reading it as one of them changes nothing.
_UNCHECKED = (bool, int, float, str, bytes, dict, object, type(None))
_NO_FIT = float("inf")
_AMBIGUOUS = "as a stored value does not name its class"
_NOT_UNDONE = "as a serializer stored it"
#: Makes pydantic's input for a field, from the stored value and the field's type.
_Form = abc.Callable[[Any, Any], Any]


def _remembered(function: abc.Callable[..., Any]) -> abc.Callable[..., Any]:
    """Caches a function of types. One such as `Annotated[int, []]` has no hash to be cached by."""
    cached = functools.lru_cache(maxsize=1024)(function)

    def call(*arguments: Any, **options: Any) -> Any:
        try:
            return cached(*arguments, **options)
        except TypeError:
            return function(*arguments, **options)

    return call


def simplify(value: Any, is_key: bool = False) -> Any:
    """Converts a value that cannot be stored as it is, by one step towards one that can."""
    kind = class_of(value)
    if isinstance(value, Handle):
        return value._reference
    if codec := codec_for(kind):
        return codec.encode(value)
    if _is_model(kind):
        check_models(value)
        if _holds_iterator(value):
            raise BadValue(
                f"{kind.__qualname__} holds an iterator or an `Iterable`, which can be used only "
                "once, but a transaction may run again; declare it as a `list`"
            )
        return value.model_dump(by_alias=False, round_trip=True)
    if _is_dataclass(kind):
        return layout_of(value) | {name: getattr(value, name) for name in _fields(kind)}
    if _is_enum(kind):
        if value.name not in kind.__members__:
            raise BadValue(f"{value!r} has no name to be stored by; use an `IntFlag`")
        return value.name
    if isinstance(value, (set, frozenset)):
        # In order, so that the same set is always the same bytes. A map finds the entries of
        # earlier versions by this order, so it must not change.
        return sorted(value, key=lambda item: repr(_in_order(item)))
    if isinstance(value, (bytearray, memoryview)):
        return bytes(value)
    raise BadValue(
        f"type {kind.__qualname__} cannot be stored; use None, bool, int, float, str, bytes, "
        "list, tuple, set, dict, an enum, a dataclass, a pydantic model, a handle, a datetime, "
        "Decimal or UUID, or see `tessel.register_codec`"
    )


def mark_of(value: Any) -> str | None:
    """What a map must be told of this part of a key, to find it by any key that is equal."""
    is_set = isinstance(value, (set, frozenset)) and not codec_for(type(value))
    return "set" if is_set else mark_of_codec(type(value))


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
        members = [part for part in parts if part is not type(None)]
        # In a dict's key, lists come back as tuples, so those do need a change.
        if len(members) > 1 and not isinstance(value, tuple) and _is_plain(hint):
            _best_fits(value, members)  # This checks all of its parts, and none needs a change.
            return _copied(value)
        return _revive_union(value, members)
    if kind is _loaded("typing", "Literal"):
        return next((it for it in parts if _is_stored_as(it, value)), value)
    if isinstance(kind, str) or hasattr(kind, "__forward_arg__"):
        raise WrongType(f"the type {kind!r} is only a name; give the class itself")
    if not isinstance(kind, type) or kind is _loaded("typing", "Any"):
        return value
    if issubclass(kind, Handle):
        return _expect(value, kind).of(*parts)
    if codec := codec_for(kind):
        return _decode(value, kind, codec)
    if _is_model(kind):
        return _revive_model(value, kind)
    if _is_dataclass(kind):
        return _revive_dataclass(value, kind, parts)
    if _is_enum(kind):
        return _revive_enum(value, kind)
    if issubclass(kind, dict) and (parts or kind is not dict):
        return _revive_dict(_expect(value, dict), kind, parts)
    if issubclass(kind, _COLLECTIONS):
        return _revive_collection(_expect(value, (list, tuple)), kind, parts)
    return value if kind in _UNCHECKED else _revive_other(value, kind)


def check_unions(value: Any, hint: Any, *, is_first: bool = False) -> Any:
    """Returns `value`, unless reading it as `hint` would give another value, or need a guess.

    A variable's first value may be of another class than `of=` names, since that call asks for it.
    """
    if hint is None or not _has_choice(hint):
        return value
    try:
        stored = _native.as_stored(value)  # This also refuses a value that holds itself.
        if _has_choice(hint, unions_only=True):
            revive(stored, hint)
        kind = _split(hint)[0]
        if not (is_first and _is_record(kind) and _origin(kind) is not _origin(class_of(value))):
            _check_classes(value, hint)
            _check_serializers(value)
    except WrongType as error:
        raise BadValue(f"the value could not be read back: {error}") from None
    return value


def frozen(value: Any) -> Any:
    """With its lists as tuples, as a key must have had them."""
    return tuple(map(frozen, value)) if isinstance(value, list) else value


def _copied(value: Any) -> Any:
    """A stored value may be read twice, and a codec or a validator may edit its input."""
    kind = type(value)
    if kind in (dict, OrderedDict, defaultdict):
        copy = value.copy()
        copy.update(zip(value, map(_copied, value.values()), strict=True))
        return copy
    if kind in (list, tuple):
        return kind(map(_copied, value))
    is_named_tuple = isinstance(value, tuple) and hasattr(kind, "_make") and not codec_for(kind)
    return kind._make(map(_copied, value)) if is_named_tuple else value


def _check_classes(value: Any, hint: Any) -> None:
    """Fails if a record or enum in `value` stands where `hint` would read one of another class."""
    kind, parts = _split(hint)
    if value is None or hint is None:
        return
    actual = class_of(value)
    if kind is types.UnionType:
        return _check_member(value, [it for it in parts if it is not type(None)])
    if _is_variable(kind):
        if type_of(value):
            raise WrongType(
                f"a {actual.__qualname__} stands for {kind}, which is not known; give `of=` the "
                "generic type with its arguments"
            )
        if isinstance(value, (list, dict)):
            _check_classes(
                value, types.GenericAlias(list if isinstance(value, list) else dict, (kind, kind))
            )
        return
    if not isinstance(kind, type) or codec_for(kind) or issubclass(kind, Handle):
        return
    if _is_named(kind) and _is_named(actual) and _origin(kind) is not _origin(actual):
        raise WrongType(
            f"a {actual.__qualname__} would become a {kind.__qualname__}; give `of=` a union that "
            "has both, or write through `handle.of()`"
        )
    for part, part_hint in _parts_of(value, kind, parts):
        _check_classes(part, part_hint)


def _check_member(value: Any, members: list[Any]) -> None:
    if len(members) > 1:
        if not _has_class(value):
            return
        try:
            members = _best_fits(_native.as_stored(value), members)
        except (BadValue, WrongType):
            return  # The union has been read back, so a model's own serializer deals with this.
        if codec_for(type(value)) and _split(members[0])[0] in (str, bytes):
            raise WrongType(f"{value!r} would become a {members[0]}; name its class in the union")
    _check_classes(value, members[0])


def _parts_of(value: Any, kind: Any, parts: tuple[Any, ...]) -> abc.Iterable[tuple[Any, Any]]:
    """Each field, key or item of a value that is yet to be stored, with the type to read it as."""
    if _is_dataclass(kind) or _is_model(kind):
        get: Any = dict.get if isinstance(value, dict) else getattr
        # A field that a model excludes is not stored, and may lead back to the model's parent.
        return [
            (get(value, name, None), hint)
            for name, hint in _hints(kind, parts).items()
            if not (_is_model(kind) and _fields(kind)[name].exclude)
        ]
    if issubclass(kind, dict) and isinstance(value, dict):
        hints = _entry_hints(kind, parts)
        return [it for entry in value.items() for it in zip(entry, hints(entry[0]), strict=True)]
    if issubclass(kind, _COLLECTIONS) and isinstance(value, _COLLECTIONS):
        return zip(value, _item_hints(len(value), kind, parts), strict=False)
    return ()


def _best_fits(value: Any, members: list[Any]) -> list[Any]:
    misfits = [_misfit(value, member) for member in members]
    if min(misfits) == _NO_FIT:
        raise WrongType(f"{value!r} is none of {members}")
    return [it for it, misfit in zip(members, misfits, strict=True) if misfit == min(misfits)]


def _revive_union(value: Any, members: list[Any]) -> Any:
    """Reads `value` as the union's best-fitting member. No fit, or a tie, is an error."""
    if len(members) == 1:
        return revive(value, members[0])
    best = _best_fits(value, members)
    first, *others = (revive(value, member) for member in best)
    if any(
        type(other) is not type(first) or other != first for other in others if other is not first
    ):
        raise WrongType(
            f"{value!r} could be any of {best}, {_AMBIGUOUS}; "
            'use dataclasses, each with a field such as `kind: Literal["refund"] = "refund"`'
        )
    return first


def _misfit(value: Any, hint: Any) -> float:
    """How unlike a stored value is to one of the type `hint`, from 0 to `_NO_FIT`."""
    kind, parts = _split(hint)
    if kind is types.UnionType:
        return 0 if type(value) in parts else min(_misfit(value, part) for part in parts)
    if kind is _loaded("typing", "Literal"):
        fits = any(_is_stored_as(it, value) for it in parts)
    elif not isinstance(kind, type) or kind in (object, _loaded("typing", "Any")):
        fits = True
    elif _is_record(kind) and not codec_for(kind):
        return _record_misfit(value, kind, parts)
    elif _is_enum(kind) or _is_model(kind) or codec_for(kind):
        trial, fits = Trial(), False
        with contextlib.suppress(WrongType):
            fits = revive(value, kind) is not None
        trial.discard()
    elif issubclass(kind, dict) and isinstance(value, dict):
        if _is_typed_dict(kind):
            if not vars(kind)["__required_keys__"] <= value.keys() <= _hints(kind).keys():
                return _NO_FIT
        return sum(_misfit(*it) for it in _parts_of(value, kind, parts))
    elif issubclass(kind, _COLLECTIONS) and isinstance(value, (list, tuple)):
        hints = _item_hints(len(value), kind, parts)
        return sum(map(_misfit, value, hints)) if len(hints) == len(value) else _NO_FIT
    else:
        fits = kind in type(value).__mro__ or _is_made_from(kind, value)
    return 0 if fits else _NO_FIT


def _record_misfit(value: Any, kind: Any, parts: tuple[Any, ...]) -> float:
    """The names of the fields count for more than their types, which Python does not enforce."""
    stored, hints, fields = _as_dict(value), _hints(kind, parts), _fields(kind)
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


@_remembered
def _is_plain(hint: Any, within: tuple[Any, ...] = ()) -> bool:
    """Whether each value of this type is read just as it is stored, as JSON's are."""
    try:
        kind, parts = _split(hint)
    except Exception:  # Reading will say so, if a value needs this alias that cannot be looked up.
        return False
    if kind not in (types.UnionType, list, *_UNCHECKED) or len(within) > 20:
        return False
    return hint in within or all(_is_plain(it, (*within, hint)) for it in parts)


@_remembered
def _has_choice(hint: Any, unions_only: bool = False) -> bool:
    """Whether reading as `hint` may choose a class: a union's member, a record or an enum."""
    pending, seen = [hint], []
    while pending:
        if (hint := pending.pop()) in seen:
            continue
        seen.append(hint)
        if type(alias := getattr(hint, "__origin__", None)).__name__ == "TypeAliasType":
            # An alias that names itself with ever larger arguments has no end to search to.
            if sum(getattr(it, "__origin__", None) is alias for it in seen) > 50:
                return True
        kind, parts = _split(hint)
        if kind is types.UnionType and len(parts) - (type(None) in parts) > 1:
            return True
        if not isinstance(kind, type):
            pending.extend(parts)
        elif _is_named(kind) and not unions_only:
            return True
        elif not issubclass(kind, Handle):
            pending.extend(_contents(kind, parts))
            if (_is_named(kind) and not _is_enum(kind)) or _is_typed_dict(kind):
                with contextlib.suppress(WrongType):  # Reading it will say so.
                    pending.extend(_hints(kind).values())
    return False


def _split(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    """A type's class and its arguments. Every union has the class `UnionType`."""
    if hasattr(hint, "__metadata__"):  # Annotated
        return _split(hint.__origin__)
    if _is_variable(hint) and isinstance(bound := hint.__bound__, type):
        return _split(bound) if _is_named(bound) or codec_for(bound) else (hint, ())
    if hasattr(hint, "__supertype__"):  # NewType
        return _split(hint.__supertype__)
    kind, parts = getattr(hint, "__origin__", hint), getattr(hint, "__args__", ())
    if type(kind).__name__ == "TypeAliasType":
        if kind is _loaded("pydantic.types", "JsonValue"):  # Python 3.10 cannot look up its names.
            nested = types.GenericAlias(dict, (str, kind)), types.GenericAlias(list, kind)
            return types.UnionType, (*nested, str, bool, int, float, type(None))
        try:
            meaning = _meaning(kind)
        except (AttributeError, NameError, SyntaxError, TypeError):
            meaning = kind.__value__  # Reading a part whose type is only a name will say so.
        if meaning is kind:
            raise WrongType(f"the type alias {kind!r} stands only for itself")
        return _split(_bind(meaning, dict(zip(kind.__type_params__, parts, strict=False))))
    if parts and getattr(kind, "_name", None) in ("Final", "Required", "NotRequired", "ReadOnly"):
        return _split(parts[0])
    if isinstance(hint, types.UnionType) or kind is _loaded("typing", "Union"):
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
    if _is_variable(hint):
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
    bases = [_split(base) for base in vars(kind).get("__orig_bases__", kind.__bases__)]
    bound = [(base, tuple(_bind(it, arguments) for it in given)) for base, given in bases]
    return [it for it in bound if isinstance(it[0], type)]


def _contents(kind: Any, parts: tuple[Any, ...]) -> tuple[Any, ...]:
    """What a collection holds. A program's own subclass of one says so in its bases."""
    if kind.__module__ in ("builtins", "collections"):
        return parts
    bases = (it for it in _bases(kind, parts) if issubclass(it[0], (dict, *_COLLECTIONS)))
    return next(filter(None, (_contents(*it) for it in bases)), parts)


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


def _revive_dataclass(value: Any, kind: Any, parts: tuple[Any, ...]) -> Any:
    stored = _as_dict(value) or _expect({} if value == () else value, dict)
    hints, fields = _hints(kind, parts), _fields(kind)
    found = {name: revive(stored[name], hints.get(name)) for name in fields if name in stored}
    if hasattr(kind, "__pydantic_validator__"):
        made = _validated(kind, stored, _copied(found), _construct)
    else:
        try:
            made = _construct(kind, found)
        except TypeError as error:
            raise WrongType(f"{value!r} is not a {kind.__qualname__}: {error}") from None
    if len(found) == len(stored):
        return made
    return with_unknown(made, {name: None if name in fields else it for name, it in stored.items()})


def _construct(kind: Any, found: dict[str, Any], by_alias: bool | None = None) -> Any:
    """Makes a dataclass. Pydantic's `__init__` would ignore the name of a field with an alias."""
    fields = _fields(kind)
    arguments = {name: it for name, it in found.items() if fields[name].init}
    if _is_made_by_validator(kind):
        made, given = object.__new__(kind), _loaded("pydantic_core", "ArgsKwargs")((), arguments)
        validate = kind.__pydantic_validator__.validate_python
        validate(given, self_instance=made, by_alias=by_alias, by_name=True)
    else:
        made = kind(**arguments)
    for name in found:
        # Pydantic 2.11 does not tell the dataclass of its own `Field(init=False)`.
        checked = _pydantic_fields(kind).get(name)
        if not fields[name].init or (checked and checked.init is False):
            object.__setattr__(made, name, found[name])
    return made


def _validate_model(
    kind: Any, value: Any, by_alias: bool | None, strict: bool | None = None
) -> Any:
    given = dict(value) if type(value) is dict else value  # A validator may edit its input.
    return kind.model_validate(given, strict=strict, by_alias=by_alias, by_name=True)


def _validated(kind: Any, stored: Any, value: Any, make: abc.Callable[..., Any]) -> Any:
    """Has pydantic make a `kind` of `value`, which is `stored` with its parts revived.

    A record is stored by its fields' names, but its own validators and defaults may use aliases. So
    pydantic is told to take both, unless an alias would find a value that is not its field's. Where
    it may still lose a value or take the wrong one, which raises no error, the result is checked.
    """
    aliased, clashing = _aliases_in(kind, value)
    by_alias = False if any(it.is_always_validated for it in clashing) else None
    try:
        made = make(kind, value, by_alias)
    except (TypeError, ValueError) as error:
        raise WrongType(f"the value is not a {kind.__qualname__}: {error}") from error
    _unrounded(value, made)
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
    has_own_init = _is_dataclass(kind) and not _is_made_by_validator(kind)
    given, aliased = _given(kind, value), list(aliased_fields(kind, has_own_init))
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
    return (it for it in _within(value, into_models=False) if isinstance(it, dict))


def _is_kept(name: str, stored: Any, value: Any, made: Any) -> bool:
    """Whether a field of `made` has the value that it was given, or would be stored as it was."""
    given = _by_field(value, made)
    if name not in given:
        return True
    with contextlib.suppress(ValueError):  # An array may refuse to be compared.
        if [given[name]] == [getattr(made, name, None)]:
            return True
    for it in _within(made):
        if _is_model(type(it)) and vars(it).keys() & (it.model_extra or {}):
            # A field's value was taken for an extra, and would be stored in its place.
            return False
        if getattr(type(it), "__pydantic_config__", {}).get("extra") == "allow":
            if _mistyped(it, type(it)):  # In a dataclass, such an extra replaces the field's value.
                return False
    with contextlib.suppress(Exception):  # A serializer may fail in any way on a wrong value.
        return _by_field(_native.as_stored(made), made)[name] == _by_field(stored, made)[name]
    return False


def _by_field(value: Any, made: Any) -> dict[Any, Any]:
    """What `value` has for each field of `made`. A `RootModel` has the one field `root`."""
    if getattr(made, "__pydantic_root_model__", False):
        return {"root": value.root if isinstance(value, type(made)) else value}
    return _as_dict(_attributes(value)) or {}


def _pydantic_fields(kind: Any) -> dict[str, Any]:
    return getattr(kind, "__pydantic_fields__", {})


def _is_made_by_validator(kind: Any) -> bool:
    """Whether calling the class does no more than run a validator that can go by names."""
    module = getattr(kind.__init__, "__globals__", {}).get("__name__")
    return (
        module == "pydantic._internal._dataclasses"
        and kind.__new__ is object.__new__
        and type(kind).__call__ is type.__call__
        and "validate_by_name" in _loaded("pydantic.config", "ConfigDict").__optional_keys__  # 2.11
    )


def _revive_model(value: Any, kind: Any) -> Any:
    """Pydantic has the last word, but it knows neither codecs, handles nor how enums are stored."""
    unrevived = []

    def prepared(stored: Any, name: str) -> Any:
        try:
            return revive(stored, _hints(kind).get(name))
        except WrongType as error:
            if _AMBIGUOUS in str(error) or _NOT_UNDONE in str(error):
                raise  # Pydantic would take the first member or reading that fits.
            unrevived.append(name)
            return stored  # The model may have a serializer and a validator of its own.

    trial, stored, given = Trial(), None, value
    if kind.__pydantic_root_model__:
        given = prepared(value, "root")
    elif (stored := _as_dict(value)) is not None:
        given = {name: prepared(it, name) for name, it in stored.items()}
    try:
        if serialized_fields(kind):
            model = _revive_serialized(kind, value, given, trial)
        else:
            model = _validated(kind, value, given, _validate_model)
        for name in unrevived if isinstance(model, kind) else ():
            if not _is_revived(vars(model).get(name)):
                raise _not_undone(kind, name)
    except WrongType:
        trial.discard()
        raise
    if stored and isinstance(model, kind):
        note_model(model, stored)
    return model


def _revive_serialized(kind: Any, value: Any, given: Any, trial: Trial) -> Any:
    """Makes a model that has serializers of its own. `given` is `value` with its parts revived.

    If a revived field would not be stored the same again, or is not of its declared type, pydantic
    is given it in other forms, and the closest reading is kept. A difference alone proves nothing,
    since a serializer may add the time or a nonce, and another program may have written the value.
    """
    readings = _Readings(kind, value, given)
    model, chosen = readings.first()
    if not isinstance(model, kind):
        return model
    is_partial = False
    revived = [it for it in readings.stored if it in chosen or readings.is_revived(it)]
    for name, found in readings.flaws(model, _testable(model, revived)).items():
        held, fewest = vars(model).get(name), found.changed
        for form in _FORMS:
            if not any(found):
                break
            with contextlib.suppress(Exception):  # A validator need not expect this form.
                # The value is known to be valid, and a strict model takes neither form.
                other = readings.make(chosen | {name: form}, strict=False)
                # A form that nothing has converted would always be stored the same again.
                if vars(other)[name] in (held, readings.part(name, form)):
                    continue
                closer = readings.flaws(other, [name])[name]
                fewest = min(fewest, closer.changed)
                if closer < found and readings.is_right(other, name, closer):
                    model, found, chosen = other, closer, chosen | {name: form}
        if fewest < found.changed:
            raise _not_undone(kind, name)
        if found.lost and (name in chosen or any(map(layout_of, _within(held)))):
            is_partial = True
    if chosen:
        trial.discard(but=_within(model))
    if is_partial:
        mark_model(model)
    return model


class _Readings:
    """The ways to make a model of one stored value. Each gives some fields in one of `_FORMS`."""

    def __init__(self, kind: Any, value: Any, given: Any) -> None:
        self._kind, self._value, self._given = kind, value, given
        self._fields, self._hints = _given(kind, given), _hints(kind)
        self._parts = parts = _given(kind, value)
        #: A copy of each field that has a serializer, since a validator may edit its input.
        self.stored = {
            it: _native.as_stored(parts[it]) for it in serialized_fields(kind) if it in parts
        }

    def is_revived(self, name: str) -> bool:
        return self._fields[name] is not self._parts[name]

    def _is_edited(self, name: str) -> bool:
        before, now = self.stored[name], _native.as_stored(self._parts[name])
        return now != before and repr(now) != repr(before)  # NaN is equal only as text.

    def first(self) -> tuple[Any, dict[str, _Form]]:
        """The reading with all parts revived, or a right one if that is invalid, and its forms."""
        try:
            return _validated(self._kind, self._value, _copied(self._given), _validate_model), {}
        except WrongType:
            names = list(self.stored)
            for form in _FORMS:
                with contextlib.suppress(Exception):  # A validator need not expect this form.
                    model = self.make(chosen := dict.fromkeys(names, form))
                    found = self.flaws(model, _testable(model, names))
                    if all(it in found and self.is_right(model, it, found[it]) for it in names):
                        return model, chosen
            raise

    def part(self, name: str, form: _Form) -> Any:
        return form(_native.as_stored(self.stored[name]), self._hints[name])

    def make(self, chosen: dict[str, _Form], strict: bool | None = None) -> Any:
        # A dataclass is not copied, so an earlier reading may have edited what it holds.
        edited = filter(self._is_edited, self.stored)
        forms = dict.fromkeys(filter(self.is_revived, edited), revive) | chosen
        parts = self._fields | {name: self.part(name, form) for name, form in forms.items()}
        given = parts if _is_record(self._kind) else parts["root"]
        validate = functools.partial(_validate_model, strict=strict)
        return _validated(self._kind, self._value, _copied(given), validate)

    def flaws(self, model: Any, names: list[str]) -> dict[str, Flaws]:
        return {
            name: it._replace(mistyped=_mistyped(vars(model).get(name), self._hints[name]))
            for name, it in differences(model, {it: self.stored[it] for it in names}).items()
        }

    def is_right(self, model: Any, name: str, found: Flaws) -> bool:
        """Whether a field that was given in another form can be trusted, despite its flaws."""
        held, revived = vars(model)[name], self._fields[name]
        # Pydantic may choose another member of a union, which then has other fields.
        if (found.lost or found.harmless) and _records_in(revived) - _records_in(held):
            return False
        hint = self._hints[name]
        is_typed = _mistyped(held, hint, _uses_values(self._kind)) <= _mistyped(revived, hint)
        return not found.changed and is_typed and _is_revived(held)


def _records_in(value: Any) -> Counter[Any]:
    return Counter(filter(_is_record, map(class_of, _within(value))))


def _testable(model: Any, names: list[str]) -> list[str]:
    """Those of a model's fields that can be stored again without using up an iterator."""
    if model.__pydantic_decorators__.model_serializers:
        return [] if _holds_iterator(model) else names
    return [it for it in names if not _holds_iterator(vars(model).get(it))]


def _opened(value: Any, hint: Any) -> Any:
    """A stored value, with only the parts revived that pydantic cannot read, such as its enums.

    Its records are still dicts, so pydantic runs the validators of their fields.
    """
    kind, parts = _split(hint)
    with contextlib.suppress(WrongType):  # A serializer has given it another form.
        if kind is types.UnionType:
            members = [it for it in parts if it is not type(None)]
            return _opened(value, (_best_fits(value, members) if members[1:] else members)[0])
        if not isinstance(kind, type) or codec_for(kind):
            return value if isinstance(kind, type) and mark_of_codec(kind) else revive(value, hint)
        if _is_record(kind):
            hints = _hints(kind, parts)
            return {name: _opened(it, hints.get(name)) for name, it in _expect(value, dict).items()}
        if _is_model(kind):
            return _opened(value, _hints(kind)["root"])
        if issubclass(kind, dict):
            opened = [_opened(*it) for it in _parts_of(_expect(value, dict), kind, parts)]
            return dict(zip(opened[::2], opened[1::2], strict=True))
        if issubclass(kind, _COLLECTIONS):
            items = _item_hints(len(_expect(value, list)), kind, parts)
            return list(map(_opened, value, items)) if len(items) == len(value) else value
        return revive(value, hint)
    return value


#: The forms in which pydantic may be given a field, other than with all of its parts revived.
_FORMS: tuple[_Form, ...] = (lambda stored, _: stored, _opened)


def _mistyped(value: Any, hint: Any, by_value: bool = False, within: tuple[int, ...] = ()) -> int:
    """How many parts of `value` are not of their declared types, which a dataclass allows.

    With `by_value`, the value of an enum's member may stand in its place.
    """
    kind, parts = _split(hint)
    if kind is types.UnionType:
        return min(_mistyped(value, it, by_value, within) for it in parts)
    if not isinstance(kind, type) or kind is _loaded("typing", "Any") or id(value) in within:
        return 0
    if by_value and _is_enum(kind) and value in _enum_values(kind):
        return 0
    declared = dict if _is_typed_dict(kind) else _origin(kind)
    fits = declared in type(value).__mro__ or _is_made_from(kind, value)
    with contextlib.suppress(WrongType):  # Its annotations may name a class that is out of reach.
        if fits:
            within += (id(value),)
            return sum(_mistyped(*it, by_value, within) for it in _parts_of(value, kind, parts))
    return not fits


def _check_serializers(value: Any) -> None:
    """Fails if a model in `value` would be misread, because of how pydantic stores it."""
    if "pydantic" not in sys.modules:
        return
    seen: set[int] = set()  # A nested model may be read in another form than it would be alone.
    for model in _within(value, into_models=False):
        if not _is_model(type(model)) or id(model) in seen:
            continue
        trial, misread, crossed = Trial(), [], []
        with contextlib.suppress(Exception):  # Reading will say so, and another type may do.
            parts = [] if codec_for(type(model)) else list(_within(model, only_stored=True))
            seen.update(map(id, parts))
            crossed = [it for kind in set(map(type, parts)) for it in _crossed_members(kind)]
            if crossed or any(map(_is_mixed, parts)):
                misread = _misread_fields(model)
        trial.discard()
        if misread and crossed:
            raise WrongType(
                f"{type(model).__qualname__} would misread `{misread[0]}`: `use_enum_values` "
                f"stores {crossed[0]!r} as another member's name; derive that enum from `str`"
            )
        if misread:
            raise _not_undone(type(model), misread[0])


@_remembered
def _crossed_members(kind: Any) -> list[Any]:
    """The members of enums that a model of this class stores as other members' names."""
    if not _is_model(kind) or not _uses_values(kind):
        return []
    members = (it for it in _within(dict(kind.__pydantic_core_schema__)) if _is_enum(type(it)))
    with_text = (it for it in members if isinstance(it.value, str) and not isinstance(it, str))
    return [it for it in with_text if type(it).__members__.get(it.value, it) is not it]


def _enum_values(kind: Any) -> list[Any]:
    return [it.value for it in kind.__members__.values()]


def _uses_values(kind: Any) -> bool:
    """Whether a model of this class replaces each member of an enum with its value."""
    return bool(kind.model_config.get("use_enum_values"))


def _is_mixed(value: Any) -> bool:
    """Whether it is a model that has a union, an enum or a codec's class in a serialized field.

    Any other such field is stored just as pydantic gave it, and reading can give that back. So the
    model need not be read back, which is slow and runs its validators.
    """
    if not _is_model(kind := class_of(value)) or not (names := serialized_fields(kind)):
        return False
    # An enum that has been replaced by its value shows only in the field's type.
    if any(_has_choice(_hints(kind)[name], unions_only=not _uses_values(kind)) for name in names):
        return True
    fields = _given(kind, simplify(value))
    kinds = set(map(type, _within([fields.get(name) for name in names])))
    return any(_is_enum(it) or codec_for(it) for it in kinds)


def _misread_fields(model: Any) -> list[str]:
    """The fields that pydantic alone would give back, and that reading would silently change."""
    kind, stored = class_of(model), _native.as_stored(model)
    read = _revive_model(_native.as_stored(stored), kind)
    forms = {name: it for name, it in _given(kind, stored).items() if name in _fields(kind)}
    flaws = {name: it for name, it in differences(read, forms).items() if any(it)}
    # A serializer that adds a nonce or the time changes even the value that was written.
    own = differences(model, {it: forms[it] for it in flaws})
    worse = [it for it in flaws if not own[it].changed and _is_changed(it, forms, model, read)]
    changed = [it for it in flaws if not any(own[it])]
    changed = changed or [
        name
        for name in forms
        if _is_retyped(vars(model)[name], vars(read)[name], _hints(kind)[name])
    ]
    if not changed and not worse:
        return []
    dumped = model.model_dump(by_alias=False, round_trip=True, warnings=False)
    meant = _validate_model(kind, dumped, None, strict=False)
    misread = [it for it in changed if vars(meant)[it] == vars(model)[it] != vars(read)[it]]
    return misread or [it for it in worse if not _is_changed(it, forms, model, meant)]


def _is_changed(name: str, stored: dict[str, Any], model: Any, made: Any) -> bool:
    """Whether `made` has more changes in a field than `use_enum_values` can account for."""
    before, after = (sum(map(_is_enum, map(type, _within(vars(it)[name])))) for it in (model, made))
    return bool(differences(made, {name: stored[name]})[name].changed > max(before - after, 0))


def _is_retyped(written: Any, read: Any, hint: Any) -> bool:
    """Whether a part has lost its declared type, or has become another member of its union."""
    kind, parts = _split(hint)
    if [written] == [read]:
        return False
    if not isinstance(kind, type):
        return kind is _loaded("typing", "Literal")
    if kind is types.UnionType:
        members = [it for it in parts if not _is_other_literal(written, it)]
        fewest = min((_mistyped(written, it) for it in members), default=0)
        closest = (it for it in members if _mistyped(written, it) == fewest)
        return all(_is_retyped(written, read, it) for it in closest)
    if type(written) is type(read) and type(read) in (set, frozenset):
        written, read = written - read, read - written  # Equal items may be in another order.
    pairs = zip(_parts_of(written, kind, parts), _parts_of(read, kind, parts), strict=False)
    return _mistyped(read, hint) > _mistyped(written, hint) or any(
        _is_retyped(it, *other) for (it, _), other in pairs
    )


def _is_other_literal(value: Any, hint: Any) -> bool:
    kind, parts = _split(hint)
    return kind is _loaded("typing", "Literal") and value not in parts


def _not_undone(kind: Any, name: str) -> WrongType:
    return WrongType(
        f"{kind.__qualname__} would not read `{name}` {_NOT_UNDONE}; put the serializer and the "
        "validator on a nested model, or see `tessel.register_codec`"
    )


def _given(kind: Any, value: Any) -> dict[Any, Any]:
    """What `value` has for each field, if it is to be made into a `kind`."""
    return (_as_dict(value) or {}) if _is_record(kind) else {"root": value}


def _is_revived(value: Any) -> bool:
    """Whether no dataclass in `value` was left with the stored form of an enum, a date or such."""
    for record in (it for it in _within(value) if _is_dataclass(type(it))):
        for name, it in _attributes(record).items():
            with contextlib.suppress(WrongType):
                if not _has_class(it):
                    revived = revive(it, _hints(class_of(record)).get(name))
                    if _has_class(revived) and [revived] != [it]:
                        return False
    return True


def _has_class(value: Any) -> bool:
    return any(map(type_of, _within(value)))


def _unrounded(stored: Any, made: Any) -> Any:
    """Returns `made`, unless it has a float that was rounded from an integer in `stored`."""
    if (number := _rounded(stored, made)) is None:
        return made
    records = (
        it for it in _pairs(stored, made) if _is_model(type(it[1])) or _is_record(type(it[1]))
    )
    if all(_restore_defaults(*it) for it in records) and _rounded(stored, made) is None:
        return made
    raise WrongType(
        f"{number} would be rounded if it were read as a float; use `int` or `int | float`"
    )


def _restore_defaults(stored: Any, made: Any) -> bool:
    """Undoes the rounding in each field of a record that may have been written with its default.

    Pydantic does not validate a default, so a float field may hold one such as `sys.maxsize`, or
    whatever a factory such as `time.time_ns` gave. Returns false if another field has changed, as
    that may have been derived from the float.
    """
    given, kind = _by_field(stored, made), class_of(made)
    for name, field in (_fields(kind) | _pydantic_fields(kind)).items():
        it, held = given.get(name), getattr(made, name, None)
        if _rounded(it, held) and (callable(field.default_factory) or it == field.default):
            if _as_floats(it) == _as_floats(held):
                object.__setattr__(made, name, it)
    fields = _by_field(made, made)
    plain = {name: it for name, it in given.items() if type(it) in (bool, int, float, str)}
    return all(fields.get(name, it) == it or it != it for name, it in plain.items())  # NaN.


def _rounded(stored: Any, made: Any) -> int | None:
    """An integer in `stored` that was rounded to a float in `made`, if there is one."""
    for it, held in _pairs(stored, made):
        # A subclass, such as NumPy's, may round an integer to compare with it.
        if type(it) is int and isinstance(held, (float, complex)):
            if it != complex(held) == float(it):
                return it
    return None


def _pairs(stored: Any, made: Any, within: tuple[int, ...] = ()) -> abc.Iterator[tuple[Any, Any]]:
    """`stored` and each of its parts, with what that became in `made`, unless it was left alone."""
    if made is stored or id(made) in within:
        return
    yield stored, made
    parts: list[tuple[Any, Any]] = []
    if _is_model(type(made)) or _is_dataclass(type(made)):
        parts = [(_attributes(stored), _attributes(made))]
    elif isinstance(stored, dict) and isinstance(made, dict):
        parts = [(it, made.get(key)) for key, it in stored.items()]
        parts.append((set(stored), set(made)))
    elif isinstance(made, (set, frozenset)) and stored != made:
        # Items in no order cannot be paired. An integer that is gone is paired with its float.
        before, after = (
            Counter(it for it in _within(side) if isinstance(it, (int, float, complex)))
            for side in (stored, made)
        )
        parts = [(it, float(it)) for it in before - after if type(it) is int and float(it) in after]
    elif isinstance(stored, (list, tuple, deque)) and isinstance(made, (list, tuple, deque)):
        parts = list(zip(stored, made, strict=False))
    for part in parts:
        yield from _pairs(*part, (*within, id(made)))


def _holds_iterator(value: Any) -> bool:
    """Its declared types cannot tell, since a field such as one of the type `Any` may hold one."""
    kinds = set(map(type, _within(value, only_stored=True)))
    return any(issubclass(kind, abc.Iterator) for kind in kinds)


def _within(
    value: Any, *, into_models: bool = True, only_stored: bool = False
) -> abc.Iterator[Any]:
    """`value` and all that it holds. A record holds a dict of its fields.

    Without `into_models`, it looks only into those models that pydantic validates again. With
    `only_stored`, it passes over what a record does not store.
    """
    pending, seen = [value], {}
    while pending:
        yield (it := pending.pop())
        if isinstance(it, (int, float, str)) or id(it) in seen:
            continue
        seen[id(it)] = it
        if isinstance(it, dict):
            pending += (*it, *it.values())
        elif isinstance(it, (deque, *_COLLECTIONS)):
            pending += it
        elif into_models or not _is_model(type(it)) or _is_validated_again(it):
            if (fields := _attributes(it)) is not it:
                if only_stored and (unstored := _unstored(type(it))):
                    fields = {name: fields[name] for name in fields.keys() - unstored}
                pending.append(fields)


@_remembered
def _unstored(kind: Any) -> set[str]:
    """A pydantic record's excluded fields and cached properties. Its serializer may store any."""
    fields = _pydantic_fields(kind)
    if not fields or not _is_record(kind) or kind.__pydantic_decorators__.model_serializers:
        return set()
    members = (it for base in kind.__mro__ for it in vars(base).items())
    cached = {name for name, it in members if isinstance(it, functools.cached_property)}
    return cached - fields.keys() | {name for name, field in fields.items() if field.exclude}


def _is_validated_again(model: Any) -> bool:
    return model.model_config.get("revalidate_instances") == "always"


def _attributes(value: Any) -> Any:
    """What a pydantic model or a dataclass holds. Any other value is returned as it is."""
    kind = type(value)
    if _is_model(kind):
        return vars(value) | (value.model_extra or {}) if _is_record(kind) else value.root
    if _is_dataclass(kind):
        return {name: getattr(value, name, None) for name in _fields(class_of(value))}
    return value


def _as_floats(value: Any) -> Any:
    """What a value would be if all its integers were rounded."""
    if isinstance(value, dict):
        return dict(map(_as_floats, value.items()))
    if type(value) in _COLLECTIONS:
        return type(value)(map(_as_floats, value))
    return float(value) if type(value) is int else value


def _entry_hints(kind: Any, parts: tuple[Any, ...]) -> abc.Callable[[Any], tuple[Any, Any]]:
    """Gives the types of a dict's key and of its value. A `Counter` names only the first."""
    if _is_typed_dict(kind):
        return lambda key: (None, _hints(kind, parts).get(key))
    keys, values = (*_contents(kind, parts), None, None)[:2]
    return lambda _: (keys, values)


def _revive_dict(stored: dict[Any, Any], kind: Any, parts: tuple[Any, ...]) -> Any:
    hints, made = _entry_hints(kind, parts), _make(kind)
    for key, item in stored.items():
        key_hint, item_hint = hints(key)
        made[revive(key, key_hint)] = revive(item, item_hint)
    if len(made) < len(stored):
        raise WrongType(f"{stored!r} has keys that are equal once they are read")
    return made


def _revive_other(value: Any, kind: Any) -> Any:
    """Reads a class that has no stored form of its own, such as a subclass of `str`."""
    if _is_made_from(kind, value):
        return _unrounded(value, _make(kind, value))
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


def _make(kind: Any, *arguments: Any) -> Any:
    try:
        return kind(*arguments)
    except (TypeError, ValueError) as error:
        raise WrongType(f"a {kind.__qualname__} cannot be made from the value: {error}") from error


def _is_made_from(kind: Any, value: Any) -> bool:
    """Whether a `kind` may have been stored as this number, text or bytes."""
    plain = (type(value), *(it for it, stored in _STORED_AS.items() if stored is type(value)))
    return type(value) in (int, float, str, bytes) and kind is not bool and issubclass(kind, plain)


def _is_stored_as(literal: Any, value: Any) -> bool:
    stored = _native.as_stored(literal)
    return type(stored) is type(value) and stored == value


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
        return tuple(_hints(kind, parts).get(name) for name in kind._fields)
    parts = _contents(kind, parts)
    if not issubclass(kind, tuple) or not parts or parts[-1] is ...:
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


def _is_named(kind: type) -> bool:
    """Whether it is a record, a named tuple or an enum, whose class only the reader supplies."""
    return _is_dataclass(kind) or _is_model(kind) or _is_enum(kind) or hasattr(kind, "_fields")


def _is_variable(hint: Any) -> bool:
    return type(hint).__name__ == "TypeVar"


def _is_typed_dict(kind: type) -> bool:
    return "__required_keys__" in vars(kind)


def _origin(kind: Any) -> Any:
    """A generic pydantic model has a subclass for each set of arguments."""
    return getattr(kind, "__pydantic_generic_metadata__", {}).get("origin") or kind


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


@_remembered
def _hints(kind: Any, parts: tuple[Any, ...] = ()) -> dict[str, Any]:
    """The types of the fields of `kind[parts]`."""
    declared = _annotations(kind)
    if _is_model(kind):
        return declared  # Pydantic has replaced the type variables already.
    arguments = _arguments(kind, parts)
    hints = {name: _bind(hint, arguments) for name, hint in declared.items()}
    for base, given in reversed(_bases(kind, parts)):
        # An inherited field's type variables are those of its base.
        for name, hint in _annotations(base).items():
            if name in declared and declared[name] == hint:
                hints[name] = _hints(base, given)[name]
    return hints


@functools.lru_cache(maxsize=1024)
def _annotations(kind: Any) -> dict[str, Any]:
    if _is_model(kind):
        kind.model_rebuild(raise_errors=False)  # It may refer to classes that were defined later.
        return {name: field.annotation for name, field in kind.model_fields.items()}
    import typing

    names = {it.__name__: it for it in (*kind.__mro__, *getattr(kind, "__type_params__", ()))[::-1]}
    try:
        return typing.get_type_hints(kind, localns=names)
    except NameError as error:
        raise WrongType(f"the annotations of {kind.__qualname__} cannot be read: {error}") from None

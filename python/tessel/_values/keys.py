"""Converting keys and bounds to their declared types, since plain data may stand for those."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from types import UnionType

from .. import _native
from .._errors import WrongType
from .._handle import Handle
from .._typing import Any
from .bounds import serialized
from .codecs import codec_for, mark_of_codec
from .hints import (
    fields_of,
    hints_of,
    is_model,
    is_plain_type,
    is_record,
    is_typed_dict,
    item_hints,
    items_of,
    pydantic_fields,
    split,
    unstored,
)
from .losses import decoded, read
from .overwriting import read_aside
from .parts import copied, frozen, walk
from .simple import is_simple
from .storing import Rounded, Spellings
from .unchanged import precise_times, without_note


def converted(value: Any, hint: Any) -> Any:
    """`value` as it would be read back, or else as it is."""
    if hint is None or is_plain_type(hint) or is_simple(value, hint):
        return value
    own = read_aside(value, hint)
    return value if own is None else own


def spelled(key: Any, hint: Any) -> Any:
    """What to look a key up by. A new entry gets the converted key.

    An entry is also found if an earlier release has stored its key as it was given. If only the
    whole microsecond of a time that was read with nanoseconds has an entry, the lookup fails.
    """
    if times := precise_times(key):
        return Rounded(forms_of(key, hint), forms_of(_rounded(key, times), hint))
    return forms_of(key, hint)


def forms_of(key: Any, hint: Any) -> Any:
    """The spellings under which a key's own entry may be stored."""
    own = converted(key, hint)
    return key if key is own else Spellings(key, own)


def listed_value(key: Any, stored: Any, hint: Any) -> Any:
    """Reads the value of a listed entry. An error names the key, which the caller cannot know."""
    try:
        return read(stored, hint)
    except WrongType as error:
        error.args = (f"{error} (in the entry with the key {key!r:.200})",)
        raise


def listed_keys(stored: list[Any], hint: Any) -> tuple[list[Any], tuple[Any, ...]]:
    """Reads the keys of a listing. It also gives the arguments of their check, if they need one."""
    if hint is None or is_plain_type(hint):
        return list(map(frozen, stored)), ()
    # The check refuses any key that has lost a field.
    keys = [frozen(decoded(copied(it), hint)) for it in stored]
    if _native.is_plain(keys, 2) and repr(list(map(_native.as_stored, keys))) == repr(stored):
        return keys, ()
    # Each `Key` has a limit of size to itself, which a whole listing may pass.
    return keys, (list(map(_native.Key, stored)), [_native.Key(forms_of(it, hint)) for it in keys])


def _rounded(key: Any, times: list[Any]) -> Any:
    """A copy of `key`, in which these `times` have lost their nanoseconds."""
    from copy import deepcopy

    kept = {id(it): it for it in walk(key) if isinstance(it, Handle) or codec_for(type(it))}
    return deepcopy(key, kept | {id(it): without_note(it) for it in times})


def uuids_in_fields(hint: Any) -> dict[str, Any]:
    """What `uuids_in` gives for each field of a record that has UUIDs."""
    if not (uuid := _uuid_class()):
        return {}
    patterns: dict[str, Any] = {}
    for kind, name, field in _fields(hint):
        pattern = uuids_in(field)
        # A model's own serializer gives all its UUIDs one spelling, and the bounds too.
        if pattern is True and serialized(uuid(int=0), kind, name) is not None:
            pattern = None
        patterns[name] = pattern if patterns.get(name, pattern) == pattern else None
    return {name: it for name, it in patterns.items() if it}


def uuids_in(hint: Any, within: tuple[Any, ...] = ()) -> Any:
    """Where text is read as a UUID in a value of this type, as `Range::with_uuids` takes that."""
    if hint is None or hint in within or not (uuid := _uuid_class()):
        return None
    kind, parts = split(hint)
    if kind is UnionType:
        others = [it for it in parts if split(it)[0] is not type(None)]
        return uuids_in(others[0], (*within, hint)) if len(others) == 1 else None
    if not isinstance(kind, type) or not issubclass(kind, (list, tuple)):
        return kind is uuid or None
    hints, is_repeated = items_of(kind, parts)
    items = [uuids_in(it, (*within, hint)) for it in hints]
    return None if not any(items) else {"each": items[0]} if is_repeated else items


def bound_on_keys(bound: Any, hint: Any) -> Any:
    """A bound as keys of this type are stored. A tuple may be shorter than the keys."""
    kind, parts = split(hint)
    if _is_tuple(bound) and isinstance(kind, type) and issubclass(kind, (list, tuple)):
        hints = (*item_hints(len(bound), kind, parts), *[None] * len(bound))
        return list(map(bound_on_keys, bound, hints))
    own = converted(bound, hint)
    return own if _is_stored_otherwise(bound, own) else bound


def conversions(bound: Any, hint: Any) -> Iterator[tuple[str, Any, Any]]:
    """Each field of a record for which a bound or one of its items is converted, from and to.

    A second conversion gives the form in which a record that was not converted may be stored.
    """
    given = [bound, *bound] if _is_tuple(bound) else [bound]
    for kind, name, field in _fields(hint):
        for part in given:
            if (stored := serialized(part, kind, name)) is not None:
                yield name, part, stored
            elif _is_stored_otherwise(part, own := bound_on_keys(part, field)):
                yield name, part, own
                yield name, part, part


def is_prefix_as_given(prefix: Any) -> bool:
    """Whether converting would lengthen a prefix. A day is how the text of its times begins."""
    day = getattr(sys.modules.get("datetime"), "date", None)
    return isinstance(prefix, (str, bytes)) or type(prefix) is day


def _uuid_class() -> Any:
    return getattr(sys.modules.get("uuid"), "UUID", None)


def _fields(hint: Any) -> list[tuple[type, str, Any]]:
    """The class, name and type of each field of a record, or of a union of records."""
    kind, parts = split(hint)
    if isinstance(kind, type) and (is_record(kind) or is_typed_dict(kind)):
        return [(kind, name, field) for name, field in hints_of(kind, parts).items()]
    return [it for part in parts for it in _fields(part)] if kind is UnionType else []


def _is_stored_otherwise(given: Any, own: Any) -> bool:
    """Whether a conversion changes more than the spelling of a decimal."""
    if _is_tuple(given) and _is_tuple(own):
        return any(map(_is_stored_otherwise, given, own))
    if given is own or (
        mark_of_codec(type(own)) == "decimal" and type(_native.as_stored(given)) is str
    ):
        return False
    return bool(_native.as_stored(given) != _native.as_stored(own))


def _is_tuple(value: Any) -> bool:
    return isinstance(value, (list, tuple))


def decimal_fields(hint: Any) -> list[str]:
    """The fields of a record that hold decimals, or else integers or None."""

    def is_decimal(field: Any) -> bool:
        kind, parts = split(field)
        kinds = {split(it)[0] for it in parts} if kind is UnionType else {kind}
        kinds -= {int, float, type(None)}
        return {isinstance(it, type) and mark_of_codec(it) for it in kinds} == {"decimal"}

    return [name for _, name, field in _fields(hint) if is_decimal(field)]


def defaulted_fields(hint: Any) -> list[str]:
    """The fields that are read as something other than None where a record lacks them.

    In a union, a field counts only if no member may rightly be stored without it.
    """
    kind, parts = split(hint)
    members = [split(it)[0] for it in parts] if kind is UnionType else [kind]
    each = [_defaults(it) for it in members if it is not type(None)]
    names = {name: None for defaults in each for name, it in defaults.items() if it == "default"}
    return [name for name in names if all(it.get(name, "nil") != "nil" for it in each)]


def _defaults(kind: Any) -> dict[str, str]:
    """What each field of a record is read as if it is missing: "default", "nil" or "error"."""
    if not isinstance(kind, type) or not is_record(kind) or codec_for(kind):
        return {}
    import dataclasses

    def if_missing(field: Any) -> str:
        if field.default is None:
            return "nil"
        if isinstance(field, dataclasses.Field):
            is_needed = field.default is field.default_factory is dataclasses.MISSING and field.init
        else:
            is_needed = field.is_required()
        return "error" if is_needed else "default"

    fields = fields_of(kind) | pydantic_fields(kind)
    return {name: if_missing(field) for name, field in fields.items()}


def stored_fields(hint: Any) -> list[str] | None:
    """The fields that a record, or any of a union of records, is stored with, if its type tells."""
    kind, parts = split(hint)
    if kind is UnionType:
        each = [stored_fields(it) for it in parts if split(it)[0] is not type(None)]
        return None if None in each else [name for it in each for name in it or ()]
    if not isinstance(kind, type) or codec_for(kind):
        return None
    if is_typed_dict(kind):
        return list(hints_of(kind, parts))
    if not is_record(kind) or _has_serializer(kind):
        return None
    return [name for name in fields_of(kind) if name not in unstored(kind)]


def _has_serializer(record: Any) -> bool:
    return bool(is_model(record) and record.__pydantic_decorators__.model_serializers)

"""Converting keys and bounds to their declared types, since plain data may stand for those."""

from __future__ import annotations

import operator
import sys
from collections.abc import Iterator
from types import UnionType

from .. import _native
from .._handle import Handle
from .._typing import Any
from .bounds import serialized
from .codecs import codec_for, mark_of_codec
from .hints import (
    hints_of,
    is_dataclass,
    is_plain_type,
    is_record,
    is_typed_dict,
    item_hints,
    split,
)
from .overwriting import read_aside
from .parts import attributes_of, frozen, walk
from .simple import is_simple
from .storing import Spellings
from .unchanged import note_in_key, precise_form, precise_times, was_in_key, without_note


def converted(value: Any, hint: Any) -> Any:
    """`value` as it would be read back, or else as it is."""
    if hint is None or is_plain_type(hint) or is_simple(value, hint):
        return value
    read = read_aside(value, hint)
    return value if read is None else read


def spelled(key: Any, hint: Any, map: Handle) -> Any:
    """What to look a key up by. A new entry gets the converted key.

    An entry is also found if an earlier release has stored its key as it was given, or if another
    language has stored the nanoseconds that the key was read with. Release 0.3 dropped those from
    any key.
    """
    precise, own = _precise(key), _unrounded(key, converted(key, hint))
    times = precise_times(key)
    # In the map that listed it, the entry at the whole microsecond is a neighbour's.
    if any(was_in_key(it) not in (False, map.id) for it in times):
        return Spellings(_native.as_stored(key), key, own, _rounded(key, times), own)
    if precise is not key:
        return Spellings(precise, key, own)
    return key if key is own else Spellings(key, own)


def listed_key(key: Any, map_id: str) -> Any:
    """A key that was read from this map, in a hashable form that keeps its nanoseconds."""
    note_in_key(key := frozen(key), map_id)
    return key


def _rounded(key: Any, times: list[Any]) -> Any:
    """A copy of `key`, in which these `times` have lost their nanoseconds."""
    from copy import deepcopy

    kept = {id(it): it for it in walk(key) if isinstance(it, Handle) or codec_for(type(it))}
    return deepcopy(key, kept | {id(it): without_note(it) for it in times})


def _unrounded(given: Any, own: Any) -> Any:
    """Has `own` keep the nanoseconds of each time that was given as text or read from a key."""
    if own is not given and (times := precise_times(own)):
        noted = precise_times(given)
        rounded = [precise_form(it) for it in noted if not was_in_key(it)]
        for time in times:
            if precise_form(time) not in rounded:
                note_in_key(time)
    return own


def spelled_bound(bound: Any, hint: Any) -> Any:
    """As `bound_on_keys`. If it has a type, each of its UUIDs also stands for that UUID's text."""
    own = bound_on_keys(bound, hint)
    return own if hint is None or _is_mixed(hint) else _with_texts(own)


def _is_mixed(hint: Any) -> bool:
    """Whether some part may have several types, so that a text there need not be a UUID's."""
    kind, parts = split(hint)
    if kind is UnionType and sum(split(it)[0] is not type(None) for it in parts) > 1:
        return True
    return kind in (UnionType, tuple) and any(_is_mixed(it) for it in parts if it is not ...)


def _with_texts(bound: Any) -> Any:
    if _is_tuple(bound):
        return list(map(_with_texts, bound))
    return Spellings(str(bound), bound) if _is_uuid(bound) else bound


def bound_on_keys(bound: Any, hint: Any) -> Any:
    """A bound as keys of this type are stored. A tuple may be shorter than the keys."""
    kind, parts = split(hint)
    if _is_tuple(bound) and isinstance(kind, type) and issubclass(kind, (list, tuple)):
        hints = (*item_hints(len(bound), kind, parts), *[None] * len(bound))
        return list(map(bound_on_keys, bound, hints))
    own = converted(bound, hint)
    return _precise(own if _is_stored_otherwise(bound, own) else bound)


def conversions(bound: Any, hint: Any) -> Iterator[tuple[str, Any, Any]]:
    """Each field of a record for which a bound or one of its items is converted, from and to.

    A second conversion gives the form in which a record that was not converted may be stored.
    """
    given = [bound, *bound] if _is_tuple(bound) else [bound]
    for kind, name, field in _fields(hint):
        for part in given:
            if (stored := serialized(part, kind, name)) is not None:
                yield name, _precise(part), stored
            elif _is_stored_otherwise(part, own := bound_on_keys(part, field)):
                yield name, _precise(part), own if _is_mixed(field) else _with_texts(own)
                yield name, _precise(part), _precise(part)
            elif any(map(_is_uuid, walk(own))):
                yield name, _precise(part), own if _is_mixed(field) else _with_texts(own)


def is_prefix_as_given(prefix: Any) -> bool:
    """Whether converting would lengthen a prefix. A day is how the text of its times begins."""
    day = getattr(sys.modules.get("datetime"), "date", None)
    return isinstance(prefix, (str, bytes)) or type(prefix) is day


def _is_uuid(value: Any) -> bool:
    return isinstance(value, getattr(sys.modules.get("uuid"), "UUID", ()))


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


def _precise(key: Any) -> Any:
    """`key`, with the text that each of its times was read from, if that had nanoseconds."""
    if is_dataclass(type(key)) and not codec_for(type(key)) and precise_times(key):
        return {name: _precise(it) for name, it in attributes_of(key).items()}
    if not _is_tuple(key):
        return precise_form(key) or key
    items = list(map(_precise, key))
    return key if all(map(operator.is_, items, key)) else items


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

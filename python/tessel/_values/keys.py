"""Converting keys and bounds to their declared types, since plain data may stand for those."""

from __future__ import annotations

import operator
import sys
from collections.abc import Iterator
from types import UnionType

from .. import _native
from .._typing import Any
from .bounds import serialized
from .codecs import mark_of_codec
from .hints import (
    hints_of,
    is_plain_type,
    is_record,
    is_typed_dict,
    item_hints,
    split,
)
from .overwriting import read_aside
from .parts import frozen
from .simple import is_simple
from .storing import Spellings
from .unchanged import note_in_key, precise_form, was_in_key


def converted(value: Any, hint: Any) -> Any:
    """`value` as it would be read back, or else as it is."""
    if hint is None or is_plain_type(hint) or is_simple(value, hint):
        return value
    read = read_aside(value, hint)
    return value if read is None else read


def spelled(key: Any, hint: Any) -> Any:
    """What to look a key up by. A new entry gets the converted key.

    An entry is also found if an earlier release has stored its key as it was given, or if another
    language has stored the nanoseconds that the key was read with.
    """
    given, own = _precise(key), _unrounded(key, converted(key, hint))
    return given if given is own else Spellings(given, own)


def listed_key(key: Any) -> Any:
    """A key that was read from a map, in a hashable form that finds only its own entry."""
    note_in_key(key := frozen(key))
    return key


def _unrounded(given: Any, own: Any) -> Any:
    """`own`, but with the nanoseconds of each time that was given as text or read from a key."""
    if _is_tuple(given) and _is_tuple(own) and len(given) == len(own):
        items = list(map(_unrounded, given, own))
        return own if all(map(operator.is_, items, own)) else items
    if type(given) is str:
        return precise_form(own) or own
    return precise_form(given) if was_in_key(given) else own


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
    for name, field in _fields(hint):
        for part in given:
            if (stored := serialized(part, hint, name)) is not None:
                yield name, _precise(part), stored
            elif _is_stored_otherwise(part, own := bound_on_keys(part, field)) or _is_uuid(part):
                yield name, _precise(part), own
                yield name, _precise(part), str(part) if _is_uuid(part) else _precise(part)


def _is_uuid(value: Any) -> bool:
    return isinstance(value, getattr(sys.modules.get("uuid"), "UUID", ()))


def _fields(hint: Any) -> list[tuple[str, Any]]:
    """The names and types of the fields of a record, or of a union of records."""
    kind, parts = split(hint)
    if isinstance(kind, type) and (is_record(kind) or is_typed_dict(kind)):
        return list(hints_of(kind, parts).items())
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
        kinds = {split(it)[0] for it in parts} - {int, type(None)} if kind is UnionType else {kind}
        return {isinstance(it, type) and mark_of_codec(it) for it in kinds} == {"decimal"}

    return [name for name, field in _fields(hint) if is_decimal(field)]

"""Noticing, as a pydantic record is read, that it would be written back without a stored key."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator

from .. import _native
from .._typing import Any
from .parts import holds_iterator

#: Each test reads the record again, so no more keys than this are tested for an effect.
_MOST_TESTED = 20


def lost_keys(stored: Any, record: Any, read: Callable[[Any], Any]) -> list[Any]:
    """The keys in `stored` that `record` has ignored. `read` makes a record of a stored value.

    A key that would not be stored again is not lost if the record is different without it. A
    validator has then renamed or converted it.
    """
    if (again := _dumped(record)) is None:
        return []
    computed = getattr(type(record), "model_computed_fields", ())
    missing = dict(sorted(_missing(stored, again), key=lambda it: it[1]))
    keys = [it for it in missing if it not in computed]
    if len(keys) > _MOST_TESTED:
        # The keys of a large dict, such as times, may only have been spelled in another way.
        keys = [it for it in keys if missing[it]]
    if len(keys) > _MOST_TESTED:
        return keys

    def is_ignored(key: Any) -> bool:
        with contextlib.suppress(Exception):  # A validator may fail in any way without the key.
            other = _dumped(read(_without(key, stored, again)))
            # A serializer that adds a nonce leaves nothing to compare by.
            return repr(other) == repr(again) or repr(_dumped(record)) != repr(again)
        return False

    return list(filter(is_ignored, keys))


def _dumped(record: Any) -> Any:
    """How a record would be stored, or None if it cannot be."""
    if holds_iterator(record):
        return None
    with contextlib.suppress(Exception):  # A serializer may raise anything.
        if hasattr(record, "model_dump"):
            record = record.model_dump(by_alias=False, round_trip=True, warnings=False)
        return _native.as_stored(record)
    return None


def _missing(stored: Any, again: Any) -> Iterator[tuple[Any, bool]]:
    """Each key that `again` lacks, and whether its dict has fewer keys there."""
    if type(stored) is type(again) is dict:
        for key, it in stored.items():
            if key in again:
                yield from _missing(it, again[key])
            elif key == key:  # NaN is never found.
                yield key, len(again) < len(stored)
    elif type(stored) is type(again) is list:
        for pair in zip(stored, again, strict=False):
            yield from _missing(*pair)


def _without(lost: Any, stored: Any, again: Any) -> Any:
    """A copy of `stored` without the key `lost`, wherever `again` lacks that."""
    if type(stored) is dict:
        others = again if type(again) is dict else {lost: None}
        kept = (key for key in stored if key != lost or key in others)
        return {key: _without(lost, stored[key], others.get(key)) for key in kept}
    if type(stored) is list:
        items = iter(again if type(again) is list else ())
        return [_without(lost, it, next(items, None)) for it in stored]
    return stored

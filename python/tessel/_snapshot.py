"""The part of a snapshot that the blocking and asyncio forms share."""

from __future__ import annotations

from collections.abc import Iterable
from functools import partial
from itertools import count

from ._attempt import Attempt
from ._errors import WrongType
from ._handle import Handle
from ._kinds import TArray, TBag, TBoundedBag, TMap, TQueue, TSpreadArray
from ._typing import Any
from ._values import revive
from ._values.hints import split
from ._values.keys import listed_keys, listed_value


def next_page(snapshot: Attempt, collection: Handle, position: Any) -> Any:
    """A scan's next items and its new position, or None at its end. Start from None."""
    if not isinstance(collection, TMap | TArray | TSpreadArray | TBag | TBoundedBag | TQueue):
        raise WrongType(f"{collection!r} is not a map, an array, a bag or a queue")
    if isinstance(collection, TMap):
        then = partial(_revived_entries, collection)
        return snapshot._ask_and_check(collection, "scan", (position,), then)
    return snapshot._ask(collection, "scan", position, then=partial(_revived, collection))


def admit_any_thread(self: Attempt) -> None:
    """A snapshot has no commit for another thread's work to miss."""


def revive_and_forget(self: Attempt, place: object, stored: Any, hint: Any) -> Any:
    """A snapshot replaces no value, so it need not remember how each was stored."""
    return revive(stored, hint)


def _revived_entries(collection: Handle, page: Any) -> tuple[Any, tuple[Any, ...]]:
    if page is None:
        return None, ()
    pairs, (_, _, position) = page
    keys, check = listed_keys([key for key, _ in pairs], collection._type(0))
    hint = collection._type(1)
    values = (listed_value(key, value, hint) for key, value in pairs)
    return (zip(keys, values, strict=True), position), check


def _revived(collection: Handle, page: Any) -> tuple[Iterable[Any], Any] | None:
    if page is None:
        return None
    items, (first, step, position) = page
    hint = collection._type()
    is_array = isinstance(collection, TArray | TSpreadArray)
    if is_array and hint is not None:
        hint = next(iter(split(hint)[1]), None)  # It is `TCounter`, or a `TVar` of some type.
    if hint is not None:
        items = (revive(it, hint) for it in items)
    return zip(count(first, step), items) if is_array else items, position

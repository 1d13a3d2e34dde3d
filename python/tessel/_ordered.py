"""Ordered maps. The Rust library sorts the keys and keeps the indexes."""

from __future__ import annotations

from ._maps import TRecordMap
from ._native import Key
from ._signatures import operation
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar, overload
from ._values import revive
from ._values.guard import whole
from ._values.keys import (
    bound_on_keys,
    conversions,
    converted,
    is_prefix_as_given,
    stored_fields,
    uuids_in,
    uuids_in_fields,
)

if TYPE_CHECKING:
    from collections.abc import Callable

    from typing_extensions import TypedDict, Unpack

    from ._attempt import Attempt

    class Range(TypedDict, total=False):
        index: str | None
        start: Any
        after: Any
        before: Any
        through: Any
        equal: Any
        prefix: Any
        reverse: bool
        limit: int | None
        resume: bytes | None


T = TypeVar("T")
K = TypeVar("K")
U = TypeVar("U")
L = TypeVar("L")

_BOUNDS = frozenset(("start", "after", "before", "through", "equal", "prefix"))


class TOrderedMap(TRecordMap[K, T]):
    """A map that can be read in the order of its keys, or of an index on its records' fields.

    A key is text, bytes, a number, a date, a time or a tuple of those. Reading a range conflicts
    with a key that is added to it, and a transaction can retry until one is.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, keys: type[L], values: type[U], /) -> TOrderedMap[L, U]: ...
        @overload
        def of(self, *types: Any) -> TOrderedMap[Any, Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation
    def range(self, tx: Attempt, **range: Unpack[Range]) -> list[tuple[K, T]]:
        """Each key in a range with its value, in order. With no options, that is the whole map.

        - `index` names the index to sort by. A bound is then a value of its first field, or a
          tuple of the first few, and only those fields are compared.
        - `start` and `through` are bounds that are in the range. `after` and `before` are not.
        - `equal` is both `start` and `through`.
        - `prefix` keeps the text or bytes that begin with it, or the tuples that begin with its
          items.
        - `reverse` goes through the same entries from the other end, and `limit` stops early.

        An option that is None is left out, except for `equal` and `after`. None sorts first, so
        those two find the records that lack an indexed field, and those that have it.
        """
        return tx._list(self, "range", self._given(range))

    @operation
    def first(self, tx: Attempt, **range: Unpack[Range]) -> tuple[K, T] | None:
        """The key and value at which a range begins, or None if it is empty."""
        return tx._list(self, "first", self._given(range))

    @operation
    def last(self, tx: Attempt, **range: Unpack[Range]) -> tuple[K, T] | None:
        """The key and value at which a range ends, or None if it is empty."""
        return tx._list(self, "last", self._given(range))

    @operation
    def range_page(
        self, tx: Attempt, **range: Unpack[Range]
    ) -> tuple[list[tuple[K, T]], bytes | None]:
        """A range's items up to its `limit`, or else a thousand, and a bookmark.

        Unless the bookmark is None, give it as `resume` to go on. Each page may be read in a
        transaction of its own, or all in one snapshot.
        """
        return tx._list(self, "range_page", self._given(range))

    def only(self, *fields: str, of: Any = None) -> Only[K]:
        """For ranges that give only these fields of each record, in a dict or as the type `of`.

        Such a range does not conflict with changes to any other counter field. A field that a
        record lacks is left out.
        """
        return Only(self, [fields, stored_fields(self._type(1))], lambda it: revive(it, of))

    def _given(self, range: Range, **more: Any) -> Key:
        given = {
            name: it for name, it in range.items() if it is not None or name in ("equal", "after")
        }
        on_fields: list[Any] = []
        for name in given.keys() & _BOUNDS:
            if name == "prefix" and is_prefix_as_given(given[name]):
                continue
            if "index" in given:
                on_fields += conversions(given[name], self._type(1))
            given[name] = bound_on_keys(given[name], None if "index" in given else self._type(0))
        in_fields = uuids_in_fields(self._type(1)) if "index" in given else None
        uuids = [uuids_in(self._type(0)), in_fields]
        return Key(given | {"conversions": on_fields, "uuids": uuids} | more)

    # An index sorts by what is stored, so plain data must be stored as its declared type is.
    def _converted(self, values: list[T]) -> list[Any]:
        hint = self._type(1)
        return [whole(it, converted(it, hint), hint) for it in values]

    def _prepared(self, tx: Attempt, key: K, value: T) -> Any:
        (own,) = self._checked([value])
        if own is not value and tx._is_guarded():
            super()._prepared(tx, key, value)
        return super()._prepared(tx, key, own)


class Only(Generic[K]):
    """Some fields of an ordered map's records. It comes from `TOrderedMap.only`."""

    __slots__ = ("_fields", "_map", "_read")

    def __init__(
        self, map: TOrderedMap[K, Any], fields: list[Any], read: Callable[[Any], Any]
    ) -> None:
        self._map, self._fields, self._read = map, fields, read

    @operation
    def range(self, tx: Attempt, **range: Unpack[Range]) -> list[tuple[K, Any]]:
        """See `TOrderedMap.range`."""
        return self._list(tx, "range", range)

    @operation
    def first(self, tx: Attempt, **range: Unpack[Range]) -> tuple[K, Any] | None:
        """See `TOrderedMap.first`."""
        return self._list(tx, "first", range)

    @operation
    def last(self, tx: Attempt, **range: Unpack[Range]) -> tuple[K, Any] | None:
        """See `TOrderedMap.last`."""
        return self._list(tx, "last", range)

    @operation
    def range_page(
        self, tx: Attempt, **range: Unpack[Range]
    ) -> tuple[list[tuple[K, Any]], bytes | None]:
        """See `TOrderedMap.range_page`."""
        return self._list(tx, "range_page", range)

    def _list(self, tx: Attempt, verb: str, range: Range) -> Any:
        given = self._map._given(range, only=self._fields)
        return tx._list(self._map, verb, given, read=self._read)

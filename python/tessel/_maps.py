"""Maps, and maps of records. The Rust library implements each operation."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

from ._errors import Misuse
from ._handle import Handle
from ._jobs import _due_argument, _time
from ._native import Key, as_stored, is_plain
from ._signatures import operation, operation_with_default
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar, overload
from ._values import revive, type_of
from ._values.checking import check_writes, stored_form
from ._values.keys import spelled
from ._values.losses import decoded
from ._values.overwriting import objection_to, read_aside
from ._values.simple import DEPTH

if TYPE_CHECKING:
    from datetime import datetime

    from ._attempt import Attempt
    from ._jobs import Due

T = TypeVar("T")
K = TypeVar("K")
U = TypeVar("U")
L = TypeVar("L")


def pairs_in(entries: Mapping[K, T] | Iterable[tuple[K, T]]) -> Iterator[tuple[K, T]]:
    """Each key and value as it is when it is yielded, since a generator may refill one row."""
    pairs = map(_pair, entries.items() if isinstance(entries, Mapping) else entries)
    if type(entries) in (dict, list, tuple):
        return pairs
    return ((_snapshot(key), _snapshot(value)) for key, value in pairs)


def _pair(entry: Any) -> tuple[Any, Any]:
    match entry:  # Unlike an assignment, this does not take a string of two letters for a pair.
        case (key, value):
            return key, value
    raise Misuse(f"an entry must be a key and a value, and {entry!r:.80} is not")


def _snapshot(value: Any) -> Any:
    if is_plain(value, int(type(value) is tuple)):
        return value
    if is_plain(value, DEPTH):
        return as_stored(value)
    import copy

    try:
        return copy.deepcopy(value)
    except TypeError:  # A class with a codec may allow no copies.
        return decoded(stored_form(value), type_of(value))


def keys_and_values(pairs: Iterable[tuple[K, T]]) -> tuple[list[K], list[T]]:
    pairs = list(pairs)
    return [key for key, _ in pairs], [value for _, value in pairs]


class TMap(Handle, Generic[K, T]):
    """Millions of entries. Transactions conflict, and wake each other, only over the same key.

    A key is any value. Two are the same if they are stored alike, whatever the order of their
    dicts, sets or fields. Equal numbers, instants and decimals are the same, but 1 is not True.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, keys: type[L], values: type[U], /) -> TMap[L, U]: ...
        @overload
        def of(self, *types: Any) -> TMap[Any, Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation_with_default
    def get(self, tx: Attempt, key: K, default: Any = None) -> T:
        """The value for `key`, or else `default`."""
        return tx._ask(self, "get", self._key(key), then=self._or(tx, key, default))

    @operation
    def contains(self, tx: Attempt, key: K) -> bool:
        """Whether it has `key`."""
        return tx._ask(self, "get", self._key(key), then=bool)

    @operation
    def wait_for(self, tx: Attempt, key: K) -> T:
        """The value for `key`, or retries if there is none."""
        return tx._ask(self, "wait_for", self._key(key), then=partial(self._revive_at, tx, key))

    @operation
    def insert(self, tx: Attempt, key: K, value: T) -> T | None:
        """Sets the value for `key`, and returns the one that it replaces, or None."""
        tx._checked(key, self._type(0))

        def replaced(found: list[Any]) -> Any:
            return self._replaced(tx, found[0], value) if found else None

        return tx._take_out(
            self, "insert", self._key(key), self._prepared(tx, key, value), then=replaced
        )

    @operation
    def get_many(self, tx: Attempt, keys: Iterable[K], default: T | None = None) -> list[T | None]:
        """The value for each of `keys`, or else `default`, in one round trip."""
        keys = tx._listed(keys)

        def placed(found: list[Any]) -> list[Any]:
            values = [default] * len(keys)
            for at, value in found:
                values[at] = self._revive_at(tx, keys[at], value)
            return values

        return tx._ask(self, "get_many", Key(self._keys(keys)), then=placed)

    @operation
    def insert_many(self, tx: Attempt, entries: Mapping[K, T] | Iterable[tuple[K, T]]) -> int:
        """Inserts a dict or some pairs, in one round trip, and returns how many keys are new.

        For more than fit in a transaction, use `Tessel.load`.
        """
        keys, values = keys_and_values(tx._listed(entries, pairs_in))
        check_writes(keys, self._type(0))
        if tx._inexact:
            stored = list(map(partial(self._prepared, tx), keys, values))
        else:
            stored = self._checked(values)
        self._guard(tx, keys, [] if tx._inexact else values)

        def counted(found: list[Any]) -> int:
            for at, old in found:
                self._replaced(tx, old, values[at])
            return len(keys) - len(found)

        return tx._take_out(self, "insert_many", Key(self._keys(keys)), stored, then=counted)

    @operation_with_default
    def remove(self, tx: Attempt, key: K, default: Any = None) -> T:
        """Removes `key`, and returns the value that it had, or else `default`."""
        return tx._take_out(self, "remove", self._key(key), then=self._or(tx, key, default))

    @operation
    def expire(self, tx: Attempt, key: K, due: Due) -> bool:
        """Has the host remove `key` after some seconds or a `timedelta`, or at a `datetime`.

        It returns whether there is such a key. To insert the key again ends its expiry.
        """
        return tx._ask(self, "expire", self._key(key), _due_argument(due))

    @operation
    def expires(self, tx: Attempt, key: K) -> datetime | None:
        """When `key` is due to be removed, in UTC, or None if it is missing or has no expiry."""
        return tx._ask(self, "expires", self._key(key), then=_time)

    @operation
    def len(self, tx: Attempt) -> int:
        """How many entries it has. This conflicts with the adding and removing of any key."""
        return tx._ask(self, "len")

    @operation
    def items(self, tx: Attempt) -> list[tuple[K, T]]:
        """A list of each key with its value, in no order. This conflicts with every change.

        One transaction can read about 200,000 entries. Go through more by `page`. An ordered map
        gives its whole `range`, so one that refuses its order from 0.3 needs `page` or a scan.
        """
        return tx._list(self, "entries")

    @operation
    def page(self, tx: Attempt, cursor: Any = None) -> tuple[list[tuple[K, T]], Any]:
        """Up to about a thousand items, and the cursor of the next page, or None after the last.

        Each page may be read in a transaction of its own. A key that is there throughout is then
        seen exactly once. A page of a spread map may be empty though it is not the last.
        """
        return tx._list(self, "page", cursor)

    def _load_many(self, tx: Attempt, entries: list[tuple[K, T]]) -> Any:
        """As `insert_many`, for a load, which may replace values of another type."""
        (keys, values), hint = keys_and_values(entries), self._type(1)
        self._guard(tx, keys, values)

        def check(found: list[Any]) -> None:
            for at, stored in found:
                if read_aside(stored, hint) is not None:
                    self._replaced(tx, stored, values[at])

        return tx._ask(
            self, "insert_many", Key(self._keys(keys)), self._converted(values), then=check
        )

    def _guard(self, tx: Attempt, keys: list[K], values: list[Any]) -> None:
        for place, parts in enumerate((keys, values) if tx._is_guarded() else ()):
            for it in parts:
                tx._guard(it, self._type(place))

    def _key(self, key: K) -> Key:
        return Key(spelled(key, self._type(0)))

    def _keys(self, keys: Iterable[K]) -> list[Any]:
        hint = self._type(0)
        return [spelled(key, hint) for key in keys]

    def _checked(self, values: list[T]) -> list[Any]:
        """What to store for values that replace nothing which the attempt has read."""
        return self._converted(check_writes(values, self._type(1)))

    def _converted(self, values: list[T]) -> list[Any]:
        """The guard must see values before this, since it may turn a record into plain data."""
        return values

    def _prepared(self, tx: Attempt, key: K, value: T) -> Any:
        hint = self._type(1)
        return tx._prepare((self, repr(key)) if hint else None, value, hint)

    def _replaced(self, tx: Attempt, stored: Any, value: T) -> Any:
        """Reads what `value` has replaced, and fails the attempt if that has dropped a field."""
        old = revive(stored, hint := self._type(1))
        if hint is not None and tx._is_guarded() and (why := objection_to(value, hint, old)):
            tx._native.refuse(why)
        return old

    def _or(self, tx: Attempt, key: K, default: Any) -> Callable[[list[Any]], Any]:
        return lambda found: self._revive_at(tx, key, found[0]) if found else default

    def _revive_at(self, tx: Attempt, key: K, value: Any) -> Any:
        hint = self._type(1)
        return value if hint is None else tx._revive_at((self, repr(key)), value, hint)


class TRecordMap(TMap[K, T]):
    """A map of records in which some fields are counters, which many can change at once.

    Those fields are plain integers in the record. Reading a whole record gives its exact counts,
    and so conflicts with changes to them. An operation that takes a `field` raises `Misuse` if
    there is no such record or field.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, keys: type[L], values: type[U], /) -> TRecordMap[L, U]: ...
        @overload
        def of(self, *types: Any) -> TRecordMap[Any, Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation
    def add(self, tx: Attempt, key: K, field: str, amount: int = 1) -> None:
        """Raises a counter field. On a first attempt, only the commit finds a missing record."""
        return tx._ask(self, "add", self._key(key), field, amount)

    @operation
    def take(self, tx: Attempt, key: K, field: str, amount: int = 1) -> None:
        """Lowers a counter field, or retries if it is less than `amount`."""
        return tx._ask(self, "take", self._key(key), field, amount)

    @operation
    def deduct(self, tx: Attempt, key: K, field: str, amount: int = 1) -> None:
        """As `take`, but saves a round trip as `TCounter.deduct` does."""
        return tx._ask(self, "deduct", self._key(key), field, amount)

    @operation
    def check_field(
        self, tx: Attempt, key: K, field: str, min: int | None = None, max: int | None = None
    ) -> None:
        """Retries unless a field holds an integer from `min` to `max`.

        Like `deduct`, a first attempt leaves that to the commit, and so saves a round trip.
        """
        return tx._ask(self, "check_field", self._key(key), field, min, max)

    @operation
    def field(self, tx: Attempt, key: K, field: str, of: Any = None) -> Any:
        """One field, as the type `of`. This does not conflict with changes to other counts."""
        return tx._ask(
            self, "field", self._key(key), field, then=of and (lambda it: revive(it, of))
        )

    @operation
    def field_many(self, tx: Attempt, keys: Iterable[K], field: str, of: Any = None) -> list[Any]:
        """The same field of several records, in one request."""
        then = of and (lambda found: [revive(it, of) for it in found])
        return tx._ask(self, "field_many", Key(self._keys(tx._listed(keys))), field, then=then)

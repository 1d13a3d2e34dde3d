"""The kinds of variable. The Rust library implements each operation."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from . import _native
from ._errors import Misuse
from ._handle import Handle
from ._jobs import Claim, Target
from ._later import Later, expect, number_of
from ._maps import TMap as TMap
from ._maps import TRecordMap as TRecordMap
from ._running import in_body
from ._signatures import operation
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar, overload
from ._values import revive
from ._values.simple import DEPTH

if TYPE_CHECKING:
    from ._attempt import Attempt

T = TypeVar("T")
K = TypeVar("K")
U = TypeVar("U")
L = TypeVar("L")
E = TypeVar("E", bound=Handle)


class _Holder(Handle):
    __slots__ = ()

    def _fetch(self, tx: Attempt, verb: str) -> Any:
        return tx._ask(self, verb, then=partial(self._revive, tx) if self._types else None)

    def _take_out(self, tx: Attempt, verb: str) -> Any:
        if not self._types:
            return tx._ask(self, verb)
        return tx._take_out(self, verb, then=partial(self._revive, tx))

    def _revive(self, tx: Attempt, value: Any) -> Any:
        return revive(value, self._type())


class _Cell(_Holder):
    """A variable whose write replaces its value."""

    __slots__ = ()

    def _revive(self, tx: Attempt, value: Any) -> Any:
        return tx._revive_at(self, value, self._types[0]) if self._types else value

    def _write(self, tx: Attempt, value: Any, may_be_empty: bool) -> Any:
        if not self._types and _native.is_plain(value, DEPTH):
            return tx._do(self, "write", value)
        hint = self._type()
        stored = tx._prepare(self, value, hint)
        if loss := tx._possible_loss(value, hint):
            return tx._replace(self, stored, may_be_empty, loss)
        return tx._do(self, "write", stored)


class TVar(_Cell, Generic[T]):
    """A variable that holds any value of up to 1 MiB. A write conflicts with a read."""

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TVar[U]: ...
        @overload
        def of(self, *types: Any) -> TVar[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation
    def read(self, tx: Attempt) -> T:
        """A copy of its value: to change the variable, write it."""
        return self._fetch(tx, "read")

    def write(self, tx: Attempt, value: T) -> Any:
        """Sets it, if the transaction commits."""
        return self._write(tx, value, False)

    @operation
    def modify(self, tx: Attempt, change: Callable[[T], T]) -> T:
        """Writes what `change` makes of its value, and returns that."""

        def write(stored: Any) -> T:
            self.write(tx, value := change(self._revive(tx, stored)))
            return value

        return tx._ask(self, "read", then=write)

    @operation
    def add_later(
        self,
        tx: Attempt,
        amount: int = 1,
        *,
        field: str | Sequence[str] = (),
        min: int | None = None,
        max: int | None = None,
    ) -> Later[int]:
        """Adds to its integer and gives the sum, or retries if that is outside `min` to `max`.

        Its host adds as it commits, so such transactions never conflict. See `Later`. If it holds a
        record, `field` is the integer's stored name, or the names that lead to it. No validator
        sees the sum. A sum that needs more than 64 bits raises `Overflow`.
        """
        path = [field] if isinstance(field, str) else list(field)
        return tx._ask(self, "add_later", amount, path, min, max, then=expect(tx, None))

    @operation
    def write_result(self, tx: Attempt, result: Later[T] | Later[Claim[Any]]) -> None:
        """Sets it to the result of one of this attempt's operations, as it is stored."""
        return tx._ask(self, "write_result", number_of(result))


class TCopied(_Cell, Generic[T]):
    """A variable for a setting, which many transactions read and few write.

    Each host has a copy, so a read adds no host to its transaction. A write needs all those hosts.
    """

    __slots__ = ()

    @operation
    def read(self, tx: Attempt) -> T:
        """Its value. The first attempt after a change may get the old value, and is then rerun."""
        return self._fetch(tx, "read")

    @operation
    def write(self, tx: Attempt, value: T) -> None:
        """Sets every copy, if the transaction commits."""
        hint = self._type()
        stored = tx._prepare(self, value, hint)
        if not (loss := tx._possible_loss(value, hint)):
            return tx._ask(self, "write", stored)

        def check(old: Any) -> None:
            if why := loss.if_written_over(old):
                tx._native.refuse(why)

        return tx._ask(self, "replace", stored, then=check)


class TCounter(Handle):
    """A count that is never negative, and that many transactions can change at once."""

    __slots__ = ()

    def add(self, tx: Attempt, amount: int = 1) -> Any:
        """Raises the count."""
        return tx._do(self, "add", amount)

    @operation
    def take(self, tx: Attempt, amount: int = 1) -> None:
        """Lowers the count, or retries if it is less than `amount`."""
        return tx._ask(self, "take", amount)

    @operation
    def deduct(self, tx: Attempt, amount: int = 1) -> None:
        """As `take`, but saves a round trip by leaving it to the commit to see if there is enough.

        If there is not, the body runs again and retries here. A first attempt gets past this call
        even if the count is short, so the rest of the body must not conclude that there was enough.
        """
        return tx._ask(self, "deduct", amount)

    @operation
    def get(self, tx: Attempt) -> int:
        """The exact count. This conflicts with every change to it."""
        return tx._ask(self, "get")

    read = get


class TBag(_Holder, Target[T]):
    """Items that many transactions can put and take at once, in no strict order."""

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TBag[U]: ...
        @overload
        def of(self, *types: Any) -> TBag[Any]: ...
        def of(self, *types: Any) -> Any: ...

    def put(self, tx: Attempt, item: T) -> Any:
        """Adds an item."""
        return tx._do(self, "put", tx._checked(item, self._type()))

    @operation
    def put_result(self, tx: Attempt, item: Later[T] | Later[Claim[Any]]) -> None:
        """Puts the result of one of this attempt's operations, as it is stored."""
        return tx._ask(self, "put_result", number_of(item))

    @operation
    def take(self, tx: Attempt) -> T:
        """Removes the oldest free item, or retries if there is none."""
        return self._take_out(tx, "take")

    @operation
    def len(self, tx: Attempt) -> int:
        """How many items it holds. This conflicts with every put and take."""
        return tx._ask(self, "len")


class TBoundedBag(_Holder, Target[T]):
    """A bag that makes producers wait while it is full."""

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TBoundedBag[U]: ...
        @overload
        def of(self, *types: Any) -> TBoundedBag[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @property
    def capacity(self) -> int:
        """The most items that it can hold."""
        return self._reference.size or 0

    @operation
    def put(self, tx: Attempt, item: T) -> None:
        """Adds an item, or retries if the bag is full."""
        return tx._ask(self, "put", tx._checked(item, self._type()))

    @operation
    def put_result(self, tx: Attempt, item: Later[T] | Later[Claim[Any]]) -> None:
        """Puts the result of one of this attempt's operations, as it is stored."""
        return tx._ask(self, "put_result", number_of(item))

    @operation
    def take(self, tx: Attempt) -> T:
        """Removes the oldest free item, or retries if there is none."""
        return self._take_out(tx, "take")

    @operation
    def len(self, tx: Attempt) -> int:
        """How many items it holds. This conflicts with every put and take."""
        return tx._ask(self, "len")


class TQueue(_Holder, Target[T]):
    """Items in a strict order, first in and first out. Two transactions that both pop conflict."""

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TQueue[U]: ...
        @overload
        def of(self, *types: Any) -> TQueue[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @property
    def capacity(self) -> int | None:
        """The most items that it can hold, if it is bounded."""
        return self._reference.size

    def push(self, tx: Attempt, item: T) -> Any:
        """Adds an item at the back, or retries if it is full."""
        return (tx._ask if self.capacity else tx._do)(self, "push", tx._checked(item, self._type()))

    @operation
    def push_result(self, tx: Attempt, item: Later[T] | Later[Claim[Any]]) -> None:
        """Pushes the result of one of this attempt's operations, as it is stored."""
        return tx._ask(self, "push_result", number_of(item))

    @operation
    def pop(self, tx: Attempt) -> T:
        """Removes the item at the front, or retries if there is none."""
        return self._take_out(tx, "pop")

    @operation
    def peek(self, tx: Attempt) -> T:
        """As `pop`, but leaves the item there."""
        return self._fetch(tx, "peek")

    @operation
    def len(self, tx: Attempt) -> int:
        """How many items it holds. This conflicts with every push and pop."""
        return tx._ask(self, "len")


class TArray(Handle, Generic[E]):
    """Millions of variables or counters under one reference. `array[i]` is a handle on one."""

    __slots__ = ()

    def __len__(self) -> int:
        return self._reference.size or 0

    def __getitem__(self, index: int) -> E:
        index, size = operator.index(index), self._reference.size or 0
        if not -size <= index < size:
            raise IndexError(f"there is no element {index} in an array of {size}")
        element = self._reference.element(index % size)
        return revive(element, self._types[0]) if self._types else element

    def __iter__(self) -> Iterator[E]:
        return map(self.__getitem__, range(len(self)))


class TSpreadArray(Handle, Generic[E]):
    """Like a `TArray`, but its elements are spread round-robin over several hosts."""

    __slots__ = ()

    def __len__(self) -> int:
        return self._reference.size or 0

    @operation
    def at(self, tx: Attempt, index: int) -> E:
        """A handle on one element. Only a connection's first use of the array sends a message."""
        return tx._ask(self, "at", index, then=lambda element: revive(element, self._type()))


class TMVar(_Cell, Generic[T]):
    """A box that holds one value or none: a reply slot, a mailbox, or a token to pass around."""

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TMVar[U]: ...
        @overload
        def of(self, *types: Any) -> TMVar[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation
    def put(self, tx: Attempt, value: T) -> None:
        """Fills it, or retries if it is full."""
        return tx._ask(self, "put", tx._prepare(self, value, self._type()))

    @operation
    def take(self, tx: Attempt) -> T:
        """Empties it and returns what it held, or retries if it is empty."""
        return self._take_out(tx, "take")

    @operation
    def read(self, tx: Attempt) -> T:
        """As `take`, but leaves it full."""
        return self._fetch(tx, "read")

    def write(self, tx: Attempt, value: T) -> Any:
        """Fills it, in place of whatever it holds."""
        return self._write(tx, value, True)

    @operation
    def is_empty(self, tx: Attempt) -> bool:
        """Whether it holds nothing."""
        return tx._ask(self, "is_empty")


class TChan(_Holder, Generic[T]):
    """A stream of items in a strict order, of which each reader gets every one.

    A reader is made by `dup`. Those who use the same handle are one reader, and share its items.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TChan[U]: ...
        @overload
        def of(self, *types: Any) -> TChan[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @operation
    def write(self, tx: Attempt, item: T) -> None:
        """Adds an item for every reader."""
        return tx._ask(self, "write", tx._checked(item, self._type()))

    @operation
    def read(self, tx: Attempt) -> T:
        """This reader's next item, or retries if it has read them all."""
        return self._take_out(tx, "read")

    @operation
    def peek(self, tx: Attempt) -> T:
        """As `read`, but leaves the item to be read again."""
        return self._fetch(tx, "peek")

    @operation
    def is_empty(self, tx: Attempt) -> bool:
        """Whether this reader has nothing to read."""
        return tx._ask(self, "is_empty")

    @operation
    def dup(self, tx: Attempt) -> TChan[T]:
        """A new reader, which gets what is written from now on."""
        return tx._ask(self, "dup", then=lambda reader: reader.of(*self._types))

    @operation
    def fork(self, tx: Attempt) -> TChan[T]:
        """As `dup`, but the new reader also gets what this one has yet to read."""
        return tx._ask(self, "fork", then=lambda reader: reader.of(*self._types))


class TSem(Handle):
    """A semaphore. If a process takes a unit and then dies, the unit is lost."""

    __slots__ = ()

    @operation
    def wait(self, tx: Attempt, units: int = 1) -> None:
        """Takes `units`, or retries if fewer are free."""
        return tx._ask(self, "wait", units)

    def signal(self, tx: Attempt, units: int = 1) -> Any:
        """Frees `units`."""
        return tx._do(self, "signal", units)

    @operation
    def available(self, tx: Attempt) -> int:
        """How many units are free. This conflicts with every wait and signal."""
        return tx._ask(self, "available")

    acquire, release = wait, signal


class Delay:
    """A span of time that starts now, and that a branch of `or_else` can wait for.

    It must be made outside the body, or each rerun would start it afresh. It is kept by this
    process, so it costs no commit and cannot be stored.
    """

    __slots__ = ("_native",)

    def __init__(self, seconds: float) -> None:
        if in_body():
            raise Misuse("make a `Delay` outside the body, or each rerun would start it afresh")
        self._native = _native.Delay(seconds)

    def is_over(self, tx: Attempt) -> bool:
        """Whether it has ended. If not, and the attempt retries, its end wakes the transaction."""
        return self._native.is_over(tx._native)

    def wait(self, tx: Attempt) -> Any:
        """Retries until it has ended."""
        return tx.check(self.is_over(tx))

"""Making and naming variables, which is done alike inside a transaction and outside one."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping, Sequence

from ._handle import Handle
from ._jobs import TTimer, TWorkQueue
from ._kinds import (
    TArray,
    TBag,
    TBoundedBag,
    TChan,
    TCopied,
    TCounter,
    TMap,
    TMVar,
    TQueue,
    TRecordMap,
    TSem,
    TSpreadArray,
    TVar,
)
from ._ordered import TOrderedMap
from ._typing import Any, TypeVar, overload
from ._values import check_write, revive, type_of
from ._values.hints import type_with
from ._values.keys import decimal_fields, defaulted_fields, stored_fields

T = TypeVar("T")
K = TypeVar("K")
H = TypeVar("H", bound=Handle)

_EMPTY: Any = object()


class Variables(ABC):
    """On a connection, each method is a transaction of its own. On a `tx`, it is part of that one.

    A variable lives on `host`, which is one of `t.hosts()` and by default that of the connection's
    node. `of` is the type to read its values as: see `Handle.of`.
    """

    __slots__ = ()

    @overload
    def var(self, value: Any, *, of: type[T], host: int | None = None) -> TVar[T]: ...
    @overload
    def var(self, value: T, *, host: int | None = None) -> TVar[T]: ...
    @overload
    def var(self, value: Any, *, of: Any, host: int | None = None) -> TVar[Any]: ...
    def var(self, value: Any, *, of: Any = None, host: int | None = None) -> TVar[Any]:
        """Makes a variable. It reads as the class of `value`, such as a dataclass or a datetime."""
        return self._create("var", host, [value], type_with(of or type_of(value), value))

    def counter(self, count: int = 0, *, host: int | None = None) -> TCounter:
        """Makes a counter."""
        return self._create("counter", host, [count])

    @overload
    def bag(self, *, of: type[T], host: int | None = None) -> TBag[T]: ...
    @overload
    def bag(self, *, of: Any = None, host: int | None = None) -> TBag[Any]: ...
    def bag(self, *, of: Any = None, host: int | None = None) -> TBag[Any]:
        """Makes an empty bag."""
        return self._create("bag", host, [], of)

    @overload
    def queue(
        self, capacity: int | None = None, *, of: type[T], host: int | None = None
    ) -> TQueue[T]: ...
    @overload
    def queue(
        self, capacity: int | None = None, *, of: Any = None, host: int | None = None
    ) -> TQueue[Any]: ...
    def queue(
        self, capacity: int | None = None, *, of: Any = None, host: int | None = None
    ) -> TQueue[Any]:
        """Makes an empty queue, which is bounded if it is given a capacity."""
        return self._create("queue" if capacity is None else "bounded_queue", host, [capacity], of)

    @overload
    def array(
        self, length: int, fill: Any = None, *, of: type[T], host: int | None = None
    ) -> TArray[TVar[T]]: ...
    @overload
    def array(
        self, length: int, fill: None = None, *, host: int | None = None
    ) -> TArray[TVar[Any]]: ...
    @overload
    def array(self, length: int, fill: T, *, host: int | None = None) -> TArray[TVar[T]]: ...
    @overload
    def array(
        self, length: int, fill: Any = None, *, of: Any, host: int | None = None
    ) -> TArray[TVar[Any]]: ...
    def array(
        self, length: int, fill: Any = None, *, of: Any = None, host: int | None = None
    ) -> TArray[TVar[Any]]:
        """Makes `length` variables that each hold `fill`, in the time that it takes to make one."""
        of = type_with(of or type_of(fill), fill)
        check_write(fill, of, is_first=True)
        return self._create("array", host, [length, fill], of and TVar[of])

    def counters(self, length: int, fill: int = 0, *, host: int | None = None) -> TArray[TCounter]:
        """As `array`, but of counters."""
        return self._create("counters", host, [length, fill])

    @overload
    def map(self, *, of: tuple[type[K], type[T]], host: int | None = None) -> TMap[K, T]: ...
    @overload
    def map(self, *, of: tuple[Any, ...] = (), host: int | None = None) -> TMap[Any, Any]: ...
    def map(self, *, of: tuple[Any, ...] = (), host: int | None = None) -> TMap[Any, Any]:
        """Makes an empty map. `of` is the type of its keys and that of its values."""
        return self._create("map", host, [], *of)

    @overload
    def mvar(self, value: Any = ..., *, of: type[T], host: int | None = None) -> TMVar[T]: ...
    @overload
    def mvar(self, value: T, *, host: int | None = None) -> TMVar[T]: ...
    @overload
    def mvar(self, value: Any = ..., *, of: Any = None, host: int | None = None) -> TMVar[Any]: ...
    def mvar(self, value: Any = _EMPTY, *, of: Any = None, host: int | None = None) -> TMVar[Any]:
        """Makes a box, which is empty unless it is given a value."""
        return self._create(
            "mvar", host, [] if value is _EMPTY else [value], type_with(of or type_of(value), value)
        )

    @overload
    def chan(
        self, *, broadcast: bool = False, of: type[T], host: int | None = None
    ) -> TChan[T]: ...
    @overload
    def chan(
        self, *, broadcast: bool = False, of: Any = None, host: int | None = None
    ) -> TChan[Any]: ...
    def chan(
        self, *, broadcast: bool = False, of: Any = None, host: int | None = None
    ) -> TChan[Any]:
        """Makes a channel. It is also its own first reader, unless it is for `broadcast`."""
        return self._create("broadcast_chan" if broadcast else "chan", host, [], of)

    @overload
    def bounded_bag(
        self, capacity: int, *, of: type[T], host: int | None = None
    ) -> TBoundedBag[T]: ...
    @overload
    def bounded_bag(
        self, capacity: int, *, of: Any = None, host: int | None = None
    ) -> TBoundedBag[Any]: ...
    def bounded_bag(
        self, capacity: int, *, of: Any = None, host: int | None = None
    ) -> TBoundedBag[Any]:
        """Makes an empty bag with room for `capacity` items."""
        return self._create("bounded_bag", host, [capacity], of)

    @overload
    def work_queue(
        self, max_tries: int, *, of: type[T], host: int | None = None
    ) -> TWorkQueue[T]: ...
    @overload
    def work_queue(
        self, max_tries: int, *, of: Any = None, host: int | None = None
    ) -> TWorkQueue[Any]: ...
    def work_queue(
        self, max_tries: int, *, of: Any = None, host: int | None = None
    ) -> TWorkQueue[Any]:
        """Makes an empty work queue. A job goes to its dead letters after `max_tries` claims."""
        return self._create("work_queue", host, [max_tries], of)

    def timer(self, *, host: int | None = None) -> TTimer:
        """Makes a timer that is not armed. A bag's or queue's `put_later` makes one that is."""
        return self._create("timer", host, [])

    @overload
    def spread_map(
        self, hosts: Iterable[int] | None = None, *, of: tuple[type[K], type[T]]
    ) -> TMap[K, T]: ...
    @overload
    def spread_map(
        self, hosts: Iterable[int] | None = None, *, of: tuple[Any, ...] = ()
    ) -> TMap[Any, Any]: ...
    def spread_map(
        self, hosts: Iterable[int] | None = None, *, of: tuple[Any, ...] = ()
    ) -> TMap[Any, Any]:
        """As `map`, but its entries are spread evenly over `hosts`.

        With `None`, it lies on every host, and follows the cluster as that grows.
        """
        return self._create("spread_map", None, [self._hosts(hosts)], *of)

    def spread_array(
        self, hosts: Iterable[int] | None, length: int, fill: Any = None, *, of: Any = None
    ) -> TSpreadArray[TVar[Any]]:
        """As `array`, but spread over `hosts`, or over the cluster if that is `None`."""
        of = type_with(of or type_of(fill), fill)
        check_write(fill, of, is_first=True)
        return self._create(
            "spread_array", None, [self._hosts(hosts), length, fill], of and TVar[of]
        )

    def spread_counters(
        self, hosts: Iterable[int] | None, length: int, fill: int = 0
    ) -> TSpreadArray[TCounter]:
        """As `counters`, but spread over `hosts`, or over the cluster if that is `None`."""
        return self._create("spread_counters", None, [self._hosts(hosts), length, fill])

    @overload
    def copied(self, hosts: Iterable[int], value: Any, *, of: type[T]) -> TCopied[T]: ...
    @overload
    def copied(self, hosts: Iterable[int], value: T) -> TCopied[T]: ...
    @overload
    def copied(self, hosts: Iterable[int], value: Any, *, of: Any) -> TCopied[Any]: ...
    def copied(self, hosts: Iterable[int], value: Any, *, of: Any = None) -> TCopied[Any]:
        """Makes a variable with a copy on each of `hosts`, such as `t.hosts()`.

        Any other host gets its copy when a transaction there first reads it, up to 1,000 in all.
        """
        of = type_with(of or type_of(value), value)
        check_write(value, of, is_first=True)
        return self._create("copied", None, [self._listed(hosts), value], of)

    def record_map(
        self, counters: list[str], *, of: tuple[Any, ...] = (), host: int | None = None
    ) -> TRecordMap[Any, Any]:
        """As `map`, for records in which the fields that `counters` names are counters."""
        return self._create("record_map", host, [counters, _fields(of)], *of)

    def spread_record_map(
        self, hosts: Iterable[int] | None, counters: list[str], *, of: tuple[Any, ...] = ()
    ) -> TRecordMap[Any, Any]:
        """As `record_map`, but spread over `hosts`, or over the cluster if that is `None`."""
        arguments = [self._hosts(hosts), counters, _fields(of)]
        return self._create("spread_record_map", None, arguments, *of)

    def ordered_map(
        self,
        *,
        indexes: Mapping[str, Sequence[str]] | None = None,
        counters: Sequence[str] = (),
        numbers: Sequence[str] = (),
        of: tuple[Any, ...] = (),
        host: int | None = None,
    ) -> TOrderedMap[Any, Any]:
        """Makes a map that is sorted by its keys.

        `indexes` has the fields that each index sorts by, as in `{"expiry": ["expires"]}`.
        `numbers` has the fields that hold decimals, unless `of` shows that. `counters` is as for
        `record_map`. `alter` changes these later. If `of` gives an indexed field a default other
        than None, the map refuses a record that lacks the field.
        """
        arguments = [dict(indexes or {}), counters, numbers, _fields(of)]
        return self._create("ordered_map", host, [*arguments, 0, *_special_fields(of)], *of)

    def spread_ordered_map(
        self,
        hosts: Iterable[int] | None = None,
        *,
        indexes: Mapping[str, Sequence[str]] | None = None,
        counters: Sequence[str] = (),
        numbers: Sequence[str] = (),
        partition_by: int = 0,
        of: tuple[Any, ...] = (),
    ) -> TOrderedMap[Any, Any]:
        """As `ordered_map`, but spread over `hosts`, or over the cluster if that is `None`.

        With `partition_by`, each key is a tuple, and that many of its first items choose its host.
        A range of keys that share those items then involves only that host.
        """
        arguments = [self._hosts(hosts), dict(indexes or {}), counters, numbers, _fields(of)]
        return self._create(
            "spread_ordered_map", None, [*arguments, partition_by, *_special_fields(of)], *of
        )

    def sem(self, units: int = 1, *, host: int | None = None) -> TSem:
        """Makes a semaphore."""
        return self._create("sem", host, [units])

    def register(self, name: str, handle: Handle) -> Any:
        """Gives `handle` a name, which keeps it. Raises `NameTaken` if another has that name."""
        return self._name("register", name, handle)

    def replace(self, name: str, handle: Handle) -> Any:
        """Gives `handle` a name, and returns whatever had that name before, or None."""
        return self._name("replace", name, handle)

    def unregister(self, name: str) -> Any:
        """Frees a name and returns what had it, or raises `NotFound`."""
        return self._name("unregister", name)

    @overload
    def lookup(self, name: str, kind: type[H], /) -> H: ...
    @overload
    def lookup(self, name: str, *of: Any) -> Any: ...
    def lookup(self, name: str, *of: Any) -> Any:
        """What has this name. Raises `NotFound`.

        Given the handle's type, as in `lookup(name, TBag[Job])`, it raises `WrongType` for a
        variable of another kind. Given only the type of the values, it takes any kind.
        """
        return self._name("lookup", name, then=lambda handle: _typed(handle, of))

    @overload
    def wait_for(self, name: str, kind: type[H], /) -> H: ...
    @overload
    def wait_for(self, name: str, *of: Any) -> Any: ...
    def wait_for(self, name: str, *of: Any) -> Any:
        """As `lookup`, but parks until something has the name."""
        return self._name("wait_for", name, then=lambda handle: _typed(handle, of))

    def names(self, prefix: str = "") -> Any:
        """A dict of the names that start with `prefix`. This conflicts with all naming."""
        return self._name("names", prefix)

    @abstractmethod
    def _create(self, kind: str, host: int | None, args: list[Any], *types: Any) -> Any: ...

    @abstractmethod
    def _name(
        self,
        verb: str,
        name: str,
        handle: Handle | None = None,
        then: Callable[[Any], Any] | None = None,
    ) -> Any: ...

    def _listed(self, items: Iterable[Any]) -> list[Any]:
        return list(items)

    def _hosts(self, hosts: Iterable[int] | None) -> list[int] | None:
        return None if hosts is None else self._listed(hosts)


def _fields(of: tuple[Any, ...]) -> list[str] | None:
    return stored_fields(of[1]) if len(of) > 1 else None


def _special_fields(of: tuple[Any, ...]) -> list[list[str]]:
    return [defaulted_fields(of[1]), decimal_fields(of[1])] if len(of) > 1 else []


def _typed(handle: Handle, of: tuple[Any, ...]) -> Any:
    kind = getattr(of[0], "__origin__", of[0]) if len(of) == 1 else None
    is_of_handle = isinstance(kind, type) and issubclass(kind, Handle)
    return revive(handle, of[0]) if is_of_handle else handle.of(*of)

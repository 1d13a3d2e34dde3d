"""The feed of committed changes, for the blocking and the asyncio forms."""

from __future__ import annotations

from collections.abc import AsyncIterator, Iterable, Iterator

from ._attempt import Attempt
from ._client import Client
from ._handle import Handle
from ._native import decode_job
from ._typing import Any
from ._values import frozen, revive


class Change:
    """One change to one variable. A handle inside it may already have been reclaimed."""

    __slots__ = ("_key", "_old", "_value", "field", "op", "variable")

    def __init__(
        self, variable: str, op: str, key: bytes, field: str | None, value: bytes, old: bytes
    ) -> None:
        #: The `id` of the handle that is followed.
        self.variable = variable
        #: One of `create`, `set`, `remove`, `put`, `take` and `reclaim`.
        self.op = op
        #: The counter field of a record, if nothing else in that record has changed.
        self.field = field
        self._key, self._value, self._old = key, value, old

    @property
    def key(self) -> Any:
        """A map's key, an array's index, or a number for an item of a bag or queue."""
        key = decode_job(self._key)
        return frozen(key) if isinstance(key, (list, dict)) else key

    @property
    def value(self) -> Any:
        """The new value or count, or the item that was put or taken."""
        return decode_job(self._value)

    @property
    def old(self) -> Any:
        """What was set over or removed."""
        return decode_job(self._old)

    def value_as(self, hint: Any) -> Any:
        """The value as this type. Without one, a dataclass is read as a dict."""
        return revive(self.value, hint)

    def __repr__(self) -> str:
        parts = (self.variable, self.op, self.key, self.field, self.value, self.old)
        return f"Change{parts!r}"


class Transaction:
    """What one committed transaction did to the variables that a feed follows."""

    __slots__ = ("changes", "position", "time")

    def __init__(self, position: str, time: float, changes: list[Change]) -> None:
        #: Save this once the transaction has been dealt with. Positions sort as text.
        self.position = position
        #: When it committed, in seconds since 1970 by its hosts' clocks.
        self.time = time
        self.changes = changes

    def __repr__(self) -> str:
        return f"Transaction{(self.position, self.time, self.changes)!r}"


def ask(client: Client, verb: str, timeout: float | None, *args: Any) -> Any:
    """Makes a request about a feed. Under asyncio, the result must be awaited."""
    return client._wait(client._outside_body().feed(verb, timeout, args))


def listed(of: Handle | Iterable[Handle]) -> list[Handle]:
    return [of] if isinstance(of, Handle) else list(of)


def _transactions(reply: list[Any]) -> list[Transaction]:
    return [
        Transaction(position, time, [Change(*change) for change in changes])
        for position, time, changes in reply
    ]


class _Open:
    def __init__(self, client: Client, number: int) -> None:
        self._client, self._number = client, number
        #: What an iteration has fetched and not yet yielded, last first, and the position before.
        self._unread: list[Transaction] = []
        self._read_to = ""

    def _save_in(self, tx: Attempt, position: str) -> Any:
        tx._admit_thread()
        return tx._wait(tx._native.save_feed([self._number, position]), "save_in", None)

    def _take_one(self) -> Transaction:
        self._read_to = self._unread[-1].position
        return self._unread.pop()

    def _take_unread(self) -> list[Transaction]:
        unread, self._unread = self._unread, []
        return unread[::-1]


class Feed(_Open):
    """A consumer that is open, from `Tessel.feed`. Iterate over it to get each transaction."""

    def next(self, *, timeout: float | None = None) -> list[Transaction]:
        """Waits for the next transactions, through outages too. A `Timeout` loses nothing."""
        return self._take_unread() or _transactions(
            ask(self._client, "feed.next", timeout, self._number)
        )

    def position(self) -> str:
        """Every transaction up to here has been returned. It advances while nothing changes."""
        if self._unread:
            return self._read_to
        return str(ask(self._client, "feed.position", None, self._number))

    def save(self, position: str, *, timeout: float | None = None) -> None:
        """Records that the consumer is done up to `position`, and is to resume there."""
        ask(self._client, "feed.save", timeout, self._number, position)

    def save_in(self, tx: Attempt, position: str) -> None:
        """As `save`, as part of a transaction."""
        self._save_in(tx, position)

    def seek(self, position: str, *, timeout: float | None = None) -> None:
        """Saves `position` and goes on from there. It may be a snapshot's, or be kept elsewhere."""
        ask(self._client, "feed.seek", timeout, self._number, position)
        self._unread = []

    def close(self) -> None:
        """Stops reading. A consumer that has a name stays, until `Tessel.drop_feed`."""
        ask(self._client, "feed.close", None, self._number)

    def __iter__(self) -> Iterator[Transaction]:
        return self

    def __next__(self) -> Transaction:
        self._unread = self._unread or self.next()[::-1]
        return self._take_one()

    def __enter__(self) -> Feed:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncFeed(_Open):
    """See `tessel.Feed`. Use it with `async for`."""

    async def next(self, *, timeout: float | None = None) -> list[Transaction]:
        """See `tessel.Feed.next`. Cancelling it loses nothing."""
        return self._take_unread() or _transactions(
            await ask(self._client, "feed.next", timeout, self._number)
        )

    async def position(self) -> str:
        """See `tessel.Feed.position`."""
        if self._unread:
            return self._read_to
        return str(await ask(self._client, "feed.position", None, self._number))

    async def save(self, position: str, *, timeout: float | None = None) -> None:
        """See `tessel.Feed.save`."""
        await ask(self._client, "feed.save", timeout, self._number, position)

    def save_in(self, tx: Attempt, position: str) -> Any:
        """See `tessel.Feed.save_in`. It must be awaited."""
        return self._save_in(tx, position)

    async def seek(self, position: str, *, timeout: float | None = None) -> None:
        """See `tessel.Feed.seek`."""
        await ask(self._client, "feed.seek", timeout, self._number, position)
        self._unread = []

    async def close(self) -> None:
        """See `tessel.Feed.close`."""
        await ask(self._client, "feed.close", None, self._number)

    def __aiter__(self) -> AsyncIterator[Transaction]:
        return self

    async def __anext__(self) -> Transaction:
        self._unread = self._unread or (await self.next())[::-1]
        return self._take_one()

    async def __aenter__(self) -> AsyncFeed:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

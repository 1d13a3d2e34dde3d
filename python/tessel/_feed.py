"""The feed of committed changes, for the blocking and the asyncio forms."""

from __future__ import annotations

import time
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress

from ._attempt import Attempt, Then
from ._client import Client
from ._errors import Error, InDoubt
from ._handle import Handle
from ._kinds import TMap
from ._native import check_in_feed, decode_job
from ._typing import Any
from ._values import revive
from ._values.keys import forms_of
from ._values.losses import decoded
from ._values.parts import frozen


class Change:
    """One change to one variable. A handle inside it may already have been reclaimed."""

    __slots__ = ("_key", "_key_type", "_old", "_value", "field", "op", "variable")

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
        self._key_type: Any = None

    @property
    def key(self) -> Any:
        """A map's key, an array's index, or a number for an item of a bag or queue."""
        return self.key_as(self._key_type)

    def key_as(self, hint: Any) -> Any:
        """The key as this type. `key` has the type of the map's handle that the feed was given.

        It raises `WrongType` if the key would miss its entry. `key_as(None)` never does.
        """
        if (key := decode_job(self._key)) is None:
            return None
        key = frozen(decoded(key, hint))  # The check refuses a key that has lost a field.
        if hint is not None:
            check_in_feed(self.variable, self._key, forms_of(key, hint))
        return key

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
        return None if (value := self.value) is None else revive(value, hint)

    def __repr__(self) -> str:
        parts = (self.variable, self.op, self.key_as(None), self.field, self.value, self.old)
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
    timeout = client._connect_within(timeout)
    return client._wait(client._outside_body().feed(verb, timeout, args).task())


def commit(client: Client, verb: str, timeout: float | None, *args: Any, then: Then = None) -> Any:
    """As `ask`, for a request that changes a consumer."""
    timeout = client._connect_within(timeout)
    return client._commit(client._outside_body().feed(verb, timeout, args), then)


def open_feed(
    client: Client,
    name: str | None,
    of: list[Handle],
    keep_bytes: int | None,
    timeout: float | None,
) -> Any:
    """Gives the feed's number. One that has no name commits nothing."""
    if name is None:
        return ask(client, "feed.open", timeout, name, of, keep_bytes)
    return commit(client, "feed.open", timeout, name, of, keep_bytes)


def listed(of: Handle | Iterable[Handle]) -> list[Handle]:
    return [of] if isinstance(of, Handle) else list(of)


class _Open:
    """Threads and tasks may share a feed, and a signal's handler may raise at any call.

    The native feed keeps a batch until the next is asked for, so a reply may be lost or repeated.
    CPython switches threads and runs handlers only at calls and loops. So each change of `_batch`
    makes no call, and nor does anything between taking transactions and returning them.
    """

    def __init__(self, client: Client, number: int, of: list[Handle]) -> None:
        self._client, self._number = client, number
        self._key_types = {it.id: it._type() for it in of if isinstance(it, TMap)}
        #: The latest batch's number, and what is unread of it, last first.
        self._batch: tuple[int, list[Transaction]] = (0, [])
        #: The position before the unread transactions.
        self._read_to = ""

    def _save_in(self, tx: Attempt, position: str) -> Any:
        tx._admit_thread()
        return tx._wait(tx._native.save_feed([self._number, position]), "save_in", None)

    def _seek(self, position: str, timeout: float | None, catch_up: Then) -> Any:
        """After a doubt, the unread transactions may be on the wrong side of the position."""
        return commit(self._client, "feed.seek", timeout, self._number, position, then=catch_up)

    def _fetch(self, deadline: float | None) -> Any:
        """Asks for the next batch, unless another reader has just done so."""
        timeout = None if deadline is None else max(deadline - time.monotonic(), 0)
        has, unread = self._batch
        wants = has if unread else has + 1
        return ask(self._client, "feed.batch", timeout, self._number, has, wants)

    def _latest(self) -> Any:
        return ask(self._client, "feed.batch", None, self._number, self._batch[0], 0)

    def _change(self, fields: list[Any]) -> Change:
        change = Change(*fields)
        change._key_type = self._key_types.get(change.variable)
        return change

    def _keep(self, reply: list[Any]) -> str:
        """Keeps a batch if it is new, and returns the feed's position."""
        number, before, after, transactions = reply
        unread = [
            Transaction(position, seconds, [self._change(change) for change in changes])
            for position, seconds, changes in reversed(transactions)
        ]
        if number > self._batch[0]:
            self._batch, self._read_to = (number, unread), before
        return self._read_to if self._batch[1] else after

    def _take_one(self) -> Transaction | None:
        self._client._outside_body()
        if not (unread := self._batch[1]):
            return None
        first = unread[-1]
        del unread[-1]
        self._read_to = first.position
        return first

    def _take_all(self) -> list[Transaction]:
        self._client._outside_body()
        unread = self._batch[1]
        taken = unread[::-1]
        del unread[:]
        return taken


def _deadline(timeout: float | None) -> float | None:
    return None if timeout is None else time.monotonic() + timeout


class Feed(_Open):
    """A consumer that is open, from `Tessel.feed`. Iterate over it to get each transaction.

    Threads may share it, and each transaction then goes to one of them.
    """

    def next(self, *, timeout: float | None = None) -> list[Transaction]:
        """Waits for the next transactions, through outages too. A `Timeout` loses nothing."""
        deadline = _deadline(timeout)
        while not (taken := self._take_all()):
            self._keep(self._fetch(deadline))
        return taken

    def position(self) -> str:
        """Every transaction up to here has been returned. It advances while nothing changes."""
        return self._keep(self._latest())

    def save(self, position: str, *, timeout: float | None = None) -> None:
        """Records that the consumer is done up to `position`, and is to resume there."""
        commit(self._client, "feed.save", timeout, self._number, position)

    def save_in(self, tx: Attempt, position: str) -> None:
        """As `save`, as part of a transaction."""
        self._save_in(tx, position)

    def seek(self, position: str, *, timeout: float | None = None) -> None:
        """Saves `position` and goes on from there. It may be a snapshot's, or be kept elsewhere."""
        try:
            self._seek(position, timeout, lambda _: self.position())
        except InDoubt:
            del self._batch[1][:]
            raise

    def close(self) -> None:
        """Stops reading. A consumer that has a name stays, until `Tessel.drop_feed`."""
        ask(self._client, "feed.close", None, self._number)

    def __iter__(self) -> Iterator[Transaction]:
        return self

    def __next__(self) -> Transaction:
        while (first := self._take_one()) is None:
            self._keep(self._fetch(None))
        return first

    def __enter__(self) -> Feed:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        with _leaving(failure):
            self.close()


class AsyncFeed(_Open):
    """See `tessel.Feed`. Use it with `async for`."""

    async def next(self, *, timeout: float | None = None) -> list[Transaction]:
        """See `tessel.Feed.next`. Cancelling it loses nothing."""
        deadline = _deadline(timeout)
        while not (taken := self._take_all()):
            self._keep(await self._fetch(deadline))
        return taken

    async def position(self) -> str:
        """See `tessel.Feed.position`."""
        return self._keep(await self._latest())

    async def save(self, position: str, *, timeout: float | None = None) -> None:
        """See `tessel.Feed.save`."""
        await commit(self._client, "feed.save", timeout, self._number, position)

    def save_in(self, tx: Attempt, position: str) -> Any:
        """See `tessel.Feed.save_in`. It must be awaited."""
        return self._save_in(tx, position)

    async def seek(self, position: str, *, timeout: float | None = None) -> None:
        """See `tessel.Feed.seek`."""
        try:
            await self._seek(position, timeout, lambda _: self.position())
        except InDoubt:
            del self._batch[1][:]
            raise

    async def close(self) -> None:
        """See `tessel.Feed.close`."""
        await ask(self._client, "feed.close", None, self._number)

    def __aiter__(self) -> AsyncIterator[Transaction]:
        return self

    async def __anext__(self) -> Transaction:
        while (first := self._take_one()) is None:
            self._keep(await self._fetch(None))
        return first

    async def __aenter__(self) -> AsyncFeed:
        return self

    async def __aexit__(self, failure: object, *_: object) -> None:
        with _leaving(failure):
            await self.close()


def _leaving(failure: object) -> AbstractContextManager[None]:
    """Keeps a failure to close from hiding the block's own, which may be the doubt of a call."""
    return suppress(Error) if failure else nullcontext()

"""Timers, and the work queue built on them. The Rust library implements each operation."""

from __future__ import annotations

from . import _native
from ._errors import WrongType
from ._handle import Handle, reference_of
from ._signatures import operation
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar, overload
from ._values import check_write, revive

if TYPE_CHECKING:
    from datetime import datetime, timedelta

    from ._attempt import Attempt
    from ._kinds import TBag, TBoundedBag, TQueue

    #: A number of seconds.
    Span = float | timedelta
    #: A span after the commit, or a time.
    Due = Span | datetime

T = TypeVar("T")
U = TypeVar("U")


class Target(Handle, Generic[T]):
    """A bag, queue or work queue: what `put_later` can put an item in."""

    __slots__ = ()

    def put_later(self, tx: Attempt, item: T, due: Due) -> TTimer:
        """Adds an item by a new timer, `due` seconds after the commit or at that `datetime`."""
        return tx._make(self, "put_later", check_write(item, self._type()), _due_argument(due))


class TTimer(Handle):
    """Puts an item in a bag or queue at a later time, exactly once, whatever has been restarted.

    Arming, moving and cancelling a timer are writes like any others. The wall clock of the host's
    leader decides when its time has come. A timer whose target is full waits for room. An armed
    timer is kept even if no one refers to it.
    """

    __slots__ = ()

    def arm(
        self, tx: Attempt, target: TBag[T] | TBoundedBag[T] | TQueue[T], item: T, due: Due
    ) -> Any:
        """Has it put `item` in `target` when it is `due`, in place of what it was armed to do.

        The timer and its target must be on one host.
        """
        reference = reference_of(target)
        check_write(item, target._type())
        return tx._do(self, "arm", reference, item, _due_argument(due))

    @operation
    def cancel(self, tx: Attempt) -> bool:
        """Disarms it. Returns whether it was still armed, in which case its item never comes."""
        return tx._ask(self, "cancel")

    @operation
    def reschedule(self, tx: Attempt, due: Due) -> bool:
        """Changes when it is due, if it is still armed. Returns whether it was."""
        return tx._ask(self, "reschedule", _due_argument(due))

    @operation
    def due(self, tx: Attempt) -> datetime | None:
        """When it is due, in UTC, or None if it is not armed."""
        return tx._ask(self, "due", then=_time)


class TWorkQueue(Target[T]):
    """Jobs that outlive their workers.

    A worker claims a job in one transaction, works on it outside any, and finishes it in another,
    together with the job's effects. If the claim's lease runs out first, the job comes again and
    the late worker's `finish` fails, so the effects apply once.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        @overload
        def of(self, kind: type[U], /) -> TWorkQueue[U]: ...
        @overload
        def of(self, *types: Any) -> TWorkQueue[Any]: ...
        def of(self, *types: Any) -> Any: ...

    @property
    def max_tries(self) -> int:
        """How many times a job may be claimed."""
        return self._reference.size or 0

    @property
    def dead_letters(self) -> TQueue[Any]:
        """The jobs that have had all their tries, oldest first. Some may not be of its type."""
        return self._reference.dead_letters()

    def put(self, tx: Attempt, job: T) -> Any:
        """Adds a job."""
        return tx._do(self, "put", check_write(job, self._type()))

    @operation
    def claim(self, tx: Attempt, seconds: Span) -> Claim[T]:
        """Claims the oldest free job until `seconds` after the commit, or retries if none is."""
        return tx._ask(self, "claim", _seconds(seconds), then=lambda it: Claim(self._type(), *it))

    @operation
    def len(self, tx: Attempt) -> int:
        """How many jobs can be claimed now. This conflicts with every put and claim."""
        return tx._ask(self, "len")


class Claim(Generic[T]):
    """A job that has been claimed."""

    __slots__ = ("_job", "error", "lease", "tries")

    def __init__(self, kind: Any, lease: Lease, tries: int, encoded: bytes) -> None:
        #: The right to finish it.
        self.lease = lease
        #: How many times the job has been claimed, this time included.
        self.tries = tries
        #: Why the job could not be read as the queue's type, or None. It is claimed all the same:
        #: leave its lease to run out, and it goes to another worker or the dead letters.
        self.error: Exception | None = None
        try:
            self._job: T = revive(_native.decode_job(encoded), kind)
        except Exception as error:  # A class's own constructor may raise anything.
            self.error = error

    @property
    def job(self) -> T:
        """The job, or else this raises `WrongType`.

        In the claiming body, test `error` first. Raising there would undo the claim, and leave the
        job at the front for every worker to fail on.
        """
        if self.error is not None:
            raise WrongType(f"the job could not be decoded: {self.error}") from self.error
        return self._job


class Lease(Handle):
    """The right to finish one claim of a job. Like any handle, it can be stored and passed on.

    Each operation that changes it raises `LeaseLost` once it has run out or been ended. Dropping it
    does nothing: the job comes again when the lease runs out.
    """

    __slots__ = ()

    @operation
    def finish(self, tx: Attempt) -> None:
        """Ends the job. Make its effects in the same transaction, and they apply exactly once."""
        return tx._ask(self, "finish")

    @operation
    def extend(self, tx: Attempt, seconds: Span) -> None:
        """Has the lease run out `seconds` after the commit."""
        return tx._ask(self, "extend", _seconds(seconds))

    @operation
    def put_back(self, tx: Attempt, delay: Span = 0) -> None:
        """Ends the lease, and has the job come again after `delay`. It still counts as a try."""
        return tx._ask(self, "put_back", _seconds(delay))

    @operation
    def expires(self, tx: Attempt) -> datetime | None:
        """When it runs out, in UTC, or None if it is no longer held."""
        return tx._ask(self, "expires", then=_time)


# These avoid importing `datetime` until they must, which would add to every worker's memory.


def _seconds(span: Any) -> Any:
    return span.total_seconds() if hasattr(span, "total_seconds") else span


def _due_argument(due: Any) -> list[Any]:
    return ["at", due.timestamp()] if hasattr(due, "timestamp") else ["after", _seconds(due)]


def _time(found: list[float]) -> datetime | None:
    from datetime import datetime, timezone

    if not found:
        return None
    try:
        return datetime.fromtimestamp(found[0], timezone.utc)
    except (OverflowError, ValueError):  # A delay may end after the year 9999.
        return datetime.max.replace(tzinfo=timezone.utc)

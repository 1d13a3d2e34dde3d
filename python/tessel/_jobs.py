"""Timers and work queues. The Rust library implements each operation."""

from __future__ import annotations

from . import _native
from ._errors import Undecodable
from ._handle import Handle, reference_of
from ._signatures import operation
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar, overload
from ._values import revive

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
        return tx._make(self, "put_later", tx._checked(item, self._type()), _due_argument(due))


class TTimer(Handle):
    """Puts an item in a bag or queue at a later time, exactly once, whatever has been restarted.

    Arming, moving and cancelling a timer are writes like any others. A delay is measured in
    elapsed time, and a `datetime` goes by the wall clock of the host's leader. A timer whose target
    is full waits for room. An armed timer is kept even if no one refers to it.
    """

    __slots__ = ()

    def arm(
        self, tx: Attempt, target: TBag[T] | TBoundedBag[T] | TQueue[T], item: T, due: Due
    ) -> Any:
        """Has it put `item` in `target` when it is `due`, in place of what it was armed to do.

        The timer and its target must be on one host.
        """
        reference = reference_of(target)
        tx._checked(item, target._type())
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
        """Adds a job that has no options."""
        return tx._do(self, "put", tx._checked(job, self._type()))

    @operation
    def submit(
        self,
        tx: Attempt,
        job: T,
        *,
        id: str | None = None,
        remember: Span = 0,
        priority: int = 0,
        group: str | None = None,
        limit: int = 1,
        due: Due | None = None,
    ) -> str | None:
        """Adds a job and returns its id, or does nothing and returns None if `id` is taken.

        An id stays taken for `remember` after its job has ended. Jobs with a higher `priority` go
        first. A job is claimed only while fewer than `limit` of its `group` are out.
        """
        options = {
            "id": id,
            "remember": _seconds(remember),
            "priority": priority,
            "group": group,
            "limit": limit,
            "due": None if due is None else _due_argument(due),
        }
        return tx._ask(self, "submit", tx._checked(job, self._type()), options)

    @operation
    def claim(self, tx: Attempt, seconds: Span) -> Claim[T]:
        """Claims the next job until `seconds` after the commit, or retries if there is none."""
        return tx._ask(self, "claim", _seconds(seconds), then=lambda it: Claim(self._type(), *it))

    @operation
    def len(self, tx: Attempt) -> int:
        """How many jobs can be claimed now. This conflicts with every put and claim."""
        return tx._ask(self, "len")

    @operation
    def job(self, tx: Attempt, id: str) -> JobInfo[T] | None:
        """The job with this id, or None unless the queue has it or still remembers it."""
        return tx._ask(
            self, "job", id, then=lambda it: JobInfo(self._type(), it[0]) if it else None
        )

    @operation
    def cancel(self, tx: Attempt, id: str) -> bool:
        """Ends a job, whatever its state. Returns whether there was one."""
        return tx._ask(self, "cancel", id)

    @operation
    def set_priority(self, tx: Attempt, id: str, priority: int) -> bool:
        """Gives a job another priority. Returns whether there was one."""
        return tx._ask(self, "set_priority", id, priority)

    @operation
    def reschedule(self, tx: Attempt, id: str, due: Due) -> bool:
        """Gives a ready or delayed job another due time. Returns whether there was one."""
        return tx._ask(self, "reschedule", id, _due_argument(due))

    @operation
    def revive(self, tx: Attempt, id: str) -> bool:
        """Queues a dead job again, with all its tries. Returns whether it was dead."""
        return tx._ask(self, "revive", id)

    @operation
    def counts(self, tx: Attempt) -> JobCounts:
        """How many jobs are in each state.

        This holds up no claim if it is a whole body, or is read in a snapshot. A transaction that
        does more conflicts with every change to the queue.
        """
        return tx._ask(self, "counts", then=lambda it: JobCounts(*it))

    @operation
    def page(
        self, tx: Attempt, state: str, cursor: str | None = None, limit: int = 100
    ) -> tuple[list[JobInfo[T]], str | None]:
        """Some of the "ready", "delayed", "leased" or "dead" jobs, and the next page's cursor.

        That is None after the last page. This conflicts as `counts` does.
        """

        def described(reply: list[Any]) -> tuple[list[JobInfo[T]], str | None]:
            return [JobInfo(self._type(), job) for job in reply[0]], reply[1]

        return tx._ask(self, "page", state, cursor, limit, then=described)


class JobCounts:
    """How many jobs are in each state, and for how many seconds the oldest has been ready."""

    __slots__ = ("dead", "delayed", "leased", "oldest", "ready")

    def __init__(self, ready: int, delayed: int, leased: int, dead: int, oldest: float) -> None:
        self.ready, self.delayed, self.leased, self.dead = ready, delayed, leased, dead
        self.oldest = oldest

    def __repr__(self) -> str:
        return _shown(self, "ready", "delayed", "leased", "dead", "oldest")


class WithJob(Generic[T]):
    """Something that has a job, which may not be of its queue's type."""

    __slots__ = ("_job", "error", "id", "tries")

    def __init__(self, kind: Any, id: str, tries: int, encoded: bytes) -> None:
        #: The id that the job was given, or else one that begins with "#".
        self.id = id
        #: How many tries the job has used, including one that is under way.
        self.tries = tries
        #: Why the job could not be read as the queue's type, or None. It is claimed all the same:
        #: leave its lease to run out, and it goes to another worker or the dead letters.
        self.error: Undecodable | None = None
        try:
            self._job: T = revive(_native.decode_job(encoded), kind)
        except Exception as error:  # A class's own constructor may raise anything.
            self.error = Undecodable(f"the job could not be decoded: {error}")
            self.error.__cause__ = error

    @property
    def job(self) -> T:
        """The job, or else this raises `Undecodable`.

        In the claiming body, test `error` first. Raising there would undo the claim, and leave the
        job at the front for every worker to fail on.
        """
        if self.error is not None:
            raise Undecodable(str(self.error)) from self.error.__cause__
        return self._job


class Claim(WithJob[T]):
    """A job that has been claimed."""

    __slots__ = ("lease",)

    def __init__(self, kind: Any, lease: Lease, tries: int, encoded: bytes, id: str) -> None:
        super().__init__(kind, id, tries, encoded)
        #: The right to finish it.
        self.lease = lease


class JobInfo(WithJob[T]):
    """All that a work queue knows of one job. An ended job has no `job`."""

    __slots__ = ("due", "group", "priority", "reason", "state")

    def __init__(self, kind: Any, parts: list[Any]) -> None:
        id, state, encoded, priority, group, tries, due, reason = parts
        super().__init__(kind, id, tries, encoded)
        #: "ready", "delayed", "leased", "dead" or "ended".
        self.state: str = state
        self.priority: int = priority
        self.group: str | None = group
        #: When its delay or its lease ends, in UTC.
        self.due = _time(due)
        #: Why its last try failed.
        self.reason: str | None = reason

    def __repr__(self) -> str:
        return _shown(self, "id", "state", "priority", "group", "tries", "due", "reason")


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
    def fail(self, tx: Attempt, reason: str, backoff: Span = 1) -> None:
        """As `put_back`, but the job keeps the `reason`, and the delay doubles with each try."""
        # The library keeps 4,096 bytes, and far more would not fit in a request.
        start = reason[:4096] if isinstance(reason, str) else reason
        return tx._ask(self, "fail", start, _seconds(backoff))

    @operation
    def put_off(self, tx: Attempt, due: Due) -> None:
        """Ends the lease without using a try. The job comes again when it is `due`."""
        return tx._ask(self, "put_off", _due_argument(due))

    @operation
    def expires(self, tx: Attempt) -> datetime | None:
        """When it runs out, in UTC, or None if it is no longer held."""
        return tx._ask(self, "expires", then=_time)


def _shown(it: object, *names: str) -> str:
    fields = ", ".join(f"{name}={getattr(it, name)!r}" for name in names)
    return f"{type(it).__name__}({fields})"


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

"""How calls fail."""

from __future__ import annotations

from ._typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from collections.abc import Sequence

    from ._later import Later


class Error(Exception):
    """The call applied nothing, and never will. It is always safe to make it again."""


class Unreachable(Error):
    """No node answers, or a host that the transaction needs has no leader."""


class Timeout(Error):
    """The time ran out before a commit was sent."""


class Closed(Error):
    """The connection has been closed."""


class NotFound(Error, LookupError):
    """There is no such name, export or variable."""


class NameTaken(Error):
    """Something else is registered under the name."""


class TooLarge(Error, ValueError):
    """A value is over 1 MiB, or a transaction is over 8 MiB."""


class BadValue(Error, TypeError, ValueError):
    """A value is of a type that cannot be stored."""


class WrongType(Error, TypeError):
    """A variable is of another kind, or holds another type, than it was used as."""


class Overflow(Error, OverflowError):
    """A counter would pass 2**63 - 1."""


class Full(Error):
    """A node is nearly out of disk or memory, and the transaction would store more."""


class LeaseLost(Error):
    """A lease has run out or been ended, so its job may be another worker's by now."""


class SnapshotLost(Error):
    """A snapshot has passed its lifetime or a limit, or has lost a node. Take another."""


class FeedLost(Error):
    """A consumer of the feed has fallen too far behind, or has been taken over or dropped."""


class Misuse(Error, ValueError):
    """A mistake in the program, such as a nested `atomically` or a retry that read nothing."""


class InDoubt(Exception):
    """The caller stopped waiting while its commit was on the way.

    Do not simply run it again: `t.resolve(doubt.id)` says whether it was applied.

    If asyncio has cancelled several calls together, resolve each of `doubt.ids`.
    """

    def __init__(self, id: str) -> None:
        super().__init__(id)
        self.id = id

    @property
    def ids(self) -> list[str]:
        """One id for each call that is in doubt. `id` is these with spaces between."""
        return self.id.split()

    def __str__(self) -> str:
        ids = ["".join(id.partition("+")[:2]) for id in self.ids]  # Taken items follow a plus.
        if len(ids) > 1:
            return f"several transactions may or may not have committed; resolve each of {ids}"
        return f"the transaction may or may not have committed; resolve {''.join(ids)} to find out"


class Interruption(type):
    """Makes a kind of `InDoubt` that `except Exception` lets pass, so it still stops a loop."""

    def mro(cls) -> list[type]:
        return [base for base in super().mro() if base is not Exception]


class Interrupted(InDoubt, KeyboardInterrupt, metaclass=Interruption):
    """Ctrl-C came while a commit was on the way. A handler for either base catches it."""


class Exited(InDoubt, SystemExit, metaclass=Interruption):
    """A signal's handler called `sys.exit` while a commit was on the way, or an action did."""


class Stopped(InDoubt, metaclass=Interruption):
    """Something else that is not an `Exception` cut a commit short. It is the `__cause__`."""


class Forgotten(Exception):
    """`resolve` came too long after the process that made the commit had gone.

    The transaction may or may not have been applied, so this is not an `Error`.
    """


class Undecodable(Exception):
    """A `Later`'s item, or a job, is not of the type that it was read as.

    It has been taken or claimed all the same, so this is not an `Error`.
    """

    def __init__(self, reason: str, item: Later[Any] | None = None) -> None:
        super().__init__(reason, item)
        #: The `Later` with no type. It is None for a job, which is still in its work queue.
        self.item = item

    def __str__(self) -> str:
        return str(self.args[0])


class PartlyLoaded(Exception):
    """An `Error` has ended a load. Some entries may have been stored, so this is not one itself."""

    def __init__(self, loaded: int, cause: Error, in_doubt: Sequence[str] = ()) -> None:
        super().__init__(loaded, cause, in_doubt)
        #: How many of the first entries are on disk. It is safe to go on from there.
        self.loaded = loaded
        self.cause = cause
        #: The commits that were on their way. Once each has been resolved, nothing more is stored.
        self.in_doubt = list(in_doubt)

    def __str__(self) -> str:
        return f"the load has stored its first {self.loaded} entries, and maybe more: {self.cause}"


class PartlyAltered(Exception):
    """An `Error` has ended `alter`. The alteration may be under way, so this is not one itself."""

    def __init__(self, cause: Error, in_doubt: Sequence[str] = ()) -> None:
        super().__init__(cause, in_doubt)
        self.cause = cause
        #: The commits that were on their way. Resolve each before you cancel the alteration.
        self.in_doubt = list(in_doubt)

    def __str__(self) -> str:
        return f"the alteration may be under way, so repeat, resume or cancel it: {self.cause}"


def partly(kind: str, message: str) -> PartlyLoaded | PartlyAltered:
    """The exception for a native request that has ended among its commits."""
    first, _, reason = message.partition("\n")
    name, *in_doubt = first.split(" ")
    cause = globals().get("Closed" if name == "Cancelled" else name, Error)(reason)
    if kind == "PartlyLoaded":
        return PartlyLoaded(0, cause, in_doubt)
    return PartlyAltered(cause, in_doubt)


class Retry(Exception):
    """Unwinds a body after a retry or a conflict. A body that catches it still cannot commit."""

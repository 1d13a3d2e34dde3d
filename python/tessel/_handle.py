"""What handles of every kind have in common."""

from __future__ import annotations

import sys
from collections.abc import Generator

from . import _arrival
from ._errors import WrongType
from ._native import Reference
from ._typing import Any, TypeVar

H = TypeVar("H", bound="Handle")


class Handle:
    """A reference to a variable, which is kept for as long as anything refers to it.

    Handles can be compared, hashed, stored inside values, and passed to other processes by
    `multiprocessing`. An operation takes the `tx` of a transaction, and under `tessel.aio` it
    returns an awaitable.
    """

    __slots__ = ("_reference", "_types")

    def __init__(self, reference: Reference, types: tuple[Any, ...] = ()) -> None:
        self._reference = reference
        self._types = types

    @property
    def id(self) -> str:
        """Its name in logs and commands."""
        return self._reference.id

    @property
    def host(self) -> int:
        """The host that owns it."""
        return self._reference.host

    def of(self: H, *types: Any) -> H:
        """The same handle, but reading its values as this type: `jobs.of(Job)`.

        A map takes two. Without one, a dataclass is read as a dict, and a tuple or set as a list.
        """
        return type(self)(self._reference, types)

    def _type(self, place: int = 0) -> Any:
        return self._types[place] if place < len(self._types) else None

    def _revive(self, tx: Any, value: Any) -> Any:
        """What `tx` has read from it, as its type."""
        return value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Handle) and self._reference == other._reference

    def __hash__(self) -> int:
        return hash(self._reference)

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        caller = sys._getframe().f_back
        routes = _arrival.routes_for(self._reference, caller)
        departure = _arrival.departure_for(self._reference, routes, caller)
        return type(self), (self._reference, self._types), (departure, routes)

    def __setstate__(self, state: tuple[_arrival.Arrival, list[str]]) -> None:
        batch, routes = state[0].batch, state[1]
        del state  # See `Arrival`.
        batch.add(self._reference, routes, caller=sys._getframe().f_back)

    def __copy__(self: H) -> H:
        return self

    def __deepcopy__(self: H, memo: object) -> H:
        return self

    @classmethod
    def __get_pydantic_core_schema__(cls, source: Any, handler: Any) -> Any:
        """Lets a field of a pydantic model hold a handle."""
        return {"type": "is-instance", "cls": cls}

    def __await__(self: H) -> Generator[Any, None, H]:
        """`tx.var` and the like never wait, but under `tessel.aio` they may be awaited."""
        yield from ()
        return self


def reference_of(handle: object) -> Reference:
    if not isinstance(handle, Handle):
        raise WrongType(f"{handle!r} is not a handle on a variable")
    return handle._reference

"""The results of operations that a host runs at the commit."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from types import MethodType

from . import _native
from ._errors import Error, Misuse, Undecodable
from ._handle import Handle
from ._jobs import Claim, TWorkQueue
from ._typing import TYPE_CHECKING, Any, Generic, TypeVar
from ._values import revive

if TYPE_CHECKING:
    from ._attempt import Attempt

T = TypeVar("T", covariant=True)


class Later(Generic[T]):
    """The result of `tx.take_later`, `tx.claim_later` or `TVar.add_later`.

    The body can store it, as by `write_result`, or return it, but cannot look at it. So no key is
    held while the body runs, and any number of transactions can share one queue or number.

    Such an operation means just what reading and then writing would. It is fastest if the body does
    its other reads first, and if its operations are all on one host.
    """

    __slots__ = ("_kind", "_number", "_result")

    def __init__(self, number: int, kind: Any, result: list[Any] | None = None) -> None:
        self._number, self._kind = number, kind
        #: The native `[number, item, tries, handles, id]`. A claim's lease is the first handle.
        self._result = result

    def get(self) -> T:
        """The result. This raises `Misuse` unless its transaction has committed.

        An item of another type raises `Undecodable`, which has it. It has been taken all the same.
        """
        if self._result is None:
            raise Misuse(
                "a `Later` has no result until its transaction has committed; "
                "return it from the body"
            )
        _, item, tries, handles, id = self._result
        try:
            result: Any = (
                Claim(self._kind, handles[0], tries, item, id)
                if tries
                else revive(_native.decode_job(item), self._kind)
            )
        except Error as error:
            reason = f"{error}; its transaction has committed, and this exception has the `item`"
            raise Undecodable(reason, self.of()) from error
        return result

    def of(self, kind: Any = None, /) -> Later[Any]:
        """The same result after its commit, but with its item read as this type, or as none."""
        if self._result is None:
            self.get()
        return Later(self._number, kind, self._result)

    def __bool__(self) -> bool:
        raise Misuse("a `Later` is not a value; call `get` once its transaction has committed")


def number_of(result: object) -> int:
    if not isinstance(result, Later):
        raise Misuse(f"a {type(result).__name__} is not the result of an operation")
    return result._number


def expect(tx: Attempt, kind: Any) -> Callable[[int], Later[Any]]:
    """Makes the `Later` for an operation's reply, and has the commit fill it in."""

    def make(number: int) -> Later[Any]:
        return tx._laters.setdefault(number, Later(number, kind))

    return make


def type_of_items(sources: Sequence[Handle]) -> Any:
    kinds = [it._types[0] for it in sources if it._type() is not None]
    if any(it != kinds[0] for it in kinds[1:]):
        raise Misuse("the sources of one take must hold the same type")
    return kinds[0] if kinds else None


def deliver(call: _native.Call, tx: Attempt) -> None:
    for result in call.results():
        if (later := tx._laters.get(result[0])) is not None:
            later._result = result


def as_claim_later(body: Any) -> Callable[..., Any] | None:
    """A faster body for `queue.claim`, whose `Later` gives the same claim.

    A pop has none, since it must leave an item that it cannot decode.
    """
    if type(body) is not MethodType or body.__func__ is not vars(TWorkQueue)["claim"]:
        return None
    return lambda tx, seconds: tx.claim_later(body.__self__, seconds=seconds)


def untyped(results: list[Any] | None) -> list[Later[Any]] | None:
    return None if results is None else [Later(0, None, it) for it in results]

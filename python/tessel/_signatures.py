"""How type checkers see an operation: it returns its result for a blocking `tx`, and a coroutine
that gives that result for one from `tessel.aio`. In a running program these decorators do nothing.
"""

from __future__ import annotations

from ._typing import TYPE_CHECKING

if TYPE_CHECKING:
    from collections.abc import Callable, Coroutine
    from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar, overload

    from ._attempt import Attempt
    from ._blocking import Tx
    from .aio import Tx as AsyncTx

    P = ParamSpec("P")
    R = TypeVar("R", covariant=True)
    K = TypeVar("K", contravariant=True)
    D = TypeVar("D")

    class Operation(Protocol[P, R]):
        @overload
        def __call__(self, tx: Tx, /, *args: P.args, **kwargs: P.kwargs) -> R: ...
        @overload
        def __call__(
            self, tx: AsyncTx, /, *args: P.args, **kwargs: P.kwargs
        ) -> Coroutine[Any, Any, R]: ...

    class OperationWithDefault(Protocol[K, R]):
        @overload
        def __call__(self, tx: Tx, key: K) -> R | None: ...
        @overload
        def __call__(self, tx: Tx, key: K, default: D) -> R | D: ...
        @overload
        def __call__(self, tx: AsyncTx, key: K) -> Coroutine[Any, Any, R | None]: ...
        @overload
        def __call__(self, tx: AsyncTx, key: K, default: D) -> Coroutine[Any, Any, R | D]: ...

    def operation(method: Callable[Concatenate[Any, Attempt, P], R]) -> Operation[P, R]: ...

    def operation_with_default(
        method: Callable[[Any, Attempt, K, Any], R],
    ) -> OperationWithDefault[K, R]: ...

else:

    def operation(method):
        return method

    operation_with_default = operation

"""Keeping asyncio from hiding a doubt.

A call that is cancelled during its commit raises `Cancelled`, which must be a `CancelledError`. But
asyncio's timeouts turn that into a `TimeoutError`, a `TaskGroup` discards it, and `gather` passes
on the error of only one task. The program would then make its call again. A call cannot ask who
cancelled it, so this wraps those places. They raise what they did before, unless there is a doubt.
"""

from __future__ import annotations

import asyncio
import gc
import inspect
import sys
from collections.abc import Callable, Generator, Iterable
from types import CoroutineType, FrameType, GeneratorType, coroutine
from typing import Any

from ._errors import InDoubt, Interruption, Misuse
from ._running import in_body

#: For how many turns of the loop a cancelled `gather` lets the cancellation spread. It needs one or
#: two to pass through each nested `TaskGroup` or `wait_for`.
_TURNS = 32

#: The calls that are running, and `InDoubt` once any has raised it. While this is empty no doubt
#: can be on its way, so a cancelled `gather` ends at once.
unsettled: set[object] = set()


class Cancelled(InDoubt, asyncio.CancelledError, metaclass=Interruption):
    """The task was cancelled while a commit was on the way. A handler for either catches it."""

    __module__ = "tessel.aio"
    # A cancel scope of anyio swallows any cancellation that has the scope's own as its context.
    __context__ = property(lambda _: None, lambda *_: None)


class _Tasks(list[Any]):
    """The tasks that a wrapper is waiting for. A search for doubts finds them in its frame."""


class Ending:
    """A call that may have committed, and that waits once more before it tells its caller.

    It is withdrawing a claim, or running its actions. A search for doubts finds this in its frame.
    """

    def __init__(
        self, doubt: Callable[[], str | None], soon: asyncio.Future[None] | None = None
    ) -> None:
        #: Gives the commit's id, if one was sent.
        self.doubt = doubt
        #: Is done when the wait ends, if that wait is short.
        self.soon = soon


def show_doubts() -> None:
    sys.meta_path.insert(0, _AnyioGuard())
    tasks: Any = asyncio.tasks
    gathering = tasks._GatheringFuture
    gathering.__await__ = gathering.__iter__ = _wrap_gathering(gathering.__await__)
    if timeout := getattr(asyncio, "Timeout", None):
        timeout.__aexit__ = _wrap_timeout(timeout.__aexit__)
    if group := getattr(asyncio, "TaskGroup", None):
        group._abort = _wrap_abort(group._abort)
        group.__aexit__ = _wrap_group(group.__aexit__)
    if sys.version_info < (3, 12):  # From then on, `wait_for` uses a `Timeout`.
        tasks._cancel_and_wait = _wrap_cancel(tasks._cancel_and_wait)


class _AnyioTasks(set[Any]):
    """The tasks of a task group of anyio, which removes each just before discarding its error."""

    note: Callable[[list[InDoubt]], None]

    def remove(self, task: Any) -> None:
        super().remove(task)
        if task.cancelled() and (doubts := _doubts_in(task)):
            self.note(doubts)


#: For the cancel scope of each open task group of anyio, the doubts that its tasks have ended with.
_anyio_doubts: dict[object, list[InDoubt]] = {}


_ANYIO_BACKEND = "anyio._backends._asyncio"
_ANYIO_ADVICE = "anyio 3 can hide that a cancelled call has committed; upgrade to anyio 4"


def _has_anyio_3() -> bool:
    """Its cancel scopes swallow any kind of `CancelledError`, in code that is too late to wrap."""
    return "ExceptionGroup" in getattr(sys.modules.get("anyio"), "__dict__", ())


def refuse_anyio_3() -> None:
    """Fails a call that begins after the first use of anyio 3, which loads its backend."""
    if _ANYIO_BACKEND in sys.modules and _has_anyio_3():
        raise Misuse(_ANYIO_ADVICE)


class _AnyioGuard:
    """Fails the first use of anyio 3 if a call has begun. It is a finder that finds no module."""

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        if name == _ANYIO_BACKEND and unsettled and _has_anyio_3():
            # A `tessel.Error` would say that the call applied nothing, but the call goes on.
            raise RuntimeError(_ANYIO_ADVICE)


def watch_anyio() -> None:
    """Has the task groups of anyio pass on doubts. A call runs this as it raises one.

    anyio loads its classes late, and a group may by now be waiting for its tasks. So this wraps
    only what such a group has yet to look up: its set of tasks, and the exit of its cancel scope.
    """
    backend = sys.modules.get(_ANYIO_BACKEND)
    kind: Any = getattr(backend, "TaskGroup", None)
    if not backend or not kind:
        return
    # Versions 4.0 and 4.1 have only the set of the group's cancel scope.
    is_oldest = _leaves_scope_first(kind) and "_tasks" not in _names_in(kind.__init__)
    name = "cancel_scope" if is_oldest else "_tasks"
    if name in vars(kind):
        return

    def look_up(group: Any) -> Any:
        owner = vars(vars(group)[name] if is_oldest else group)
        if type(owner["_tasks"]) is set and owner["_tasks"]:
            tasks = owner["_tasks"] = _AnyioTasks(owner["_tasks"])
            tasks.note = _noter(group)
        return vars(group)[name]

    setattr(kind, name, property(look_up, lambda group, it: vars(group).update({name: it})))
    backend.CancelScope.__exit__ = _wrap_cancel_scope(backend.CancelScope.__exit__)
    if uncancel := getattr(backend.CancelScope, "_uncancel", None):
        backend.CancelScope._uncancel = _wrap_uncancel(uncancel)


def _noter(group: Any) -> Callable[[list[InDoubt]], None]:
    """A function that has a group of anyio raise some doubts. It does not keep the group alive."""
    scope, errors = vars(group)["cancel_scope"], vars(group).get("_exceptions", [])
    if _leaves_scope_first(type(group)):
        return lambda doubts: errors.append(_join(InDoubt, doubts))
    return lambda doubts: _anyio_doubts.setdefault(scope, []).extend(doubts)


def _leaves_scope_first(group: Any) -> bool:
    """Before version 4.6, a group leaves its cancel scope before it waits for its tasks."""
    return "ignore_exception" in _names_in(group.__aexit__)


def _names_in(function: Any) -> tuple[str, ...]:
    code = getattr(inspect.unwrap(function), "__code__", None)
    return code.co_names + code.co_varnames if code else ()


def _wrap_uncancel(original: Any) -> Any:
    """Before version 4.6, a scope swallows any cancellation if no one else cancelled its task."""

    def is_swallowed(scope: Any, error: BaseException) -> bool:
        return original(scope, error) and not isinstance(error, InDoubt)

    return is_swallowed


def _wrap_cancel_scope(original: Any) -> Any:
    def exit(scope: Any, kind: Any, error: Any, traceback: Any) -> Any:
        doubts = _Tasks(_anyio_doubts.pop(scope, ()))
        try:
            is_swallowed = original(scope, kind, error, traceback)
        except BaseException as rest:  # The scope has taken its cancellations out of a group.
            if _is_group(rest):
                _add_doubts(rest, doubts)
            raise
        else:
            if doubts and (is_swallowed or error is None):
                raise _join(InDoubt, _doubts_in(doubts))
            if doubts and _is_group(error):
                _add_doubts(error, doubts)
            elif doubts:
                _raise_doubts(error, doubts)
            return is_swallowed
        finally:
            del error, traceback  # They hold this frame.

    return exit


def _inside(it: Any) -> Iterable[Any]:
    """The places in an error or a task where a doubt may be, even one that is still unwinding it.

    A cancelled task gives its own error only once, so this looks at the task without asking it.
    """
    inner: Iterable[Any] = ()
    if isinstance(it, InDoubt):
        inner = getattr(it, "_parts", ())
    elif isinstance(it, asyncio.CancelledError):
        # In Python 3.10, a task's own error is only the context of the one that it gives.
        inner = [it.__context__] if isinstance(it.__context__, asyncio.CancelledError) else ()
    elif isinstance(it, BaseException):
        inner = it.exceptions if _is_group(it) else ()  # type: ignore[attr-defined]
    elif isinstance(it, _Tasks):
        inner = it
    elif isinstance(it, (CoroutineType, GeneratorType, FrameType)):
        kinds = (asyncio.CancelledError, _Tasks, Ending, CoroutineType, GeneratorType, FrameType)
        inner = [part for part in gc.get_referents(it) if isinstance(part, kinds)]
    elif asyncio.isfuture(it):
        inner = [*getattr(it, "_children", ()), *_state_of(it)]
    return inner


def _state_of(task: Any) -> list[Any]:
    if task.cancelled():
        return [it for it in gc.get_referents(task) if isinstance(it, BaseException)]
    names = ["_exception"] if task.done() else ["_coro", "_fut_waiter"]
    return [getattr(task, name, None) for name in names]


def _is_group(error: BaseException) -> bool:
    """Before Python 3.11, the class comes from the `exceptiongroup` package."""
    return any(kind.__name__ == "BaseExceptionGroup" for kind in type(error).__mro__)


def _search(*places: Any) -> Iterable[Any]:
    seen: dict[int, Any] = {}
    pending = list(reversed(places))
    while pending:
        if id(it := pending.pop()) not in seen:
            seen[id(it)] = it
            pending += reversed(list(_inside(it)))
    return seen.values()


def _doubts_in(*places: Any) -> list[InDoubt]:
    """One doubt for each call."""
    doubts: dict[str, InDoubt] = {}
    for it in _search(*places):
        if isinstance(it, InDoubt) and not hasattr(it, "_parts"):
            doubts.setdefault(it.id, it)
        elif isinstance(it, Ending) and (id := it.doubt()):
            doubts.setdefault(id, InDoubt(id))
    return list(doubts.values())


def _join(kind: type[InDoubt], doubts: list[InDoubt]) -> InDoubt:
    joined = kind(" ".join(doubt.id for doubt in doubts))
    vars(joined)["_parts"] = doubts
    return joined


def _raise_doubts(error: BaseException, *places: Any) -> None:
    """Raises one doubt with every id in `places`, unless `error` shows them all already.

    It still stops the task if `error` would have.
    """
    doubts = _doubts_in(error, *places)
    if doubts and not (isinstance(error, InDoubt) and _doubts_in(error) == doubts):
        kind = Cancelled if isinstance(error, asyncio.CancelledError) else InDoubt
        raise _join(kind, doubts) from error


def _add_doubts(failures: Any, *places: Any) -> None:
    """Raises an exception group with a doubt added, unless it shows all in `places` already."""
    shown = {it.id for it in _doubts_in(failures)}
    if hidden := [it for it in _doubts_in(*places) if it.id not in shown]:
        raise failures.derive([*failures.exceptions, _join(InDoubt, hidden)]) from None


@coroutine
def _spread(cancelled: Any) -> Generator[Any, None, None]:
    """Lets a cancellation reach every call inside a task or a `gather`, and claims be withdrawn.

    A cancelled `gather` ends with its first task, when the others may not have heard yet.
    """
    children = _Tasks(getattr(cancelled, "_children", [cancelled]))
    yield from _take_turns(children)
    endings = [it for it in _search(children) if isinstance(it, Ending)] if unsettled else []
    if withdrawals := [it.soon for it in endings if it.soon]:
        yield from asyncio.wait(withdrawals).__await__()
        yield from _take_turns(children)


def _take_turns(children: _Tasks) -> Generator[None, None, None]:
    """A further cancellation is raised only at the end, when the calls have made their doubts."""
    again = []
    for _ in range(_TURNS):
        if not unsettled or all(child.done() for child in children):
            break
        try:
            yield
        except asyncio.CancelledError as error:
            again = [error]
    if again:
        raise again.pop()


def cancellations() -> int:
    """How many cancellations of this task are not yet dealt with. Python 3.10 does not count."""
    return int(getattr(asyncio.current_task(), "cancelling", int)())


async def raise_lost_cancellation() -> None:
    """Raises a cancellation that a body has swallowed, or has replaced with an error of its own."""
    for _ in range(2):
        await asyncio.sleep(0)  # anyio cancels again, with a message that its scope looks for.
    raise asyncio.CancelledError


def _wrap_gathering(original: Any) -> Any:
    def wait(gathering: Any) -> Any:
        was_cancelled = gathering._cancel_requested
        try:
            results = yield from original(gathering)
        except (Exception, asyncio.CancelledError) as error:
            if gathering._cancel_requested or isinstance(error, asyncio.CancelledError):
                try:
                    yield from _spread(gathering)
                except asyncio.CancelledError as again:
                    _raise_doubts(again, error, gathering)
                    raise
                _raise_doubts(error, gathering)
                # The body may have cancelled only its `gather`.
                is_stopped = cancellations() if sys.version_info >= (3, 11) else not was_cancelled
                if not isinstance(error, asyncio.CancelledError) and in_body() and is_stopped:
                    raise asyncio.CancelledError from error  # An error may go with its attempt.
            raise
        # With `return_exceptions`, a task that was cancelled by itself gives a new, plain error.
        for index, child in enumerate(gathering._children):
            if child.cancelled() and (doubts := _doubts_in(child)):
                results[index] = _join(Cancelled, doubts)
        return results

    return wait


def _plain(kind: Any) -> Any:
    """Before Python 3.13, asyncio does not take a subclass of `CancelledError` for one."""
    return asyncio.CancelledError if kind is Cancelled else kind


def _wrap_abort(original: Any) -> Any:
    def abort(group: Any) -> None:
        vars(group).setdefault("_tessel_aborted", _Tasks()).extend(group._tasks)
        original(group)

    return abort


def _wrap_group(original: Any) -> Any:
    async def exit(group: Any, kind: Any, error: BaseException | None, traceback: Any) -> Any:
        aborted = vars(group).setdefault("_tessel_aborted", _Tasks())
        had_failed = group._parent_cancel_requested
        try:
            return await original(group, _plain(kind), error, traceback)
        except asyncio.CancelledError as stop:
            _raise_doubts(stop, error, aborted)
            raise
        except Exception as failures:
            _add_doubts(failures, error, aborted)
            raise
        finally:
            # Before Python 3.13, a task that fails during the exit leaves its parent counted as
            # cancelled. A call goes by that count.
            is_miscounted = sys.version_info < (3, 13) and group._parent_cancel_requested
            if is_miscounted and not had_failed and in_body():
                asyncio.current_task().uncancel()  # type: ignore[union-attr]
            aborted.clear()
            del error, traceback  # They hold this frame.

    return exit


def _wrap_timeout(original: Any) -> Any:
    async def exit(timeout: Any, kind: Any, error: BaseException | None, traceback: Any) -> Any:
        try:
            return await original(timeout, _plain(kind), error, traceback)
        except TimeoutError:
            if doubts := _doubts_in(error):
                raise _join(InDoubt, doubts) from error
            raise

    return exit


def _wrap_cancel(original: Any) -> Any:
    async def cancel_and_wait(task: Any, *args: Any, **options: Any) -> None:
        kind = Cancelled if isinstance(sys.exc_info()[1], asyncio.CancelledError) else InDoubt
        watched = _Tasks([task])
        try:
            try:
                await original(task, *args, **options)
            except asyncio.CancelledError:
                await _spread(task)
                raise
            await _spread(task)
        except asyncio.CancelledError as again:
            _raise_doubts(again, watched)
            raise
        is_hidden = kind is Cancelled or task.cancelled() or hasattr(task, "_children")
        if is_hidden and (doubts := _doubts_in(watched)):
            _ = task.cancelled() or task.exception()  # Otherwise it is logged as never retrieved.
            raise _join(kind, doubts)

    return cancel_and_wait

"""Keeping an attempt from committing while work that was given its `tx` is unfinished.

Only what a thread does later shows whether the body needed it. So the attempt waits for the thread.
If that uses `tx` it is refused, which fails the attempt, and otherwise the attempt commits.
"""

from __future__ import annotations

import functools
import gc
import queue
import sys
import threading
import time
import warnings
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from contextvars import Context
from itertools import filterfalse, pairwise
from types import CellType, CodeType, FrameType, FunctionType, MethodType, ModuleType, TracebackType

from ._attempt import Attempt
from ._running import running
from ._typing import Any

#: How long an attempt waits for the threads and timers that have its `tx`.
_PATIENCE_SECONDS = 5.0
_POLL_SECONDS = 0.001
#: How many objects a search looks at, so that its cost does not grow with the program's data.
SEARCH_LIMIT = 2000
#: The same for the quick look that each wrapped call in a body begins with.
_GLANCE_LIMIT = 100

#: The flags of code that is a function, and of code that is a coroutine.
_IS_FUNCTION, _IS_COROUTINE = 0x1, 0x80

#: What a call is made of. To hand over one of these is to hand over its contents.
_CALL_PARTS = (FunctionType, CellType, MethodType, functools.partial, tuple)
#: These lead to the whole program, or have a `tx` only as a record of what was running.
_OPAQUE = (type, ModuleType, Context, BaseException, TracebackType)

#: By the id of each `Thread` that is running work which was given a `tx`, the attempt that gave it.
_borrowers: weakref.WeakValueDictionary[int, Attempt] = weakref.WeakValueDictionary()


class _Relay(threading.local):
    """The attempt whose `tx` a callback, a queue's consumer or a `ThreadPool`'s job has been given.

    The attempt waits for work that these start with `tx`. It does not wait for an item that they or
    that work put in a queue. That is often a finished job, which is taken only after the commit.
    """

    lender: Callable[[], Attempt | None] = type(None)

    def run(self, lender: Any, work: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        before, self.lender = self.lender, lender
        try:
            return work(*args, **kwargs)
        finally:
            self.lender = before


_relay = _Relay()


def holder_of(
    tx: Attempt, roots: Iterable[object], is_its_own: bool, locals: Iterable[int] = ()
) -> Any:
    """One of `roots` that was given `tx`, or None.

    The search passes only through objects that nothing else refers to. An object that the program
    shares, such as a service with a `tx` attribute, may have been handed over for another purpose.
    If the roots are known to be the body's own work, it also passes through shared closures.
    `locals` has an object's id once for each reference to it that will end with the body.
    """
    pending = deque((root, root, True) for root in roots)
    budget, probe = SEARCH_LIMIT + 8 * len(pending), object()
    references: Counter[int] = Counter(locals)
    seen: set[int] = set()
    while pending and budget > 0:
        root, it, is_owned = pending.popleft()
        parts = parts_of(it)
        budget -= len(parts)
        while parts:
            part = parts.pop()
            kind = type(part)
            if issubclass(kind, Attempt) and getattr(part, "_native", None) is tx._native:
                return root
            if _is_dead_end(part):
                continue
            references[id(part)] += is_owned
            if references[id(part)] == sys.getrefcount(part) - sys.getrefcount(probe):
                pending.append((root, part, True))
            elif is_its_own and kind in _CALL_PARTS and id(part) not in seen:
                seen.add(id(part))
                pending.append((root, part, kind is MethodType))
    return None


def parts_of(it: Any) -> list[Any]:
    """What an object refers to, but not a function's globals."""
    if type(it) is FunctionType:
        cells = zip(it.__code__.co_freevars, it.__closure__ or (), strict=True)
        used = [cell for name, cell in cells if not _only_describes(it.__code__, name, cell)]
        return [*used, it.__defaults__, it.__kwdefaults__]
    if type(it) is functools.partial:
        return [it.func, it.args, *it.keywords.values()]
    parts = gc.get_referents(it)[:SEARCH_LIMIT]
    if type(it) is FrameType:  # In Python 3.10, it refers to its globals.
        return [part for part in parts if part is not it.f_globals and part is not it.f_builtins]
    return parts


def _only_describes(code: CodeType, name: str, cell: CellType) -> bool:
    """Whether a closure has a `tx` only to read its `attempt` or `reason`, as a logger may."""
    if not any(issubclass(type(it), Attempt) for it in gc.get_referents(cell)):
        return False
    from dis import get_instructions  # Most programs need not load it.

    return all(
        after.opname == "LOAD_ATTR" and after.argval in ("attempt", "reason")
        for use, after in pairwise(get_instructions(code))
        if name in (use.argval if type(use.argval) is tuple else [use.argval])
    )


def _is_dead_end(it: object) -> bool:
    kind = type(it)
    return (
        not gc.is_tracked(it)
        or issubclass(kind, _OPAQUE)
        or hasattr(kind, "_asyncio_future_blocking")
    )


def _may_have_a_tx(roots: Iterable[object]) -> bool:
    """This is false for most of what a body hands over, such as a log's record."""
    found = list(roots)
    for it in found:
        if issubclass(type(it), Attempt) or len(found) > _GLANCE_LIMIT:
            return True
        found += filterfalse(_is_dead_end, parts_of(it))
    return False


def pauses(tx: Attempt, has_timer: Callable[[], bool] = bool) -> Iterator[float]:
    """Yields seconds to sleep for, until no thread or timer has `tx`. Raises if one keeps it."""
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while not all(has_ended() for has_ended in tx._threads) or has_timer():
        tx._native.admit()
        if time.monotonic() > deadline:
            tx._native.refuse(
                "the body returned while a thread or a timer still had its `tx`; "
                "give those the values that they need, and not `tx`"
            )
        yield _POLL_SECONDS


#: Each of these is called with each coroutine that is dropped without having been started.
on_dropped_coroutine: list[Callable[[Any], None]] = []


def _watch_coroutines() -> None:
    """The interpreter announces such a coroutine only by calling the function that warns of it."""
    name = "_warn_unawaited_coroutine"
    original: Any = getattr(warnings, name, None)

    def report_and_warn(coroutine: Any) -> None:
        for report in on_dropped_coroutine:
            report(coroutine)
        if coroutine.cr_origin:  # The warning is to show where the coroutine was made.
            return original(coroutine)
        # The original would name this line, and not the program's.
        message = f"coroutine '{coroutine.__qualname__}' was never awaited"
        warnings.warn(message, RuntimeWarning, stacklevel=2, source=coroutine)

    setattr(warnings, name, report_and_warn)


def _served(may_relay: bool = True) -> Attempt | None:
    """The open attempt whose body is running, or that gave its `tx` to this thread's work."""
    tx = running.get()
    if (tx is None or tx._ended) and _borrowers:
        # In a thread that C code started, `current_thread` would make a `Thread`, which calls this.
        tx = _borrowers.get(id(vars(threading)["_active"].get(threading.get_ident())))
    if (tx is None or tx._ended) and may_relay:
        tx = _relay.lender()
    return None if tx is None or tx._ended else tx


def _borrow(tx: Attempt, work: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """Runs a pool's job that was given `tx`, so that the attempt waits for what it hands on too."""
    thread = id(threading.current_thread())
    _borrowers[thread] = tx
    try:
        return work(*args, **kwargs)
    finally:
        _borrowers.pop(thread, None)


def _lender(*roots: Any, may_relay: bool = True) -> Attempt | None:
    """The attempt that is being served, if `roots` have its `tx`. Only the wrappers call this."""
    tx = _served(may_relay)
    if tx is None or not _may_have_a_tx(roots):
        return None
    locals = _locals_of_body(sys._getframe(1).f_back)
    if sys.version_info < (3, 11) and type(roots[0]) is tuple:
        locals += map(id, roots[0])  # The caller keeps the arguments on its stack.
    return None if holder_of(tx, roots, True, locals) is None else tx


def _locals_of_body(frame: FrameType | None) -> list[int]:
    """The ids of what the body's running functions refer to, or those of a task that it started.

    This is slow, and before Python 3.13 it updates the dictionary that `locals()` gave them.
    """
    frames: list[FrameType] = []
    while frame and not (frame.f_code.co_name == "_run" and frame.f_globals.get("_native")):
        frames.append(frame)
        frame = frame.f_back
    while not frame and frames and not frames[-1].f_code.co_flags & _IS_COROUTINE:
        frames.pop()
    ids: list[int] = []
    for frame in frames:
        if frame.f_code.co_flags & _IS_FUNCTION:
            for name, value in frame.f_locals.items():
                # Before Python 3.13, `f_locals` is a copy that the frame keeps.
                count = (name not in frame.f_code.co_freevars) + (sys.version_info < (3, 13))
                ids += [id(value)] * count
    return ids


def _watch_threads() -> None:
    make: Any = threading.Thread.__init__
    original = threading.Thread.start

    @functools.wraps(make)
    def init(thread: Any, /, *args: Any, **kwargs: Any) -> None:
        make(thread, *args, **kwargs)
        if _served():
            vars(thread)["_tessel_is_from_body"] = True

    @functools.wraps(original)
    def start(thread: threading.Thread) -> None:
        # A thread that was made earlier is a shared object, which has not been given `tx`.
        tx = _lender(thread) if "_tessel_is_from_body" in vars(thread) else None
        if tx and _served(may_relay=False):
            _borrowers[id(thread)] = tx
        _watch_multiprocessing()
        original(thread)
        if tx:
            tx._threads.append(lambda: not thread.is_alive())

    threading.Thread.__init__ = init  # type: ignore[method-assign, assignment]
    threading.Thread.start = start  # type: ignore[method-assign, assignment]


class _QueuedLoan:
    """An item that has a `tx`, and was put in a queue."""

    #: This gives the attempt that put the item there.
    lender: Callable[[], Attempt | None] = type(None)
    #: The thread that took the item, and an event that is set once that waits for more.
    taker: tuple[int, threading.Event] | None = None

    def has_ended(self, tx: Attempt, jobs: Any) -> bool:
        if self.taker and (self.taker[0] == tx._thread or self.taker[1].is_set()):
            return True
        return tx._lent() is None or not jobs.unfinished_tasks


def _watch_queues() -> None:
    """A queue that has been given a `tx` keeps its loans by their items' ids, and their takers."""
    kind: Any = queue.Queue
    original_put, original_get = kind.put, kind.get

    @functools.wraps(original_put)
    def put(jobs: Any, /, *args: Any, **kwargs: Any) -> Any:
        if not (tx := _lender(args, kwargs, may_relay=False)):
            return original_put(jobs, *args, **kwargs)
        loans, _ = vars(jobs).setdefault("_tessel_loans", ({}, {}))
        loan = loans.setdefault(id(args[0] if args else kwargs["item"]), _QueuedLoan())
        loan.lender = weakref.ref(tx)
        original_put(jobs, *args, **kwargs)
        tx._threads.append(lambda: loan.has_ended(tx, jobs))

    @functools.wraps(original_get)
    def get(jobs: Any, /, block: bool = True, timeout: float | None = None) -> Any:
        if jobs._tessel_loans and block and jobs.empty():
            _, takers = jobs._tessel_loans
            if is_waiting := takers.pop(threading.get_ident(), None):
                is_waiting.set()
        item = original_get(jobs, block, timeout)
        if jobs._tessel_loans:
            (loans, takers), thread = jobs._tessel_loans, threading.get_ident()
            if loan := loans.pop(id(item), None):
                loan.taker = thread, takers.setdefault(thread, threading.Event())
                if (tx := loan.lender()) and tx._thread != thread:
                    _relay.lender = loan.lender
        return item

    with suppress(TypeError):  # gevent puts an immutable class in its place.
        kind._tessel_loans, kind.put, kind.get = None, put, get


def _watch_futures() -> None:
    original = Future.add_done_callback

    @functools.wraps(original)
    def add_done_callback(future: Any, fn: Any) -> Any:
        if not (tx := _lender((fn,))):
            return original(future, fn)
        has_run, lender = threading.Event(), weakref.ref(tx)

        def run(future: Any) -> None:
            try:
                _relay.run(lender, fn, future)
            finally:
                has_run.set()

        tx._threads.append(has_run.is_set)
        return original(future, run)

    Future.add_done_callback = add_done_callback  # type: ignore[method-assign, assignment]


def _watch_pools() -> None:
    try:
        from concurrent.futures import ThreadPoolExecutor
    except RuntimeError:
        return  # The main thread has ended, so no pool can be used.

    original: Any = ThreadPoolExecutor.submit

    @functools.wraps(original)
    def submit(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        tx = _lender(args, kwargs)
        borrow = (_borrow, tx) if tx and _served(may_relay=False) else ()
        future = original(pool, *borrow, *args, **kwargs)
        if tx:
            tx._threads.append(future.done)
        return future

    ThreadPoolExecutor.submit = submit  # type: ignore[method-assign]


def _watch_multiprocessing() -> None:
    """Its `ThreadPool` takes 2 MB to load, so it is wrapped only once a program has loaded it.

    A pool starts threads as it is made, and that calls this again.
    """
    kind = getattr(sys.modules.get("multiprocessing.pool"), "ThreadPool", None)
    for name in ("apply_async", "map_async", "starmap_async"):
        if hasattr(kind, name) and name not in vars(kind):  # A test may have put a fake there.
            setattr(kind, name, _wrap_async(getattr(kind, name), is_map="map" in name))


def _wrap_async(original: Any, is_map: bool) -> Any:
    def listed(key: int | str, it: Any) -> Any:
        """A map runs an iterator before it returns, so only the items can give it a `tx`."""
        return tuple(it) if is_map and key in (1, "iterable") and isinstance(it, Iterator) else it

    @functools.wraps(original)
    def run_async(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        args = tuple(listed(*it) for it in enumerate(args))
        kwargs = {key: listed(key, it) for key, it in kwargs.items()}
        tx = _lender(args, kwargs)
        if not tx:
            return original(pool, *args, **kwargs)

        def relayed(key: int | str, it: Any) -> Any:
            # Each of the three methods takes its function and its callbacks in these places.
            is_work = key in (0, 3, 4, "func", "callback", "error_callback") and callable(it)
            return functools.partial(_relay.run, weakref.ref(tx), it) if is_work else it

        args = tuple(relayed(*it) for it in enumerate(args))
        result = original(pool, *args, **{key: relayed(key, it) for key, it in kwargs.items()})
        tx._threads.append(lambda: result.ready() or _has_stopped(pool))
        return result

    return run_async


def _has_stopped(pool: Any) -> bool:
    """A `ThreadPool` that is terminated lets its running jobs end, but makes no result ready."""
    if getattr(pool, "_state", None) != "TERMINATE":
        return False
    return not any(thread.is_alive() for thread in (*pool._pool, pool._result_handler))


_watch_coroutines()
_watch_threads()
_watch_queues()
_watch_futures()
_watch_pools()
_watch_multiprocessing()

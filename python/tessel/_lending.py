"""An attempt commits only when nothing holds the `tx` that its body was given.

Work that cannot reach `tx` cannot add to the attempt, whichever thread, queue or task runs it. So
the body gets a twin of the library's `tx`, and the library keeps only a weak reference to that. The
twin is nearly always freed as the body returns. Otherwise the attempt waits for about a second. A
use of `tx` meanwhile fails the attempt, and so does a holder that outlasts the wait. That goes for
an abandoned branch's `tx` too, since any of the body's work may have been given it.

Garbage and tracebacks can hold `tx` but can never use it, so they do not count. Nor can the tasks
that an abandoned branch has started.
"""

from __future__ import annotations

import gc
import sys
from collections.abc import Iterator
from contextvars import Context
from itertools import chain
from types import CoroutineType, FrameType, FunctionType, ModuleType, TracebackType

from . import _native
from ._attempt import Attempt
from ._typing import Any

#: The seconds to sleep for before each generation is searched. The sleeps are counted, and the
#: clock is not read, so that a process which was paused still gives its threads their time.
_ROUNDS: tuple[tuple[tuple[float, ...], int], ...] = (
    ((0,), 0),
    ((), 1),
    ((0.001,) * 20, 2),
    ((0.01,) * 98, 2),
)
#: How many objects a search looks at, so that its cost does not grow with the program's data.
_SEARCH_LIMIT = 10_000
#: These lead to the whole program.
_SHARED = (type, ModuleType, Context)


def pauses(tx: Attempt) -> Iterator[float]:
    """Yields seconds to sleep for, until nothing holds the body's `tx`. Raises if anything does."""
    for sleeps, generation in _ROUNDS:
        for seconds in sleeps:
            tx._native.admit()
            yield seconds
            if not tx._is_held():
                return
        if generation < 2 and _is_only_in_tracebacks(tx, generation):
            return
        gc.collect(generation)
        if not tx._is_held() or (generation == 2 and _is_only_in_tracebacks(tx, generation)):
            return
    tx._native.refuse(
        f"{_holders(tx)} still held `tx` after the body had returned; join each thread, await each "
        "coroutine and task, and give `tx.unchecked()` to an object that outlives the body"
    )


def twins_near(root: object) -> list[Attempt]:
    """Each `tx` that a short search from `root` finds."""
    return [it for it in _search([root])[0].values() if issubclass(type(it), Attempt)]


def _holders(tx: Attempt) -> str:
    """Names what refers to `tx`, unless that is only a built-in container."""
    twins = filter(None, (weak() for weak in tx._lent))
    names = {
        f"`{it.__qualname__}`" if type(it) is CoroutineType else f"a {type(it).__qualname__}"
        for it in gc.get_referrers(*twins)
        if type(it) is CoroutineType or type(it).__module__ != "builtins"
    }
    return " and ".join(sorted(names)) or "something"


def _is_only_in_tracebacks(tx: Attempt, generation: int) -> bool:
    """Whether `tx` would be freed if every traceback were, as with an exception in a log's record.

    As the collector does, this subtracts the references that come from inside a group of objects.
    Whatever has other references is in use, and so is all that it leads to. So is a coroutine,
    which the body must not leave unawaited. Those of an abandoned branch count as tracebacks.
    """
    # To list the tasks takes time, so that is left until the attempt has waited for a while.
    excused = tx._abandoned_coroutines() if generation == 2 else []
    found, edges = _search(_native.tracebacks(generation) + excused)
    harmless = {*map(id, excused), *(key for key in found if type(found[key]) is TracebackType)}
    del excused
    found[0] = object()  # Its count shows how many references are the search's own.
    outside = {key: sys.getrefcount(found[key]) for key in found}
    own = outside[0]
    if any(list(map(id, _parts_of(found[key]))) != edges[key] for key in edges):
        return False  # Another thread has moved a reference meanwhile, so the counts are wrong.
    for key in chain.from_iterable(edges.values()):
        outside[key] -= 1
    pending = [key for key in found if outside[key] != own or type(found[key]) is CoroutineType]
    while pending:
        if (key := pending.pop()) in found and key not in harmless:
            del found[key]
            pending += edges.get(key, ())
    return all(twin is None or id(twin) in found for twin in (weak() for weak in tx._lent))


def _search(roots: list[Any]) -> tuple[dict[int, Any], dict[int, list[int]]]:
    """The objects nearest to `roots` by their ids, and the ids that each of them refers to."""
    found = {id(it): it for it in roots}
    edges: dict[int, list[int]] = {}
    order, limit = list(found), _SEARCH_LIMIT + 10 * len(found)
    for key in order:
        if len(order) > limit:
            break
        parts = _parts_of(found[key])
        edges[key] = list(map(id, parts))
        order += set(edges[key]).difference(found)
        found.update(zip(edges[key], parts, strict=True))
    return found, edges


def _parts_of(it: Any) -> list[Any]:
    """What an object refers to, other than through globals or an event loop."""
    kind = type(it)
    if issubclass(kind, (Attempt, *_SHARED)) or hasattr(kind, "run_forever"):
        return []
    parts = gc.get_referents(it)[: _SEARCH_LIMIT // 10]
    if kind is FunctionType:
        parts = [it.__closure__, it.__defaults__, it.__kwdefaults__]
    elif kind is FrameType:  # In Python 3.10, it refers to its globals.
        parts = [part for part in parts if part is not it.f_globals and part is not it.f_builtins]
    return list(filter(gc.is_tracked, parts))

"""The part of a `tx` that the blocking and asyncio forms share."""

from __future__ import annotations

import threading
import weakref
from abc import abstractmethod
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CoroutineType, FunctionType, MethodType

from . import _native
from ._errors import BadValue, Error, Misuse, Retry, WrongType
from ._handle import Handle, reference_of
from ._iterators import Draw, Drawn
from ._jobs import _seconds
from ._later import Later, expect, type_of_items
from ._typing import TYPE_CHECKING, Any, Literal, NoReturn, TypeVar
from ._values import check_write, revive, unchanged
from ._values.checking import stored_form
from ._values.guard import check_losses
from ._values.keys import listed_keys, listed_value
from ._values.losses import decoded
from ._values.overwriting import Loss, possible_loss
from ._values.parts import copied
from ._values.unknown import has_met_newer_values
from ._variables import Variables

A = TypeVar("A", bound="Attempt")
Then = Callable[[Any], Any] | None

#: These are always true, so to check one is to have forgotten a call or an `await`.
_NOT_YET_VALUES = (FunctionType, MethodType, CoroutineType)


def _forward(verb: str) -> Callable[..., Any]:
    def operation(tx: Attempt, target: Any, /, *args: Any, **options: Any) -> Any:
        try:
            method = getattr(target, verb)
        except AttributeError:
            raise WrongType(f"{target!r} is not a variable with the operation `{verb}`") from None
        return method(tx, *args, **options)

    operation.__name__ = operation.__qualname__ = verb
    operation.__doc__ = f"The same as `target.{verb}(tx, ...)`."
    return operation


def _encoded(operation: Callable[..., Any], target: Any, verb: Any, args: Any) -> Any:
    """Calls a native operation. If a value in `args` cannot be stored, the error says where."""
    try:
        return operation(target, verb, args)
    except BadValue:
        for it in args:
            if type(it) is not _native.Key:
                stored_form(it)
        raise


class Attempt(Variables):
    """One attempt at a transaction.

    All that is read through it comes from one state of the whole cluster, even in an attempt that
    will be thrown away. Writes are kept here until the commit. Any function that takes a `tx`
    composes with any other. It is for the thread that runs the body, and no other.
    """

    __slots__ = (
        "__weakref__",
        "_actions",
        "_drawn",
        "_ended",
        "_inexact",
        "_is_lent",
        "_laters",
        "_lent",
        "_may_drop",
        "_native",
        "_root",
        "_thread",
    )

    #: What an operation returns that has nothing to return and no need to wait.
    _DONE: Any = None
    #: Whether the body must await every coroutine that it makes.
    _IS_ASYNC = False

    def __init__(self, native: _native.Tx, twin: Attempt | None = None) -> None:
        self._native = native
        self._actions: list[Callable[[], object]] = twin._actions if twin else []
        self._ended = False
        #: The library keeps the root, and lends twins of it to the body and its branches.
        self._root: Attempt | None = twin and (twin._root or twin)
        #: The twins that must be freed before the attempt commits. See `_lending`.
        self._lent: list[Callable[[], Attempt | None]] = twin._lent if twin else []
        self._is_lent = False
        self._thread: int = twin._thread if twin else threading.get_ident()
        #: Whether the body has called `drop_unknown_fields`. Only the root's counts.
        self._may_drop = False
        #: The stored value of each variable or entry whose reading was inexact.
        self._inexact: dict[object, Any] = twin._inexact if twin else {}
        #: The results that its commit will give, by number.
        self._laters: dict[int, Later[Any]] = twin._laters if twin else {}
        #: Every attempt of one call has the same. A snapshot is never rerun, and has none.
        self._drawn: Drawn | None = twin._drawn if twin else None

    def unchecked(self: A) -> A:
        """The same `tx`, for an object that outlives the body, such as a service or a mock.

        The commit does not wait for those who hold it. So the body must itself wait for all work
        that uses it, or the attempt commits without that work.
        """
        return type(self)(self._native, self)

    @property
    def reason(self) -> Literal["first", "conflict", "woken"]:
        """Why this attempt runs."""
        return self._native.reason

    @property
    def attempt(self) -> int:
        """How many times the body has been run in this call, this time included."""
        return self._native.attempt

    def retry(self) -> NoReturn:
        """Abandons this attempt, and parks until a commit changes something that it read.

        Inside `or_else` it abandons only the branch. It is noted here as well as raised, so a body
        that swallows the exception still cannot commit.
        """
        self._admit()
        self._native.retry()

    def check(self, condition: object) -> Any:
        """Retries unless `condition` holds."""
        if isinstance(condition, _NOT_YET_VALUES):
            raise Misuse("`check` needs a value; call or await this first")
        if isinstance(condition, Handle):
            raise Misuse("`check` needs a value, and this is a variable; read it first")
        return self._DONE if condition else self.retry()

    def after_commit(self, action: Callable[..., object], /, *args: Any, **kwargs: Any) -> Any:
        """Has `action` called once, after the commit and before `atomically` returns.

        Actions run in order. Like a write, an action is dropped with an attempt or a branch that is
        abandoned. No action runs if the call ends in doubt, or if the process dies first. If an
        action raises, that is only logged, because an exception would tell the caller that nothing
        was applied. If it is interrupted or cancelled, the others run, and the call then raises an
        `InDoubt`.
        """
        self._admit()
        if not callable(action):
            raise Misuse("`after_commit` needs a function and its arguments, not a call's result")
        self._actions.append(lambda: action(*args, **kwargs))
        return self._DONE

    def drop_unknown_fields(self) -> Any:
        """Lets the rest of this attempt make writes that could drop a newer program's fields.

        Once this process has read a class with a loss, it is a `Misuse` to write that class. So it
        is to write a new dataclass over one that has unknown fields. Call this first to remove,
        rename or convert a field on purpose.
        """
        self._admit()
        (self._root or self)._may_drop = True
        return self._DONE

    write = _forward("write")
    add = _forward("add")
    deduct = _forward("deduct")
    field = _forward("field")
    check_field = _forward("check_field")
    put = _forward("put")
    push = _forward("push")
    wait = _forward("wait")
    signal = _forward("signal")
    _read = _forward("read")
    if not TYPE_CHECKING:  # Each subclass declares what these return.
        modify = _forward("modify")
        take = _forward("take")
        get = _forward("get")
        pop = _forward("pop")
        peek = _forward("peek")
        len = _forward("len")
        insert = _forward("insert")
        remove = _forward("remove")
        items = _forward("items")

        def take_later(self, *sources):
            """Takes from the first of these bags and queues that has an item, or else retries.

            Their host chooses the item as it commits, so takers never conflict. See `Later`. The
            first few may be on another host than the rest, as a rush queue for all workers is.
            """
            return self._take("take_later", sources)

        def claim_later(self, *queues, seconds):
            """As `take_later`, but claims a job as `TWorkQueue.claim` does.

            To store the result is to store the job.
            """
            return self._take("claim_later", queues, _seconds(seconds))

    def _take(self, verb: str, sources: tuple[Handle, ...], *args: Any) -> Any:
        task = self._native.take(verb, [*args, *map(reference_of, sources)])
        return self._wait(task, verb, expect(self, type_of_items(sources)))

    def _read_many(self, cells: Iterable[Handle]) -> Any:
        cells = self._listed(cells)

        def revive_all(values: list[Any]) -> list[Any]:
            return [cell._revive(self, value) for value, cell in zip(values, cells, strict=True)]

        return self._wait(
            self._native.read_many(list(map(reference_of, cells))), "read_many", revive_all
        )

    def _revive_at(self, place: object, stored: Any, hint: Any) -> Any:
        """Reads the value of a variable or an entry, which the attempt may go on to replace."""
        before = unchanged.inexact_readings
        value = revive(stored, hint)
        if unchanged.inexact_readings != before:
            self._inexact[place] = copied(stored)
        return value

    def _list(self, map: Handle, verb: str, *args: Any, read: Then = None) -> Any:
        """Lists some entries of a map, and has their keys checked. `read` revives some fields."""

        def revived(reply: Any) -> tuple[Any, tuple[Any, ...]]:
            pairs, *rest = reply if verb.endswith("page") else [reply]
            keys, check = listed_keys([key for key, _ in pairs], map._type(0))
            if read is None:
                entries = self._revive_entries(map, keys, pairs)
            else:
                entries = [(key, read(it)) for key, (_, it) in zip(keys, pairs, strict=True)]
            if verb in ("first", "last"):
                return entries[0] if entries else None, check
            return (entries, *rest) if rest else entries, check and (*check, verb == "entries")

        return self._ask_and_check(map, verb, args, revived)

    @abstractmethod
    def _ask_and_check(self, map: Handle, verb: str, args: tuple[Any, ...], then: Then) -> Any:
        """As `_ask`, but `then` gives a result and the arguments, if any, of a check of keys."""

    def _revive_entries(self, map: Handle, keys: list[Any], pairs: list[Any]) -> list[Any]:
        """As `_revive_at`, for many of a map's values."""
        entries, hint = [], map._type(1)
        for key, (_, stored) in zip(keys, pairs, strict=True):
            before = unchanged.inexact_readings
            entries.append((key, listed_value(key, stored, hint)))
            if unchanged.inexact_readings != before:
                self._inexact[map, repr(key)] = copied(stored)
        return entries

    def _prepare(self, place: object, value: Any, hint: Any) -> Any:
        """What to store for `value` in a variable or an entry."""
        if hint is None or not self._inexact or place not in self._inexact:
            return self._checked(value, hint)
        old = self._inexact[place]
        stored = unchanged.merged(old, check_write(value, hint), lambda it: decoded(it, hint))
        if self._is_guarded():
            check_losses(value, hint, stored, old)
        return stored

    def _checked(self, value: Any, hint: Any) -> Any:
        """Returns a value that is to be written, unless it would be misread or may hold a loss."""
        check_write(value, hint)
        self._guard(value, hint)
        return value

    def _guard(self, value: Any, hint: Any) -> None:
        """Fails if a value that is to be written may hold a loss."""
        if self._is_guarded():
            check_losses(value, hint, value)

    def _is_guarded(self) -> bool:
        """Whether a write could lose anything, and the body has not given leave for that."""
        return has_met_newer_values() and not (self._root or self)._may_drop

    def _possible_loss(self, value: Any, hint: Any) -> Loss | None:
        """Gives a `Loss` if what `value` replaces must first be read."""
        return possible_loss(value, hint) if self._is_guarded() else None

    @abstractmethod
    def _replace(self, cell: Handle, stored: Any, may_be_empty: bool, loss: Loss) -> Any:
        """Writes a variable, after a read to see that the write would drop no stored field."""

    def _do(self, handle: Handle, verb: str, *args: Any) -> Any:
        """An operation that sends no message."""
        self._admit()
        _encoded(self._native.perform, handle._reference, verb, args)
        return self._DONE

    def _make(self, handle: Handle, verb: str, *args: Any) -> Any:
        """An operation that sends no message, and whose result is a new handle."""
        self._admit()
        return _encoded(self._native.apply, handle._reference, verb, args).now()

    def _ask(self, handle: Handle, verb: str, *args: Any, then: Then = None) -> Any:
        """An operation that may have to wait."""
        return self._wait(_encoded(self._native.apply, handle._reference, verb, args), verb, then)

    def _task(self, handle: Handle, verb: str, args: tuple[Any, ...]) -> Any:
        return _encoded(self._native.apply, handle._reference, verb, args)

    def _take_out(self, handle: Handle, verb: str, *args: Any, then: Callable[[Any], Any]) -> Any:
        """An operation that returns what it removes or replaces. It is undone if `then` fails."""
        native = self._native

        def decode(removed: Any) -> Any:
            try:
                return then(removed)
            except Exception:
                with suppress(Error, Retry):  # The attempt cannot commit after either.
                    native.give_back()
                raise

        return self._ask(handle, verb, *args, then=decode)

    def _create(self, kind: str, host: int | None, args: list[Any], *types: Any) -> Any:
        self._admit()
        if kind in ("var", "mvar") and args:
            check_write(args[0], types[0], is_first=True)
        if kind in ("var", "mvar", "copied") and args:
            self._guard(args[-1], types[0])
        elif kind in ("array", "spread_array"):
            self._guard(args[-1], types[0] and types[0].__args__[0])
        handle = _encoded(self._native.create, kind, host, args).now()
        return handle.of(*types) if any(types) else handle

    def _name(self, verb: str, name: str, handle: Handle | None = None, then: Then = None) -> Any:
        target = reference_of(handle) if verb in ("register", "replace") else None
        return self._wait(self._native.name(verb, name, target), verb, then)

    @staticmethod
    def _report_failed_action() -> None:
        import logging  # Few programs get here, and the others should not pay for it.

        logging.getLogger("tessel").exception("an action failed after its transaction committed")

    def _listed(self, items: Iterable[Any], draw: Draw = iter) -> list[Any]:
        if self._drawn is None:
            return list(draw(items))
        return self._drawn.listed(items, draw, self._actions)

    def _lend(self: A) -> A:
        twin = type(self)(self._native, self)
        twin._is_lent = True
        self._lent.append(weakref.ref(twin))
        return twin

    def _is_held(self) -> bool:
        while self._lent and self._lent[-1]() is None:
            self._lent.pop()
        return bool(self._lent)

    def _drop(self, coroutine: Any) -> None:
        """Fails the attempt, since one of its coroutines will never run."""
        with suppress(Error, Retry):
            self._native.refuse(f"`{coroutine.__qualname__}` is async, and so needs `tessel.aio`")

    def _is_wanted(self) -> bool:
        """Whether the caller's work is part of the attempt, and not of an abandoned branch."""
        return True

    def _abandoned_coroutines(self) -> list[Any]:
        """What the tasks of its abandoned branches are still running."""
        return []

    def _admit(self) -> None:
        """Fails the attempt if the caller may not use it just now."""
        self._admit_thread()

    def _admit_thread(self) -> None:
        if threading.get_ident() != self._thread:
            self._native.refuse("a `tx` may be used only by the thread that runs its body")
        if self._root and self._root._ended and self._is_wanted():
            self._native.refuse("`tx` was used after its body had returned; await each task")

    @abstractmethod
    def _wait(self, task: _native.Task, verb: str, then: Then) -> Any:
        """Runs `task`, which is the operation `verb`, and gives what `then` makes of its result."""

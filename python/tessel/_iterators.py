"""Iterators that are given to operations.

An iterator gives its items only once, but an attempt or a branch may be undone and tried again. So
a call keeps what each operation has drawn. If that operation is undone, and the next finds the
iterator used up, it gets the same items.

Some iterators can be refilled, as a database's cursor can. If the body may have done that, then an
empty one might be used up or might be truly empty, and so it is refused. The same goes for any
iterable that may wrap an iterator, as a progress bar does.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set

from ._errors import Misuse
from ._handle import Handle
from ._typing import Any

#: How an operation goes through what it is given.
Draw = Callable[[Any], Iterator[Any]]

#: The modules whose iterators, generators among them, stay empty once they have ended.
_NEVER_REFILLED = ("builtins", "itertools")


class _Drawing:
    """What one operation drew. It is among its attempt's actions until that operation is undone."""

    def __init__(self, actions: list[Any]) -> None:
        #: None if the iterator raised an error before its end.
        self.items: list[Any] | None = None
        self._place = len(actions)
        actions.append(self)

    def __call__(self) -> None:
        """There is nothing to do after the commit."""

    def is_undone(self, actions: list[Any]) -> bool:
        return self._place >= len(actions) or actions[self._place] is not self


class _Entry:
    def __init__(self, iterator: Iterable[Any]) -> None:
        self.iterator = iterator
        self.drawings: list[_Drawing] = []

    def holders(self) -> int:
        return sys.getrefcount(self.iterator)


_ONLY_THE_ENTRY = _Entry(iter([])).holders()


class Drawn(dict[int, _Entry]):
    """What one call has drawn from each iterator, by the iterator's `id`."""

    def __init__(self, body: object) -> None:
        self._body = body

    def listed(self, items: Iterable[Any], draw: Draw, actions: list[Any]) -> list[Any]:
        if isinstance(items, (Sequence, Set, Mapping)):
            return list(draw(items))
        drawings = self.setdefault(id(items), _Entry(items)).drawings
        undone = next((it for it in drawings if it.is_undone(actions)), None)
        if undone:
            drawings.remove(undone)
        drawings.append(drawing := _Drawing(actions))
        fresh = list(draw(items))
        drawing.items = self._after(undone, items, fresh) if undone else fresh
        return list(drawing.items)

    def _after(self, undone: _Drawing, iterator: Iterable[Any], fresh: list[Any]) -> list[Any]:
        is_operation = isinstance(getattr(self._body, "__self__", None), Handle)
        is_spent = is_operation or type(iterator).__module__ in _NEVER_REFILLED
        if is_spent and undone.items is not None:
            return fresh or undone.items
        if undone.items is not None and (fresh or not undone.items):
            return fresh
        raise Misuse("an attempt or a branch that was undone has used this iterator; pass a list")

    def for_next_attempt(self) -> Drawn:
        """A call may retry for ever, and each attempt may make new iterators."""
        if self:
            self.forget_unreachable()
        return self

    def forget_unreachable(self) -> None:
        """Lets go of the iterators that the body made, which may hold its `tx`."""
        for key, entry in list(self.items()):
            if entry.holders() <= _ONLY_THE_ENTRY:
                del self[key]

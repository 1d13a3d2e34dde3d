"""Iterators that are given to operations.

An iterator gives its items only once, but a body may run many times. So a call keeps what an
operation has drawn from an iterator, and gives the same items to each later operation that is given
that iterator. It behaves as a list would.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterable, Iterator

from ._errors import Misuse
from ._typing import Any

#: How an operation goes through what it is given.
Draw = Callable[[Any], Iterator[Any]]


class _Entry:
    __slots__ = ("items", "iterator")

    def __init__(self, iterator: Iterator[Any]) -> None:
        self.iterator = iterator
        #: None if the iterator raised an error before its end.
        self.items: list[Any] | None = None

    def holders(self) -> int:
        return sys.getrefcount(self.iterator)


_ONLY_THE_ENTRY = _Entry(iter([])).holders()


class Drawn(dict[int, _Entry]):
    """What one call has drawn from each iterator, by the iterator's `id`."""

    def listed(self, items: Iterable[Any], draw: Draw) -> list[Any]:
        if not isinstance(items, Iterator):
            return list(draw(items))
        if (entry := self.get(id(items))) is None:
            entry = self[id(items)] = _Entry(items)
            entry.items = list(draw(items))
        if entry.items is None:
            raise Misuse("this iterator failed part of the way, earlier in the same call")
        return list(entry.items)

    def forget_unreachable(self) -> None:
        """Lets go of the iterators that the body made, which may hold its `tx`."""
        for key, entry in list(self.items()):
            if entry.holders() <= _ONLY_THE_ENTRY:
                del self[key]

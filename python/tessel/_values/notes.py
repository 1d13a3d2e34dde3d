"""Notes on objects that can have neither attributes nor weak references, such as times."""

from __future__ import annotations

import sys

from .._typing import Any


class Notes(dict[int, tuple[Any, ...]]):
    """By its id, each object followed by its note.

    The objects that only this refers to are removed whenever it has doubled.
    """

    _sweep_at = 1024

    def put(self, subject: Any, *note: Any) -> None:
        if len(self) >= self._sweep_at:
            unused = _count_references((object(),))
            for key, entry in self.copy().items():
                if _count_references(entry) <= unused:
                    self.pop(key, None)
            self._sweep_at = 1024 + 2 * len(self)
        self[id(subject)] = subject, *note


def _count_references(entry: tuple[Any, ...]) -> int:
    return sys.getrefcount(entry[0])

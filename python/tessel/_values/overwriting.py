"""Keeping a record from replacing a stored one that has fields which its type lacks.

Only a type that this process has seen to lack some is checked, since that takes a read.
"""

from __future__ import annotations

from .._running import is_from_signal
from .._typing import Any
from .hints import fields_of
from .parts import walk
from .reading import revive
from .unknown import Trial, class_of, lacking, layout_of, marked_kinds, outdated_kinds, refusal


def may_drop(value: Any) -> bool:
    """Whether what `value` replaces must first be read."""
    if class_of(value) in outdated_kinds:
        return True
    return bool(marked_kinds) and not marked_kinds.isdisjoint(map(class_of, walk(value)))


class Loss:
    """What a value's write could drop. The value may be changed once this has been made."""

    def __init__(self, value: Any, hint: Any) -> None:
        self._hint, self._kind, self._layout = hint, class_of(value), layout_of(value)
        self._marked = marked_kinds & set(map(class_of, walk(value))) if marked_kinds else ()

    def if_written_over(self, stored: Any) -> str | None:
        """Why the value may not replace a stored one, if there is a reason."""
        trial = Trial()
        try:
            return self.if_it_replaces(revive(stored, self._hint))
        except Exception as error:
            if is_from_signal(error):
                raise
            return None  # The stored value is of another type, which the program means to replace.
        finally:
            trial.discard()

    def if_it_replaces(self, old: Any) -> str | None:
        """The same, for a value that has been read."""
        if class_of(old) is self._kind and layout_of(old):
            kept = fields_of(self._kind) | self._layout
            if names := [it for it in layout_of(old) if it not in kept]:
                return refusal(self._kind, names)
        parts = walk(old) if self._marked else ()
        partial = (it for it in parts if class_of(it) in self._marked and lacking(it))
        return next((refusal(class_of(it), lacking(it)) for it in partial), None)

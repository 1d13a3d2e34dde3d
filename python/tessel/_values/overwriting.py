"""Keeping a new dataclass from replacing a stored one that has fields which its class lacks.

Only a class that this process has seen to lack some is checked, since that takes a read.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator

from .. import _native
from .._running import is_from_signal
from .._typing import Any
from .hints import fields_of, is_dataclass, is_plain_type
from .parts import attributes_of, held_by, walk
from .reading import revive
from .unknown import class_of, layout_of, marked_kinds, outdated_kinds, refusal


class Loss:
    """What a value's write could drop. The value may be changed once this has been made."""

    def __init__(self, new: Any, hint: Any) -> None:
        self._new, self._hint = new, hint

    def if_written_over(self, stored: Any) -> str | None:
        """Why the value may not replace a stored one, if there is a reason."""
        return self.if_it_replaces(read_aside(stored, self._hint))

    def if_it_replaces(self, old: Any) -> str | None:
        """The same, for a value that has been read."""
        return _overwritten(old, self._new)


def possible_loss(value: Any, hint: Any) -> Loss | None:
    """Gives a `Loss` if what `value` replaces must first be read."""
    if hint is None or not outdated_kinds or is_plain_type(hint):
        return None
    new = read_aside(value, hint)  # Plain data may stand for a record.
    return Loss(new, hint) if any(class_of(it) in outdated_kinds for it in walk(new)) else None


def objection_to(value: Any, hint: Any, old: Any) -> str | None:
    """Why `value` may not replace `old`, which has only just been read, if there is a reason."""
    for kind in map(class_of, held_by(read_aside(value, hint))) if marked_kinds else ():
        if kind in marked_kinds:
            return refusal(kind, marked_kinds[kind])
    return loss.if_it_replaces(old) if (loss := possible_loss(value, hint)) else None


def read_aside(value: Any, hint: Any) -> Any:
    """What `value` is read as, with no loss noted. That is None if it is of another type."""
    try:
        return revive(_native.as_stored(value), hint)
    except Exception as error:  # A class's own constructor may raise anything.
        if is_from_signal(error):
            raise
        return None


def _overwritten(old: Any, new: Any) -> str | None:
    """The refusal for a dataclass in `old` whose place has been taken by one with fewer fields.

    Records may also have been moved, removed or changed. So the value must have fewer of those
    fields than it had, the old record must be gone from it, and the other must be new to it.
    """
    if not (suspects := [it for it in _pairs(old, new) if _dropped(*it)]):
        return None
    lost = _unknown_fields(old) - _unknown_fields(new)
    before, after = (Counter(map(_text, _dataclasses(it))) for it in (old, new))
    for record, other in suspects:
        names = [it for it in _dropped(record, other) if lost[class_of(record), it]]
        was, now = _text(record), _text(other)
        if names and after[was] < before[was] and after[now] > before[now]:
            return refusal(class_of(record), names)
    return None


def _pairs(old: Any, new: Any) -> Iterator[tuple[Any, Any]]:
    """Each dataclass in `old` that has unknown fields, with that of its class in its place."""
    if class_of(old) is not class_of(new):
        return
    if layout_of(old):
        yield old, new
    old, new = attributes_of(old), attributes_of(new)
    if isinstance(old, dict) and isinstance(new, dict):
        for key in filter(new.__contains__, old):
            yield from _pairs(old[key], new[key])
    elif isinstance(old, (list, tuple)) and isinstance(new, (list, tuple)):
        for items in zip(old, new, strict=False):
            yield from _pairs(*items)


def _dropped(record: Any, other: Any) -> list[Any]:
    kept = fields_of(class_of(other)) | layout_of(other)
    return [it for it in layout_of(record) if it not in kept]


def _dataclasses(value: Any) -> Iterator[Any]:
    return (it for it in walk(value) if is_dataclass(type(it)))


def _unknown_fields(value: Any) -> Counter[Any]:
    return Counter((class_of(it), name) for it in _dataclasses(value) for name in layout_of(it))


def _text(record: Any) -> str:
    return repr((class_of(record), layout_of(record), attributes_of(record)))

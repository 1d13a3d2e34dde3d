"""Keeping the fields of a stored record that the reader's dataclass does not have.

A newer program may have added them, and an older one must not drop them when it writes the record
back. Such a record is read as an instance of a subclass that is made for it and holds those fields.
They live in the class because that is all that `dataclasses.replace` carries over.
The class is remembered, so that `overwriting` can keep a new record from replacing such a one.

A pydantic model has no such place, unless it has `extra="allow"`. Once this process has read a
class without some stored fields, it writes no record of that class, as in Rust, Go and Java.

A reading may also change a value, as a validator or an enum's `_missing_` does. A rewrite in place
keeps the stored one (`unchanged`). So such a class is refused only where it would store the value
that it has made. `losses` notes both kinds of loss here, and `guard` refuses the writes.
"""

from __future__ import annotations

import operator
from collections import abc

from .._typing import Any

#: The dataclasses that this process has read with unknown fields.
outdated_kinds: set[type] = set()
#: The classes that it has read without some stored fields, and the names of those.
marked_kinds: dict[type, list[Any]] = {}
#: The classes whose reading has changed a value. Each has what a write would do, by the hash of
#: the texts of the value's key and of the value that was made.
changed_kinds: dict[type, dict[int, str]] = {}
#: Stands for the key of a changed value that may have been moved anywhere, and for a value that
#: lacks the same part however it is changed further.
ANY = object()
#: Stands for the key of a stored item that a set has merged with an equal one.
MERGED = object()
#: How many of a class's changes are described, and how many are told apart. Each of the others
#: stands for any value under its key, which bounds the memory.
_DESCRIBED_CHANGES, _MOST_CHANGES = 1000, 1_000_000
#: How many fields a refusal names.
_NAMED = 5


def with_unknown(record: Any, layout: dict[Any, Any]) -> Any:
    """Makes `record` carry unknown fields. `layout` has every stored field, in the stored order."""
    kind: Any = type(record)
    outdated_kinds.add(kind)
    namespace = {
        "__slots__": (),
        "__module__": kind.__module__,
        "__qualname__": kind.__qualname__,
        "__reduce__": lambda self: (with_unknown, (_without_unknown(self), layout)),
        "_tessel_layout": layout,
    }
    # A dataclass compares itself only with instances of its very own class.
    if kind.__eq__ is not object.__eq__:
        for name in ("__eq__", "__lt__", "__le__", "__gt__", "__ge__"):
            namespace[name] = _comparison(name)
        namespace["__hash__"] = kind.__hash__
    object.__setattr__(record, "__class__", type(kind)(kind.__name__, (kind,), namespace))
    return record


def layout_of(record: Any) -> dict[Any, Any]:
    """What `with_unknown` was given for this record. It is empty for any other value."""
    return getattr(type(record), "_tessel_layout", {})


def has_layout(kind: type) -> bool:
    """Whether `with_unknown` made this class."""
    return hasattr(kind, "_tessel_layout")


def class_of(value: Any) -> Any:
    """Its class as the program declared it."""
    return type(value).__base__ if layout_of(value) else type(value)


class _Partial:
    """The mark. It is among a model's attributes, so a pickle tells another process of the loss."""

    def __init__(self, kind: type, names: list[Any]) -> None:
        self.kind, self.names = kind, names
        mark_class(kind, names)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Partial, (self.kind, self.names)


def mark(record: Any, names: list[Any]) -> None:
    """Keeps a record's class from being written, since the record lacks these stored fields."""
    attributes = (
        getattr(record, "__dict__", {}) if hasattr(record, "__pydantic_validator__") else {}
    )
    earlier = getattr(attributes.get("_tessel_partial"), "names", [])
    attributes["_tessel_partial"] = _Partial(class_of(record), [*earlier, *names][:_NAMED])


def mark_class(kind: type, names: list[Any]) -> None:
    known = marked_kinds.get(kind, [])
    marked_kinds[kind] = [*known, *(it for it in names if it not in known)][:_NAMED]


def note_change(kind: type, key: Any, made: Any, harm: str) -> None:
    """Keeps a class from being written with the value that its reading has `made` under `key`."""
    changes = changed_kinds.setdefault(kind, {})
    place, text = (it if it is ANY else repr(it) for it in (key, made))
    if len(changes) >= _MOST_CHANGES and hash((place, text)) not in changes:
        place, text = place if len(changes) < _MOST_CHANGES + _DESCRIBED_CHANGES else ANY, ANY
    if len(changes) >= _DESCRIBED_CHANGES:
        harm = "store a value that its reading has changed"
    changes.setdefault(hash((place, text)), harm)


def harm_of_change(kind: type, place: Any, text: str) -> str | None:
    """What `note_change` was told of a value, given its text and that of its key."""
    changes = changed_kinds[kind]
    return changes.get(hash((place, text))) or changes.get(hash((place, ANY)))


def has_met_newer_values() -> bool:
    """Until it has, no write of this process needs a guard."""
    return bool(outdated_kinds or marked_kinds or changed_kinds)


def refusal(kind: type, names: abc.Iterable[Any]) -> str:
    """Why a record of this class is not written."""
    listed = ", ".join(f"`{it}`" for it in list(dict.fromkeys(map(str, names)))[:_NAMED])
    advice = "keep them with `dataclasses.replace`"
    if kind in marked_kinds and hasattr(kind, "__pydantic_validator__"):
        advice = 'add `model_config = ConfigDict(extra="allow")` to it'
    elif kind in marked_kinds:
        advice = "read them as a type which keeps them"
    return (
        f"this would drop the stored fields that {kind.__qualname__} lacks ({listed}); {advice}, "
        "or call `tx.drop_unknown_fields()` first"
    )


def _without_unknown(value: Any) -> Any:
    if not layout_of(value):
        return value
    plain = object.__new__(class_of(value))
    for name in (*value.__dataclass_fields__, *getattr(value, "__dict__", ())):
        if hasattr(value, name):
            object.__setattr__(plain, name, getattr(value, name))
    return plain


def _comparison(name: str) -> Any:
    def compare(a: Any, b: Any) -> Any:
        # Two such records must stay two in a set, or writing the set back would lose one.
        if name == "__eq__" and layout_of(b) and layout_of(a) != layout_of(b):
            return False
        return getattr(operator, name)(_without_unknown(a), _without_unknown(b))

    return compare

"""Keeping the fields of a stored record that the reader's dataclass does not have.

A newer program may have added them, and an older one must not drop them when it writes the record
back. Such a record is read as an instance of a subclass that is made for it and holds those fields.
They live in the class because that is all that `dataclasses.replace` carries over.
The class is remembered, so that `overwriting` can keep a new record from replacing such a one.

A pydantic model has no such place, unless it has `extra="allow"`. Once this process has read a
class without some stored fields, it writes no record of that class, as in Rust, Go and Java.
Pydantic leaves out the unknown fields of a dataclass, so no model may be written with one.
"""

from __future__ import annotations

import operator
from collections import abc
from contextvars import ContextVar

from .._errors import Misuse
from .._running import running
from .._typing import Any
from .serializers import serialized_fields

#: The dataclasses that this process has read with unknown fields.
outdated_kinds: set[type] = set()
#: The pydantic classes that it has read with a loss, and the fields that they lacked.
marked_kinds: dict[type, list[Any]] = {}
#: Where a reading notes such classes. Inside a `Trial` it is not yet the process's own dict.
_notes: ContextVar[dict[type, list[Any]]] = ContextVar("notes", default=marked_kinds)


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
        _notes.get().setdefault(kind, names)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Partial, (self.kind, self.names)


def mark_model(model: Any, names: list[Any]) -> None:
    """Keeps a pydantic record's class from being written, since it lacks these stored fields."""
    mark = _Partial(type(model), [*lacking(model), *names])
    getattr(model, "__dict__", {})["_tessel_partial"] = mark


def lacking(value: Any) -> list[Any]:
    """The stored fields that a marked record lacks."""
    mark = getattr(value, "__dict__", {}).get("_tessel_partial")
    return mark.names if mark else []


def refusal(kind: type, names: abc.Iterable[Any]) -> str:
    """Why a record of this class is not written."""
    listed = ", ".join(f"`{it}`" for it in list(dict.fromkeys(names))[:5])
    advice = "keep them with `dataclasses.replace`"
    if kind in marked_kinds:
        advice = 'add `model_config = ConfigDict(extra="allow")` to it'
    return (
        f"this would drop the stored fields that {kind.__qualname__} lacks ({listed}); {advice}, "
        "or call `tx.drop_unknown_fields()` first"
    )


def must_keep_fields() -> bool:
    """Whether this is in an attempt that has not called `drop_unknown_fields`."""
    return (tx := running.get()) is not None and not (tx._root or tx)._may_drop


def check_unmarked(value: Any) -> None:
    """Fails if this process has read the class of `value` with a loss."""
    if marked_kinds and (kind := class_of(value)) in marked_kinds and must_keep_fields():
        raise Misuse(refusal(kind, marked_kinds[kind]))


class Trial:
    """A reading whose result the program may not get. Its losses count only if it calls `keep`."""

    def __enter__(self) -> Trial:
        self.losses: dict[type, list[Any]] = {}
        self._outer, self._token = _notes.get(), _notes.set(self.losses)
        return self

    def __exit__(self, *_: object) -> None:
        _notes.reset(self._token)

    def keep(self, given: abc.Iterable[Any]) -> None:
        """`given` has the values that the program does get."""
        for it in filter(lacking, given if self.losses else ()):
            self._outer.setdefault(class_of(it), lacking(it))


def check_models(value: Any, *, is_serialized: bool = False, seen: Any = None) -> None:
    """Fails if `value` has a model of a class that this process has read with a loss.

    It also fails for a dataclass with unknown fields, unless the program's own serializer stores
    that. The serializer may have added them itself, and reading has marked the model if not.
    """
    if not (marked_kinds or outdated_kinds) or not must_keep_fields():
        return
    check_unmarked(value)
    if layout_of(value) and not is_serialized:
        raise Misuse(
            f"a pydantic model would drop the stored fields that {type(value).__qualname__} does "
            'not have; keep them by making that a model with `extra="allow"`, or call '
            "`tx.drop_unknown_fields()` first"
        )
    if isinstance(value, dict):
        parts: Any = value.values()
    elif isinstance(value, (list, tuple, set, frozenset)):
        parts = value
    elif hasattr(value, "__pydantic_root_model__"):
        kind: Any = type(value)
        seen = seen or set()
        if (id(value), is_serialized) in seen:
            return  # An excluded field may lead back to the model's parent.
        seen.add((id(value), is_serialized))
        for name, part in vars(value).items():
            has_serializer = is_serialized or name in serialized_fields(kind)
            check_models(part, is_serialized=has_serializer, seen=seen)
        return
    else:
        parts = (getattr(value, name, None) for name in getattr(value, "__dataclass_fields__", ()))
    for part in parts:
        check_models(part, is_serialized=is_serialized, seen=seen)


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

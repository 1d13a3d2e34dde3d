"""Keeping the fields of a stored record that the reader's dataclass does not have.

A newer program may have added them, and an older one must not drop them when it writes the record
back. Such a record is read as an instance of a subclass that is made for it and holds those fields.
They live in the class because that is all that `dataclasses.replace` carries over.

A pydantic model has no such place, so an attempt that has read one without some of its fields is
not allowed to write that model.
"""

from __future__ import annotations

import operator

from ._errors import Misuse
from ._running import running
from ._typing import Any


def with_unknown(record: Any, layout: dict[Any, Any]) -> Any:
    """Makes `record` carry unknown fields. `layout` has every stored field, in the stored order."""
    kind: Any = type(record)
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


def class_of(value: Any) -> Any:
    """Its class as the program declared it."""
    return type(value).__base__ if layout_of(value) else type(value)


def note_model(kind: Any, stored: dict[Any, Any]) -> None:
    """Notes in the running attempt if reading `stored` as this pydantic model skips a field."""
    tx = running.get()
    if tx is None or kind.model_config.get("extra") == "allow":
        return
    # A validator or serializer of the whole model sees every field, and may give them other names.
    hooks = kind.__pydantic_decorators__
    sees_all = any(it.info.mode != "after" for it in hooks.model_validators.values())
    if not sees_all and not hooks.model_serializers and stored.keys() - kind.model_fields.keys():
        tx._read_with_unknown[kind] = kind


def check_models(value: Any) -> None:
    """Fails if `value` has a model of a class that the running attempt read without a field."""
    tx = running.get()
    if tx is None or not tx._read_with_unknown:
        return
    if type(value) in tx._read_with_unknown:
        raise Misuse(
            f"this would drop the stored fields that {type(value).__qualname__} does not have; "
            'keep them with `extra="allow"`, or drop them by writing its `model_dump()` to `.of()`'
        )
    if isinstance(value, dict):
        parts: Any = value.values()
    elif isinstance(value, (list, tuple, set, frozenset)):
        parts = value
    elif hasattr(value, "__pydantic_root_model__"):
        parts = vars(value).values()
    else:
        parts = (getattr(value, name, None) for name in getattr(value, "__dataclass_fields__", ()))
    for part in parts:
        check_models(part)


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

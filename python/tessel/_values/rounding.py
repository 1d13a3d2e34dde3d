"""Refusing to read an integer as a float that cannot hold it."""

from __future__ import annotations

from collections import Counter, abc, deque

from .._errors import WrongType
from .._typing import Any
from .caches import per_type
from .codecs import mark_of_codec
from .hints import (
    COLLECTIONS,
    SCALARS,
    fields_of,
    is_dataclass,
    is_enum,
    is_model,
    is_record,
    pydantic_fields,
)
from .parts import attributes_of, by_field, walk
from .unknown import class_of


def unrounded(stored: Any, made: Any) -> Any:
    """Returns `made`, unless it has a float that was rounded from an integer in `stored`."""
    if not _may_round(stored) or (number := _rounded(stored, made)) is None:
        return made
    records = (
        it for it in pairs_of(stored, made) if is_model(type(it[1])) or is_record(type(it[1]))
    )
    if all(_restore_defaults(*it) for it in records) and _rounded(stored, made) is None:
        return made
    raise WrongType(
        f"{number} would be rounded if it were read as a float; use `int` or `int | float`"
    )


def _may_round(stored: Any) -> bool:
    """A quick test, which is false for most flat records. A float holds any smaller integer."""
    for it in stored.values() if type(stored) is dict else [stored]:
        if type(it) is int:
            if abs(it) > 2**53:
                return True
        elif not (type(it) in SCALARS or _holds_no_integer(type(it))):
            return True
    return False


@per_type
def _holds_no_integer(kind: type) -> bool:
    return bool(is_enum(kind) or mark_of_codec(kind))


def _restore_defaults(stored: Any, made: Any) -> bool:
    """Undoes the rounding in each field of a record that may have been written with its default.

    Pydantic does not validate a default, so a float field may hold one such as `sys.maxsize`, or
    whatever a factory such as `time.time_ns` gave. Returns false if another field has changed, as
    that may have been derived from the float.
    """
    given, kind = by_field(stored, made), class_of(made)
    for name, field in (fields_of(kind) | pydantic_fields(kind)).items():
        it, held = given.get(name), getattr(made, name, None)
        if _rounded(it, held) and (callable(field.default_factory) or it == field.default):
            if _as_floats(it) == _as_floats(held):
                object.__setattr__(made, name, it)
    fields = by_field(made, made)
    plain = {name: it for name, it in given.items() if type(it) in (bool, int, float, str)}
    return all(fields.get(name, it) == it or it != it for name, it in plain.items())  # NaN.


def _rounded(stored: Any, made: Any) -> int | None:
    """An integer in `stored` that was rounded to a float in `made`, if there is one."""
    for it, held in pairs_of(stored, made):
        # A subclass, such as NumPy's, may round an integer to compare with it.
        if type(it) is int and isinstance(held, (float, complex)):
            if it != complex(held) == float(it):
                return it
    return None


def pairs_of(stored: Any, made: Any, within: tuple[int, ...] = ()) -> abc.Iterator[tuple[Any, Any]]:
    """`stored` and each of its parts, with what that became in `made`, unless it was left alone."""
    if made is stored or id(made) in within:
        return
    yield stored, made
    parts: list[tuple[Any, Any]] = []
    if is_model(type(made)) or is_dataclass(type(made)):
        parts = [(attributes_of(stored), attributes_of(made))]
    elif isinstance(stored, dict) and isinstance(made, dict):
        parts = [(it, made.get(key)) for key, it in stored.items()]
        parts.append((set(stored), set(made)))
    elif isinstance(made, (set, frozenset)) and stored != made:
        # Items in no order cannot be paired. An integer that is gone is paired with its float.
        before, after = (
            Counter(it for it in walk(side) if isinstance(it, (int, float, complex)))
            for side in (stored, made)
        )
        parts = [(it, float(it)) for it in before - after if type(it) is int and float(it) in after]
    elif isinstance(stored, (list, tuple, deque)) and isinstance(made, (list, tuple, deque)):
        parts = list(zip(stored, made, strict=False))
    for part in parts:
        yield from pairs_of(*part, (*within, id(made)))


def _as_floats(value: Any) -> Any:
    """What a value would be if all its integers were rounded."""
    if isinstance(value, dict):
        return dict(map(_as_floats, value.items()))
    if type(value) in COLLECTIONS:
        return type(value)(map(_as_floats, value))
    return float(value) if type(value) is int else value

"""Bounds on a field that a pydantic model's own serializer stores in another form."""

from __future__ import annotations

from collections.abc import Callable

from .._native import as_stored
from .._running import is_from_signal
from .._typing import Any
from .hints import SCALARS, is_model
from .overwriting import read_aside


def serialized(bound: Any, kind: type, name: str) -> Any:
    """What stands for a bound among this field's stored values, or None if it needs no serializer.

    A bound that is plain data stands for the stored form already.
    """
    is_plain = type(bound) in SCALARS or isinstance(bound, (list, tuple))
    if is_plain or not is_model(kind):
        return None
    return _unless_it_fails(lambda: _place_of(bound, kind, name))


def _place_of(bound: Any, model: Any, name: str) -> Any:
    stored = _dumped(bound, model, name)
    if stored == as_stored(bound):
        return None
    spelled = read_aside(stored, type(bound))
    if spelled not in (None, bound) and _dumped(spelled, model, name) == stored:
        return None  # The serializer only rounds, which must not move the bound.
    if type(stored) is int:
        # A bound that is finer than the stored unit lies between two whole numbers.
        return stored + (_unless_it_fails(lambda: _excess(bound, stored, model, name)) or 0)
    return stored


def _dumped(value: Any, model: Any, name: str) -> Any:
    record = model.model_construct()
    vars(record)[name] = value
    return as_stored(record.model_dump(include={name}, by_alias=False, warnings=False)[name])


def _excess(bound: Any, stored: int, model: Any, name: str) -> float:
    record = model.model_construct()
    model.__pydantic_validator__.validate_assignment(record, name, stored)
    read = getattr(record, name)
    return 0 if bound == read else 0.5 if bound > read else -0.5


def _unless_it_fails(work: Callable[[], Any]) -> Any:
    """The model's code may raise anything at a bound for another field, or at a partial record."""
    try:
        return work()
    except Exception as error:
        if is_from_signal(error):
            raise
        return None

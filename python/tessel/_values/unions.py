"""Choosing the member of a union that a stored value fits best."""

from __future__ import annotations

import contextlib
import types

from .._errors import WrongType
from .._typing import Any
from . import reading
from .codecs import codec_for
from .hints import (
    COLLECTIONS,
    fields_of,
    hints_of,
    is_enum,
    is_made_from,
    is_model,
    is_record,
    is_required,
    is_typed_dict,
    item_hints,
    loaded,
    split,
)
from .parts import as_dict, typed_parts

_NO_FIT = float("inf")


AMBIGUOUS = "as a stored value does not name its class"


def revive_union(value: Any, members: list[Any]) -> Any:
    """Reads `value` as the union's best-fitting member. No fit, or a tie, is an error."""
    if len(members) == 1:
        return reading.revive(value, members[0])
    best = best_fits(value, members)
    first, *others = (reading.revive(value, member) for member in best)
    if any(
        type(other) is not type(first) or other != first for other in others if other is not first
    ):
        raise WrongType(
            f"{value!r} could be any of {best}, {AMBIGUOUS}; "
            'use dataclasses, each with a field such as `kind: Literal["refund"] = "refund"`'
        )
    return first


def best_fits(value: Any, members: list[Any]) -> list[Any]:
    misfits = [_misfit(value, member) for member in members]
    if min(misfits) == _NO_FIT:
        raise WrongType(f"{value!r} is none of {members}")
    return [it for it, misfit in zip(members, misfits, strict=True) if misfit == min(misfits)]


def _misfit(value: Any, hint: Any) -> float:
    """How unlike a stored value is to one of the type `hint`, from 0 to `_NO_FIT`."""
    kind, parts = split(hint)
    if kind is types.UnionType:
        return 0 if type(value) in parts else min(_misfit(value, part) for part in parts)
    if kind is loaded("typing", "Literal"):
        fits = any(reading.is_stored_as(it, value) for it in parts)
    elif not isinstance(kind, type) or kind in (object, loaded("typing", "Any")):
        fits = True
    elif is_record(kind) and not codec_for(kind):
        return _record_misfit(value, kind, parts)
    elif is_enum(kind) or is_model(kind) or codec_for(kind):
        fits = False
        with contextlib.suppress(WrongType):
            fits = reading.revive(value, kind) is not None
    elif issubclass(kind, dict) and isinstance(value, dict):
        if is_typed_dict(kind):
            if not vars(kind)["__required_keys__"] <= value.keys() <= hints_of(kind).keys():
                return _NO_FIT
        return sum(_misfit(*it) for it in typed_parts(value, kind, parts))
    elif issubclass(kind, COLLECTIONS) and isinstance(value, (list, tuple)):
        hints = item_hints(len(value), kind, parts)
        return sum(map(_misfit, value, hints)) if len(hints) == len(value) else _NO_FIT
    else:
        fits = kind in type(value).__mro__ or is_made_from(kind, value)
    return 0 if fits else _NO_FIT


def _record_misfit(value: Any, kind: Any, parts: tuple[Any, ...]) -> float:
    """The names of the fields count for more than their types, which Python does not enforce."""
    stored, hints, fields = as_dict(value), hints_of(kind, parts), fields_of(kind)
    if stored is None:
        return _NO_FIT
    misfits = {name: _misfit(stored[name], hints.get(name)) for name in fields if name in stored}
    tags = [name for name in misfits if split(hints.get(name))[0] is loaded("typing", "Literal")]
    # With no tag, unknown fields could as well mean a member that a newer program has added.
    is_other = any(misfits[name] for name in tags) if tags else len(stored) > len(misfits)
    missing = [field for name, field in fields.items() if name not in stored]
    if is_other or any(map(is_required, missing)):
        return _NO_FIT
    return len(missing) + sum(min(it, 1) for it in misfits.values()) / (len(misfits) + 1)

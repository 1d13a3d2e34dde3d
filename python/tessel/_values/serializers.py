"""Where a pydantic model's own serializers decide how its fields are stored.

Such a field's stored form may look like the usual form of another value, as 150 cents look like the
decimal 150. Only the program's validators know better. So a reading of the field is tested by
storing it again.
"""

from __future__ import annotations

import functools
from collections import abc, namedtuple

from .. import _native
from .._typing import Any
from .aliases import fields_of, parts_of

#: How many flaws of each kind a reading has, from the worst kind to the mildest. A mistyped part is
#: not of its declared type. The others are ways in which the value differs if it is stored again.
Flaws = namedtuple("Flaws", ["changed", "mistyped", "lost", "harmless"])
CHANGED, MISTYPED, LOST, HARMLESS = range(4)
_CONVERTERS = ("function-before", "function-wrap", "function-plain")


@functools.lru_cache(maxsize=1024)
def serialized_fields(kind: Any) -> list[str]:
    """The fields that have a serializer. A nested model answers for its own fields.

    A serializer of the whole model counts only where a validator or a dataclass's aliases might
    undo it, since to test it is slow. A validator of the whole model counts for every field.
    """
    serialized, validated, with_dataclass, seen = set(), set(), set(), set()
    definitions: dict[str, Any] = {}
    pending: list[Any] = [(dict(kind.__pydantic_core_schema__), None)]
    while pending:
        node, owner = pending.pop()
        if isinstance(node, (list, tuple)):
            pending += [(it, owner) for it in node]
        if not isinstance(node, dict) or (id(node), owner) in seen:
            continue
        seen.add((id(node), owner))
        if owner and node.get("type") == "model":
            continue
        definitions |= {it["ref"]: it for it in node.get("definitions", ())}
        if _changes_form(node.get("serialization", {})) or node.get("type") == "json":
            serialized.add(owner)
        if node.get("type") in _CONVERTERS or node.get("custom_init"):
            validated.add(owner)
        if node.get("type") == "dataclass":
            with_dataclass.add(owner)
        owner = "root" if node.get("root_model") else owner
        pending += [(it, owner or name) for name, it in fields_of(node).items()]
        if node.get("type") == "named-tuple":  # Its fields are stored in order, and not by name.
            pending.append((node["fields"], owner))
        pending += [(it, owner) for it in parts_of(node, definitions)]
    if None in validated:
        validated.update(kind.model_fields)
    if None in serialized:
        serialized |= validated | with_dataclass
    return [name for name in kind.model_fields if name in serialized]


def _changes_form(schema: dict[str, Any]) -> bool:
    """Whether a serializer may do so. Of pydantic's own, only those such as `Base64Bytes`'s do."""
    module = getattr(schema.get("function"), "__module__", None) or ""
    is_used = "function" in schema and not schema.get("when_used", "").startswith("json")
    return is_used and (module == "pydantic.types" or module.partition(".")[0] != "pydantic")


def differences(model: Any, stored: dict[str, Any]) -> dict[str, Flaws]:
    """How many differences of each kind these fields would have if `model` were written."""
    if not stored:
        return {}
    is_root = model.__pydantic_root_model__
    only = None if is_root or model.__pydantic_decorators__.model_serializers else set(stored)
    try:
        again = model.model_dump(include=only, by_alias=False, round_trip=True, warnings=False)
        again = _native.as_stored({"root": again} if is_root else again)
        found = {name: list(_compare_at(name, stored, again)) for name in stored}
    except Exception:  # A serializer may fail in any way on a value that was read wrongly.
        if len(stored) > 1:
            return {name: differences(model, {name: it})[name] for name, it in stored.items()}
        found = {name: [CHANGED] for name in stored}
    return {name: Flaws(*map(it.count, range(len(Flaws._fields)))) for name, it in found.items()}


def _compare_at(key: Any, stored: dict[Any, Any], again: dict[Any, Any]) -> abc.Iterable[int]:
    return _compare(stored[key], again[key]) if key in again else [LOST]


def _compare(stored: Any, again: Any) -> abc.Iterator[int]:
    if stored == again:
        return
    if isinstance(stored, dict) and isinstance(again, dict):
        yield from (HARMLESS for key in again if key not in stored)  # A record has gained a field.
        for key in stored:
            yield from _compare_at(key, stored, again)
    elif isinstance(stored, list) and isinstance(again, list) and len(stored) == len(again):
        if sorted(map(repr, stored)) == sorted(map(repr, again)):
            yield HARMLESS  # A set has no order.
        else:
            for pair in zip(stored, again, strict=True):
                yield from _compare(*pair)
    elif isinstance(stored, (int, float)) and isinstance(again, float):
        # To scale a float and back may round it. NaN is equal only as text.
        is_close = abs(stored - again) <= abs(stored) * 1e-12 or repr(stored) == repr(again)
        yield HARMLESS if is_close else CHANGED
    else:
        yield CHANGED

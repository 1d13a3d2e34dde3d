"""Where a pydantic record's aliases get in the way of reading it by its fields' names.

One setting says whether pydantic uses aliases, both for a record and for all the parts that it
validates with it. The class's core schema lists those parts.
"""

from __future__ import annotations

import functools
from collections import abc

from .._typing import Any

#: These keys of a schema hold nothing that is used to validate.
_SKIPPED = (
    *("default", "metadata", "serialization", "config", "definitions", "computed_fields"),
    "custom_error_context",
)
_BY_NAME = ("validate_by_name", "populate_by_name")

#: Where a schema is: under which field of the outermost record, whether the program's own code has
#: started a new validation on the way, and whether inside a part that is not validated again.
_Place = tuple[str | None, bool, bool]


class Aliased:
    """A field that has an alias, in a record or in any of its parts."""

    def __init__(self, name: str, fields: dict[str, Any], place: _Place, config: Any) -> None:
        self.name = name
        owner, is_restarted, in_instance = place
        #: The field of the outermost record that is or holds this one.
        self.owner = owner or name
        self.is_nested = owner is not None
        #: Pydantic leaves a part alone that is given as an instance, unless it is told otherwise.
        self.is_always_validated = not in_instance
        #: A class's own `__init__` starts a new validation, which is not told to take names.
        self.takes_name = not is_restarted or any(map(config.get, _BY_NAME))
        alias = fields[name]["validation_alias"]  # It is a key, a path, or a list of paths.
        paths = [[alias]] if isinstance(alias, str) else alias
        paths = paths if isinstance(paths[0], list) else [paths]
        #: The keys under which pydantic looks for the value, besides taking it by its name.
        self.keys = {path[0] for path in paths if path != [name]}
        self._names_a_field = not self.keys.isdisjoint(fields)

    def clashes(self, dicts: list[dict[Any, Any]]) -> bool:
        """Whether the alias is a field's name, or is a key beside this field in any of `dicts`."""
        return self._names_a_field or any(
            self.name in it and not it.keys().isdisjoint(self.keys) for it in dicts
        )


@functools.lru_cache(maxsize=1024)
def aliased_fields(kind: Any, has_own_init: bool, under: str | None = None) -> list[Aliased]:
    """The fields with aliases in `kind`, and in those of its parts that are always validated.

    With `under`, it gives those in the other parts of that one field instead. There may be
    thousands, and they matter only if such a part is given as a dict and not as an instance.
    """
    found, seen = [], set()
    definitions: dict[str, Any] = {}
    pending: list[Any] = [(dict(kind.__pydantic_core_schema__), (None, has_own_init, False), {})]
    while pending:
        node, place, config = pending.pop()
        if isinstance(node, (list, tuple)):
            pending += [(it, place, config) for it in node]
        if not isinstance(node, dict) or (id(node), place) in seen:
            continue
        seen.add((id(node), place))
        definitions |= {it["ref"]: it for it in node.get("definitions", ())}
        config, fields = node.get("config", config), fields_of(node)
        place = _inside(node, place, config)
        if place[0] not in (None, under) and (under or place[2]):
            continue
        for name, field in fields.items():
            pending.append((field, (place[0] or name, *place[1:]), config))
            if field.get("validation_alias"):
                found.append(Aliased(name, fields, place, config))
        pending += [(it, place, config) for it in parts_of(node, definitions)]
    return [it for it in found if it.keys and not (under and it.is_always_validated)]


def _inside(node: dict[str, Any], place: _Place, config: Any) -> _Place:
    owner, is_restarted, in_instance = place
    if owner and node.get("type") in ("model", "dataclass"):
        in_instance |= (config | node).get("revalidate_instances") != "always"
    if node.get("root_model"):
        owner = owner or "root"
    is_wrapped = node.get("type") == "function-wrap" and _wrapping_forgets_names()
    return owner, is_restarted or node.get("custom_init", False) or is_wrapped, in_instance


@functools.cache
def _wrapping_forgets_names() -> bool:
    """Whether a wrap validator's handler starts a new validation too, as in pydantic 2.12."""
    from pydantic_core import SchemaValidator, core_schema

    field = core_schema.typed_dict_field(core_schema.int_schema(), validation_alias="alias")
    record = core_schema.typed_dict_schema({"name": field}, total=False)
    schema = core_schema.no_info_wrap_validator_function(lambda it, handler: handler(it), record)
    try:
        return not SchemaValidator(schema).validate_python({"name": 1}, by_name=True)
    except TypeError:
        return True  # Before 2.11, a validator could not be told to take names at all.


def fields_of(node: dict[str, Any]) -> dict[str, Any]:
    fields = node.get("fields", {})
    if node.get("type") == "dataclass-args":
        return {it["name"]: it for it in fields}
    return fields if isinstance(fields, dict) else {}


def parts_of(node: dict[str, Any], definitions: dict[str, Any]) -> abc.Iterator[Any]:
    """The schemas directly inside `node`, other than those of its fields."""
    for key, part in node.items():
        if key == "schema_ref":
            yield definitions.get(part)
        elif key == "choices" and isinstance(part, dict):
            yield from part.values()
        elif key != "fields" and key not in _SKIPPED:
            yield part

"""A pydantic record of any shape is read as it was written, or is refused with advice.

Each shape combines a kind of record, its aliases, its configuration, code of its own, and a place
inside another record. Every field has a default, so that a lost value would raise no error.
"""

import dataclasses
import itertools
import random
from collections import deque
from typing import Annotated, Generic, NamedTuple, TypeVar

import pydantic
import pytest
from pydantic import AliasChoices, AliasPath, Field
from typing_extensions import TypedDict

import tessel
from tessel._native import as_stored
from tessel._values import revive

T = TypeVar("T")

#: The options of the fields `left` and `right`, and the keys that pydantic then takes them by.
ALIASES = {
    "none": ({}, {}, "left", "right"),
    "plain": ({"alias": "L"}, {"alias": "R"}, "L", "R"),
    "generated": ({}, {}, "LEFT", "RIGHT"),
    "output": ({"serialization_alias": "right"}, {"serialization_alias": "left"}, "left", "right"),
    "choices": ({"validation_alias": AliasChoices("L", "left")}, {}, "L", "right"),
    "path": ({"validation_alias": AliasPath("L", 0)}, {}, "L", "right"),
    "swapped": ({"alias": "right"}, {"alias": "left"}, "right", "left"),
    "shifted": ({"validation_alias": "right"}, {"validation_alias": "R"}, "right", "R"),
    "second choice": ({"validation_alias": AliasChoices("L", "right")}, {}, "L", "right"),
}
CLASHING = ("swapped", "shifted", "second choice")
CONFIGS = {
    "default": {},
    "by name": {"populate_by_name": True},
    "again": {"revalidate_instances": "always"},
    "again by name": {"revalidate_instances": "always", "populate_by_name": True},
    "open": {"revalidate_instances": "always", "extra": "allow", "serialize_by_alias": True},
}
CODE = ("none", "before", "wrap", "text", "renames", "init")
KINDS = ("model", "dataclass", "plain dataclass", "typed dict", "named tuple")
HOLDERS = [
    *itertools.product(("model", "dataclass"), ("none", "wrap", "renames", "init")),
    ("root", "none"),
    ("generic", "none"),
]
#: The type of a field that holds the part, and how to put the part in it and take it out.
PLACES = {
    "bare": (lambda it: it, lambda it: it, lambda it: it),
    "list": (lambda it: list[it], lambda it: [it], lambda it: it[0]),
    "dict": (lambda it: dict[str, it], lambda it: {"key": it}, lambda it: it["key"]),
    "union": (lambda it: it | str | None, lambda it: it, lambda it: it),
    "deque": (lambda it: deque[it], lambda it: [it], lambda it: it[0]),
}


def record(kind, fields, config, code, rename):
    """A class with `fields`, which gives the type and the `Field` of each."""
    body = {"__annotations__": {name: hint for name, (hint, _) in fields.items()}}
    if kind in ("typed dict", "named tuple"):
        hints = {name: Annotated[hint, field] for name, (hint, field) in fields.items()}
        if kind == "named tuple":
            return NamedTuple("Record", list(hints.items()))
        return pydantic.with_config(config)(TypedDict("Record", hints, total=False))
    body |= {name: field for name, (_, field) in fields.items()}
    if kind == "plain dataclass":
        return pydantic.with_config(config)(dataclasses.dataclass(type("Record", (), body)))
    hooks = {
        "before": ("before", lambda cls, given: given),
        "wrap": ("wrap", lambda cls, given, handler: handler(given)),
        "renames": ("before", lambda cls, given: rename(getattr(given, "kwargs", given))),
    }
    if code in hooks:
        body["hook"] = pydantic.model_validator(mode=hooks[code][0])(classmethod(hooks[code][1]))
    if kind == "model":
        base = type("Record", (pydantic.BaseModel,), body | {"model_config": config})
    else:
        base = pydantic.dataclasses.dataclass(type("Record", (), body), config=config)

    class WithInit(base):
        def __init__(self, **given):
            super().__init__(**given)

    return WithInit if code == "init" else base


def part_of(kind, aliases, config, code):
    left, right, left_key, right_key = ALIASES[aliases]
    config = CONFIGS[config] | ({"alias_generator": str.upper} if aliases == "generated" else {})
    hint = Annotated[int, pydantic.PlainSerializer(str)] if code == "text" else int
    has_defaults = kind not in ("typed dict", "named tuple")
    default = {"default": 0} if has_defaults else {}
    fields = {"left": (hint, Field(**default, **left)), "right": (hint, Field(**default, **right))}

    def rename(given):
        if not isinstance(given, dict) or not given.keys() >= {"left", "right"}:
            return given
        value = [given["left"]] if aliases == "path" else given["left"]
        return {left_key: value, right_key: given["right"]}

    return record(kind, fields, config, code, rename)


def holder_of(kind, code, hint):
    if kind == "root":
        return pydantic.RootModel[hint]
    if kind == "generic":

        class Holder(pydantic.BaseModel, Generic[T]):
            held: T
            count: int = Field(0, alias="Count")

        return Holder[hint]

    def rename(given):
        return {name.replace("count", "Count"): it for name, it in given.items()}

    fields = {"held": (hint, Field()), "count": (int, Field(0, alias="Count"))}
    return record(kind, fields, {"populate_by_name": code == "init"}, code, rename)


def outcome(part, holder=None, place="bare"):
    """Reads the stored form of a shape, and says whether it was `right`, `refused` or `wrong`."""
    kind, value = part_of(*part), {"left": 1, "right": 2}
    if part[0] == "named tuple":
        value = [1, 2]
    elif part[3] == "text" and (part[0] == "model" or (holder and holder[0] != "dataclass")):
        value = {"left": "1", "right": "2"}
    as_hint, put, take = PLACES[place]
    if holder:
        kind = holder_of(*holder, as_hint(kind))
        value = put(value) if holder[0] == "root" else {"held": put(value), "count": 3}
    try:
        found = revive(as_stored(value), kind)
    except tessel.WrongType as error:
        return "refused", str(error)
    if holder and holder[0] != "root" and found.count != 3:
        return "wrong", found
    if holder:
        found = take(found.root if holder[0] == "root" else found.held)
    get = dict.get if isinstance(found, dict) else getattr
    return "right" if (get(found, "left"), get(found, "right")) == (1, 2) else "wrong", found


def parts_of(kind):
    has_code = kind in ("model", "dataclass")
    return list(itertools.product([kind], ALIASES, CONFIGS, CODE if has_code else ["none"]))


def check(part, holder=None, place="bare"):
    result, detail = outcome(part, holder, place)
    code = {part[3], holder[1] if holder else "none"}
    # These reach pydantic as they are stored, and not as instances that it would leave alone.
    is_raw = place == "deque" or (part[0], part[3]) == ("dataclass", "text")
    may_refuse = "init" in code or (part[1] in CLASHING and ("renames" in code or is_raw))
    is_advised = result == "refused" and "alias" in detail
    assert result == "right" or (may_refuse and is_advised), (part, holder, place, detail)


@pytest.mark.parametrize("kind", ["model", "dataclass"])
def test_a_record_is_read_as_it_was_written_or_refused(kind):
    for part in parts_of(kind):
        check(part)


@pytest.mark.parametrize("holder", HOLDERS, ids="-".join)
@pytest.mark.parametrize("kind", KINDS)
def test_so_is_a_part_of_another_record(kind, holder):
    # Only a model can read a deque.
    places = [it for it in PLACES if (holder[0], it) != ("dataclass", "deque")]
    shapes = list(itertools.product(parts_of(kind), places))
    for part, place in random.Random(f"{kind} {holder}").sample(shapes, 60):
        check(part, holder, place)


def test_an_extra_does_not_replace_a_field_of_a_dataclass():
    """Pydantic 2.11 gave the stored "1" for 1 here, which is stored the same again."""
    result, detail = outcome(("dataclass", "second choice", "open", "text"), ("model", "init"))
    assert result != "wrong", detail

"""Taking values apart, whether they are stored ones or the program's own."""

from __future__ import annotations

from collections import OrderedDict, abc, defaultdict, deque

from .._running import is_from_signal
from .._typing import Any
from .codecs import codec_for
from .hints import (
    COLLECTIONS,
    SCALARS,
    entry_hints,
    fields_of,
    hints_of,
    is_dataclass,
    is_model,
    is_record,
    item_hints,
    unstored,
)
from .unknown import class_of


class Pairs(abc.Sequence[tuple[Any, Any]]):
    """A stored map that is the key of a dict. It equals the tuple of its entries.

    It is stored as a map again. It is no tuple itself, since pydantic would make it a plain one.
    """

    __slots__ = ("_entries",)

    def __init__(self, entries: tuple[tuple[Any, Any], ...]) -> None:
        self._entries = entries

    def __getitem__(self, index: Any) -> Any:
        return self._entries[index]

    def __len__(self) -> int:
        return len(self._entries)

    def __eq__(self, other: object) -> bool:
        return self._entries == other

    def __lt__(self, other: Any) -> bool:
        return self._entries < tuple(other)

    def __hash__(self) -> int:
        return hash(self._entries)

    def __repr__(self) -> str:
        return f"Pairs({self._entries!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        return Pairs, (self._entries,)


def add_step(error: Exception, step: str) -> None:
    """Notes that `error` is about the part that `step` leads to, such as `.name` or `[0]`."""
    vars(error)["_path"] = step + path_of(error)


def path_of(error: Exception) -> str:
    return vars(error).get("_path", "")


def frozen(value: Any) -> Any:
    """With its lists as tuples, as a key must have had them."""
    return tuple(map(frozen, value)) if isinstance(value, list) else value


def copied(value: Any) -> Any:
    """A stored value may be read twice, and a codec or a validator may edit its input."""
    if (kind := type(value)) in SCALARS:
        return value
    if kind in (dict, OrderedDict, defaultdict):
        copy = value.copy()
        copy.update(zip(value, map(copied, value.values()), strict=True))
        return copy
    if kind in (list, tuple):
        return kind(map(copied, value))
    is_named_tuple = isinstance(value, tuple) and hasattr(kind, "_make") and not codec_for(kind)
    return kind._make(map(copied, value)) if is_named_tuple else value


def typed_parts(value: Any, kind: Any, parts: tuple[Any, ...]) -> abc.Iterable[tuple[Any, Any]]:
    """Each field, key or item of a value that is yet to be stored, with the type to read it as."""
    if is_dataclass(kind) or is_model(kind):
        get: Any = dict.get if isinstance(value, dict) else getattr
        # A field that a model excludes is not stored, and may lead back to the model's parent.
        return [
            (get(value, name, None), hint)
            for name, hint in hints_of(kind, parts).items()
            if not (is_model(kind) and fields_of(kind)[name].exclude)
        ]
    if issubclass(kind, dict) and isinstance(value, dict):
        hints = entry_hints(kind, parts)
        return [it for entry in value.items() for it in zip(entry, hints(entry[0]), strict=True)]
    if issubclass(kind, COLLECTIONS) and isinstance(value, COLLECTIONS):
        return zip(value, item_hints(len(value), kind, parts), strict=False)
    return ()


def as_dict(value: Any) -> dict[Any, Any] | None:
    """A stored record. As the key of a dict, one comes back as `Pairs`."""
    if type(value) is Pairs:
        return dict(value)
    return value if isinstance(value, dict) else None


def given_fields(kind: Any, value: Any) -> dict[Any, Any]:
    """What `value` has for each field, if it is to be made into a `kind`."""
    return (as_dict(value) or {}) if is_record(kind) else {"root": value}


def by_field(value: Any, made: Any) -> dict[Any, Any]:
    """What `value` has for each field of `made`. A `RootModel` has the one field `root`."""
    if getattr(made, "__pydantic_root_model__", False):
        return {"root": value.root if isinstance(value, type(made)) else value}
    return as_dict(attributes_of(value)) or {}


def attributes_of(value: Any) -> Any:
    """What a pydantic model or a dataclass holds. Any other value is returned as it is."""
    kind = type(value)
    if is_model(kind):
        return vars(value) | (value.model_extra or {}) if is_record(kind) else value.root
    if is_dataclass(kind):
        return {name: getattr(value, name, None) for name in fields_of(class_of(value))}
    return value


def walk(value: Any, *, into_models: bool = True, only_stored: bool = False) -> abc.Iterator[Any]:
    """`value` and all that it holds. A record holds a dict of its fields.

    Without `into_models`, it looks only into those models that pydantic validates again. With
    `only_stored`, it passes over what a record does not store.
    """
    pending, seen = [value], {}
    while pending:
        yield (it := pending.pop())
        if isinstance(it, (int, float, str)) or id(it) in seen:
            continue
        seen[id(it)] = it
        if isinstance(it, dict):
            pending += (*it, *it.values())
        elif isinstance(it, (deque, *COLLECTIONS)):
            pending += it
        elif into_models or not is_model(type(it)) or _is_validated_again(it):
            if (fields := attributes_of(it)) is not it:
                if only_stored and (skipped := unstored(type(it))):
                    fields = {name: fields[name] for name in fields.keys() - skipped}
                pending.append(fields)


def held_by(value: Any, *, into_models: bool = True) -> abc.Iterator[Any]:
    """As `walk`, but also through what the program's codecs make of their classes."""
    for it in walk(value, into_models=into_models):
        yield it
        if type(it) not in SCALARS and (codec := codec_for(type(it))) and not codec.is_standard:
            try:
                encoded = codec.encode(it)
            except Exception as error:  # A write of it will say so.
                if is_from_signal(error):
                    raise
                continue
            if type(encoded) is not type(it):
                yield from held_by(encoded, into_models=into_models)


def holds_iterator(value: Any) -> bool:
    """Its declared types cannot tell, since a field such as one of the type `Any` may hold one."""
    kinds = set(map(type, walk(value, only_stored=True)))
    return any(issubclass(kind, abc.Iterator) for kind in kinds)


def _is_validated_again(model: Any) -> bool:
    return model.model_config.get("revalidate_instances") == "always"

"""A write is accepted only if it reads back equal, and with the same types.

The comparison allows what the program has asked for: plain data where it declared another type,
`use_enum_values`, excluded fields, and parts with no declared type.
"""

from __future__ import annotations

import types
from collections import abc

from .. import _native
from .._errors import BadValue, WrongType
from .._running import is_from_signal
from .._typing import Any
from .caches import remembered
from .codecs import codec_for
from .hints import (
    COLLECTIONS,
    SCALARS,
    fields_of,
    hints_of,
    is_any,
    is_dataclass,
    is_enum,
    is_model,
    is_record,
    loaded,
    origin_of,
    split,
    unstored,
)
from .parts import Pairs, add_step, attributes_of, path_of, typed_parts
from .reading import revive
from .simple import are_simple, is_simple
from .unknown import class_of

#: Stands for the type of a part that must come back just as it was written.
_EXACT = object()
_CONTAINERS = (dict, *COLLECTIONS)
_PLAIN = (*SCALARS, *_CONTAINERS)


def check_write(value: Any, hint: Any, *, is_first: bool = False) -> Any:
    """Returns `value`, unless reading it as `hint` would fail or give another value.

    Where `hint` names no type, each record in `value` is read back as its own class. A variable's
    first value may be of another class than `of=` names, since that call asks for it.
    """
    if is_simple(value, hint):
        return value
    stored = stored_form(value)
    try:
        kind = split(hint)[0]
        if is_first and is_record(kind) and origin_of(kind) is not origin_of(class_of(value)):
            hint = None
        _require_same(value, revive(stored, hint), hint, False)
    except Exception as error:  # A class's own constructor may raise anything.
        if is_from_signal(error):
            raise
        raise BadValue(
            f"{_name(value, error)} could not be read back: {error}\nChange the value or its type, "
            "see `tessel.register_codec`, or write the value as plain data through `handle.of()`"
        ) from error
    return value


def check_writes(values: list[Any], hint: Any) -> list[Any]:
    """As `check_write`, for each of these."""
    return values if are_simple(values, hint) else [check_write(it, hint) for it in values]


def _name(value: Any, error: Exception) -> str:
    return f"`{class_of(value).__qualname__}{path}`" if (path := path_of(error)) else "the value"


def stored_form(value: Any) -> Any:
    """What would be stored. If a part cannot be, the error names the innermost such part."""
    try:
        return _native.as_stored(value)
    except WrongType:
        raise BadValue("two keys of a dict would be stored alike; give its keys one type") from None
    except BadValue as error:
        steps, seen, part = [], {id(value)}, value
        while found := next((it for it in _steps(part) if _is_refused(it[1], error)), None):
            if id(part := found[1]) in seen:
                raise
            seen.add(id(part))
            steps.append(found[0])
        if not steps:
            raise
        raise BadValue(f"`{class_of(value).__qualname__}{''.join(steps)}`: {error}") from None


def _is_refused(part: Any, error: BadValue) -> bool:
    try:
        _native.as_stored(part)
    except Exception as other:
        return other.args == error.args
    return False


def _steps(value: Any) -> abc.Iterable[tuple[str, Any]]:
    """Each part of a value, after the text that leads to it."""
    if is_record(type(value)):
        return ((f".{name}", it) for name, it in attributes_of(value).items())
    if isinstance(value, dict):
        return ((f"[{key!r:.50}]", it) for key, it in value.items())
    is_ordered = isinstance(value, (list, tuple))
    return ((f"[{index}]", it) for index, it in enumerate(value)) if is_ordered else ()


def _require_same(written: Any, read: Any, hint: Any, by_value: bool) -> None:
    """Fails unless `read` is `written`. With `by_value`, an enum may have become its value."""
    if type(written) is type(read) and type(read) in SCALARS:
        if not _is_equal(written, read):
            raise _misread(written, read)
        return
    kind, parts = split(hint)
    if is_any(kind) or type(written) is Pairs:
        return _require_records_same(written)
    actual, made = class_of(written), class_of(read)
    if kind is loaded("typing", "Literal") and written == read:
        return
    if kind is types.UnionType:
        return _require_same(written, read, _member(parts, actual, made), by_value)
    if actual is not made and origin_of(actual) is not origin_of(made):
        if by_value and is_enum(actual) and written.value == read:
            return
        if made is not kind or not _is_conversion(written, read):
            raise _misread(written, read)
        if isinstance(written, dict) and is_record(made):
            return _require_fields_same(written, read, parts, by_value)
        if not (isinstance(written, _CONTAINERS) and isinstance(read, _CONTAINERS)):
            return
    if codec_for(actual):
        if _native.as_stored(written) != _native.as_stored(read) and written != read:
            raise _misread(written, read)
    elif is_model(actual) or is_dataclass(actual):
        _require_fields_same(written, read, parts if kind is made else (), by_value)
    elif isinstance(written, _CONTAINERS) and len(written) == len(read):
        _require_items_same(written, read, kind, parts, by_value)
    elif written != read:
        raise _misread(written, read)


def _member(members: tuple[Any, ...], actual: type, made: type) -> Any:
    """The member of a union that a value was written as.

    A list or dict may become another, and a subclass of `float`, say, may become a `float`.
    """
    if len(members := tuple(it for it in members if it is not type(None))) == 1:
        return members[0]
    may_become = actual in _CONTAINERS or (made in _PLAIN and issubclass(actual, made))
    for kind in (actual, made) if may_become else (actual,):
        if found := [it for it in members if origin_of(split(it)[0]) is origin_of(kind)]:
            return found[0] if len(found) == 1 else _EXACT
    return _EXACT


def _is_conversion(written: Any, read: Any) -> bool:
    """Whether the program gave plain data for its declared type, such as text for a date."""
    if type(written) in _PLAIN and type(read) not in SCALARS:
        return True
    if type(read) in _CONTAINERS and isinstance(written, type(read)):
        return True  # The caller goes on to compare the items.
    if codec_for(type(read)) and isinstance(written, type(read)):
        return bool(_native.as_stored(written) == _native.as_stored(read))
    return _is_equal(written, read)


def _is_equal(written: Any, read: Any) -> bool:
    return bool(written == read or (written != written and read != read))  # NaN.


def _require_fields_same(written: Any, read: Any, parts: tuple[Any, ...], by_value: bool) -> None:
    by_value, hints = _stored_fields(class_of(read), parts, by_value)
    is_dict = isinstance(written, dict)
    for name, hint in hints:
        if is_dict and name not in written:
            continue
        part = written[name] if is_dict else getattr(written, name, None)
        try:
            _require_same(part, getattr(read, name, None), hint, by_value)
        except WrongType as error:
            add_step(error, f".{name}")
            raise


@remembered
def _stored_fields(kind: Any, parts: tuple[Any, ...], by_value: bool) -> tuple[bool, list[Any]]:
    """Whether a record keeps its enums as their values, and each stored field with its type."""
    config = getattr(kind, "model_config", None) or getattr(kind, "__pydantic_config__", {})
    hints = hints_of(kind, parts)
    fields = [(name, hints.get(name)) for name in fields_of(kind) if name not in unstored(kind)]
    return by_value or bool(config.get("use_enum_values")), fields


def _require_items_same(
    written: Any, read: Any, kind: Any, parts: tuple[Any, ...], by_value: bool
) -> None:
    if is_dict := isinstance(written, dict):
        if written.keys() == read.keys():  # Pydantic puts a `TypedDict` in its declared order.
            own = {key: key for key in written}
            written = {own[key]: written[own[key]] for key in read}
        read = [it for entry in read.items() for it in entry]
    elif isinstance(written, (set, frozenset)) or isinstance(read, (set, frozenset)):
        if written == read:
            read = list(map({it: it for it in read}.get, written))
        else:
            written, read = (sorted(it, key=_stored_text) for it in (written, read))
    if not (isinstance(kind, type) and issubclass(kind, dict if is_dict else COLLECTIONS)):
        kind, parts = dict if is_dict else list, (_EXACT, _EXACT)
    pairs = zip(typed_parts(written, kind, parts), read, strict=False)
    for index, ((part, hint), other) in enumerate(pairs):
        try:
            _require_same(part, other, hint, by_value)
        except WrongType as error:
            add_step(error, f"[{list(written)[index // 2] if is_dict else index!r:.50}]")
            raise


def _stored_text(value: Any) -> str:
    return repr(_native.as_stored(value))


def _require_records_same(value: Any) -> None:
    """The reader of a part with no type chooses one. A record's own class must not mislead it."""
    kind = class_of(value)
    if (is_model(kind) or is_dataclass(kind)) and not codec_for(kind):
        variables = getattr(kind, "__parameters__", ())
        hint = kind[(loaded("typing", "Any"),) * len(variables)] if variables else kind
        try:
            read = revive(_native.as_stored(value), hint)
        except Exception as error:
            if is_from_signal(error):
                raise
            return  # That reader gets an error, and another type may do.
        _require_same(value, read, hint, False)
    elif isinstance(value, _CONTAINERS):
        keys = value if isinstance(value, (dict, set, frozenset)) else ()
        for step, part in (*(("", it) for it in keys), *_steps(value)):
            try:
                if not is_simple(part, None):
                    _require_records_same(part)
            except WrongType as error:
                add_step(error, step)
                raise


def _misread(written: Any, read: Any) -> WrongType:
    actual, made = class_of(written), class_of(read)
    advice = (
        "a validator or `__post_init__` must leave its own result alone, and must read a field as "
        "a serializer stored it"
    )
    if actual is not made:
        advice = (
            "declare its type, with any type arguments, or convert it first. A validator must read "
            "a field as a serializer stored it"
        )
    if is_enum(actual) or is_enum(made) or actual is made is str:
        advice += ". If an enum's value is another member's name, derive that enum from `str`"
    return WrongType(
        f"{written!r:.200} would become a {made.__qualname__}, {read!r:.200}; {advice}"
    )

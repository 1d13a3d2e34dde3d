"""Reading a pydantic model, whose own serializers may have decided how its fields are stored."""

from __future__ import annotations

import contextlib
import functools
import itertools
import types
from collections import Counter, abc

from .. import _native
from .._errors import WrongType
from .._typing import Any
from . import reading
from .caches import per_type
from .codecs import codec_for, mark_of_codec
from .hints import (
    COLLECTIONS,
    fields_of,
    hints_of,
    is_dataclass,
    is_model,
    is_record,
    item_hints,
    split,
)
from .parts import (
    add_step,
    as_dict,
    attributes_of,
    copied,
    given_fields,
    holds_iterator,
    typed_parts,
    walk,
)
from .serializers import Flaws, differences, serialized_fields
from .simple import is_simple_model
from .storing import type_of
from .unions import AMBIGUOUS, best_fits
from .unknown import class_of
from .validating import mistyped, validate_model, validated

_NOT_UNDONE = "as a serializer stored it"


#: Makes pydantic's input for a field, from the stored value and the field's type.
_Form = abc.Callable[[Any, Any], Any]


def revive_model(value: Any, kind: Any) -> Any:
    # A validator may edit its input, and the stored value is yet to be compared.
    return _make_model(value if is_simple_model(kind) else copied(value), kind)


def _revive(value: Any, hint: Any) -> Any:
    """Pydantic decides whether a field may be None."""
    return None if value is None else reading.revive(value, hint)


@per_type
def _readers_of(kind: Any) -> dict[str, _native.Reader]:
    return {name: reading.reader_of(hint) for name, hint in hints_of(kind).items()}


def _make_model(value: Any, kind: Any) -> Any:
    """Pydantic has the last word, but it knows neither codecs, handles nor how enums are stored."""
    unrevived, readers = [], _readers_of(kind)

    def prepared(stored: Any, name: str) -> Any:
        try:
            return readers[name].read(stored) if name in readers and stored is not None else stored
        except WrongType as error:
            if AMBIGUOUS in str(error) or _NOT_UNDONE in str(error):
                add_step(error, f".{name}")
                raise  # Pydantic would take the first member or reading that fits.
            unrevived.append(name)
            return stored  # The model may have a serializer and a validator of its own.

    given = value
    if kind.__pydantic_root_model__:
        given = prepared(value, "root")
    elif (stored := as_dict(value)) is not None:
        given = {name: prepared(it, name) for name, it in stored.items()}
    if serialized_fields(kind):
        model = _revive_serialized(kind, value, given)
    else:
        model = validated(kind, value, given, validate_model)
    for name in unrevived if isinstance(model, kind) else ():
        if not _is_revived(vars(model).get(name)):
            raise _not_undone(kind, name)
    return model


def _revive_serialized(kind: Any, value: Any, given: Any) -> Any:
    """Makes a model that has serializers of its own. `given` is `value` with its parts revived.

    If a revived field would not be stored the same again, or is not of its declared type, pydantic
    is given it in other forms, and the closest reading is kept. A difference alone proves nothing,
    since a serializer may add the time or a nonce, and another program may have written the value.
    """
    readings = _Readings(kind, value, given)
    model, chosen = readings.first()
    if not isinstance(model, kind):
        return model
    revived = [it for it in readings.stored if it in chosen or readings.is_revived(it)]
    for name, found in readings.flaws(model, _testable(model, revived)).items():
        held, fewest = vars(model).get(name), found.changed
        for form in _FORMS:
            if not any(found):
                break
            with contextlib.suppress(Exception):  # A validator need not expect this form.
                # The value is known to be valid, and a strict model takes neither form.
                other = readings.make(chosen | {name: form}, strict=False)
                # A form that nothing has converted would always be stored the same again.
                if vars(other)[name] in (held, readings.part(name, form)):
                    continue
                closer = readings.flaws(other, [name])[name]
                fewest = min(fewest, closer.changed)
                if closer < found and readings.is_right(other, name, closer):
                    model, found, chosen = other, closer, chosen | {name: form}
        if fewest < found.changed:
            raise _not_undone(kind, name)
    return model


class _Readings:
    """The ways to make a model of one stored value. Each gives some fields in one of `_FORMS`."""

    def __init__(self, kind: Any, value: Any, given: Any) -> None:
        self._kind, self._value, self._given = kind, value, given
        self._fields, self._hints = given_fields(kind, given), hints_of(kind)
        self._parts = parts = given_fields(kind, value)
        #: A copy of each field that has a serializer, since a validator may edit its input.
        self.stored = {
            it: _native.as_stored(parts[it]) for it in serialized_fields(kind) if it in parts
        }

    def is_revived(self, name: str) -> bool:
        return self._fields[name] is not self._parts[name]

    def _is_edited(self, name: str) -> bool:
        before, now = self.stored[name], _native.as_stored(self._parts[name])
        return now != before and repr(now) != repr(before)  # NaN is equal only as text.

    def first(self) -> tuple[Any, dict[str, _Form]]:
        """The reading with all parts revived, or a right one if that is invalid, and its forms."""
        try:
            return validated(self._kind, self._value, copied(self._given), validate_model), {}
        except WrongType:
            names = list(self.stored)
            # A strict part takes neither form. In a model that is all strict, that stays an error.
            modes = (None,) if self._kind.model_config.get("strict") else (None, False)
            for strict, form in itertools.product(modes, _FORMS):
                with contextlib.suppress(Exception):  # A validator need not expect this form.
                    model = self.make(chosen := dict.fromkeys(names, form), strict)
                    found = self.flaws(model, _testable(model, names))
                    if all(it in found and self.is_right(model, it, found[it]) for it in names):
                        if strict is None or self._converts_only(model, names):
                            return model, chosen
            raise

    def _converts_only(self, model: Any, names: list[str]) -> bool:
        """Whether a reading that was not strict has left all but these fields as they were."""
        given = {it: self._fields[it] for it in fields_of(self._kind).keys() & self._fields.keys()}
        return all(repr(vars(model)[it]) == repr(given[it]) for it in given.keys() - names)

    def part(self, name: str, form: _Form) -> Any:
        return form(_native.as_stored(self.stored[name]), self._hints[name])

    def make(self, chosen: dict[str, _Form], strict: bool | None = None) -> Any:
        # A dataclass is not copied, so an earlier reading may have edited what it holds.
        edited = filter(self._is_edited, self.stored)
        forms = dict.fromkeys(filter(self.is_revived, edited), _revive) | chosen
        parts = self._fields | {name: self.part(name, form) for name, form in forms.items()}
        given = parts if is_record(self._kind) else parts["root"]
        validate = functools.partial(validate_model, strict=strict)
        return validated(self._kind, self._value, copied(given), validate)

    def flaws(self, model: Any, names: list[str]) -> dict[str, Flaws]:
        return {
            name: it._replace(mistyped=mistyped(vars(model).get(name), self._hints[name]))
            for name, it in differences(model, {it: self.stored[it] for it in names}).items()
        }

    def is_right(self, model: Any, name: str, found: Flaws) -> bool:
        """Whether a field that was given in another form can be trusted, despite its flaws."""
        held, revived = vars(model)[name], self._fields[name]
        # Pydantic may choose another member of a union, which then has other fields.
        if (found.lost or found.harmless) and _records_in(revived) - _records_in(held):
            return False
        hint = self._hints[name]
        is_typed = mistyped(held, hint, _uses_values(self._kind)) <= mistyped(revived, hint)
        return not found.changed and is_typed and _is_revived(held)


def _records_in(value: Any) -> Counter[Any]:
    return Counter(filter(is_record, map(class_of, walk(value))))


def _testable(model: Any, names: list[str]) -> list[str]:
    """Those of a model's fields that can be stored again without using up an iterator."""
    if model.__pydantic_decorators__.model_serializers:
        return [] if holds_iterator(model) else names
    return [it for it in names if not holds_iterator(vars(model).get(it))]


def _opened(value: Any, hint: Any) -> Any:
    """A stored value, with only the parts revived that pydantic cannot read, such as its enums.

    Its records are still dicts, so pydantic runs the validators of their fields.
    """
    kind, parts = split(hint)
    with contextlib.suppress(WrongType):  # A serializer has given it another form.
        if kind is types.UnionType:
            members = [it for it in parts if it is not type(None)]
            return _opened(value, (best_fits(value, members) if members[1:] else members)[0])
        if not isinstance(kind, type) or codec_for(kind):
            return value if isinstance(kind, type) and mark_of_codec(kind) else _revive(value, hint)
        if is_record(kind):
            hints = hints_of(kind, parts)
            return {
                name: _opened(it, hints.get(name))
                for name, it in reading.expect(value, dict).items()
            }
        if is_model(kind):
            return _opened(value, hints_of(kind)["root"])
        if issubclass(kind, dict):
            opened = [_opened(*it) for it in typed_parts(reading.expect(value, dict), kind, parts)]
            return dict(zip(opened[::2], opened[1::2], strict=True))
        if issubclass(kind, COLLECTIONS):
            items = item_hints(len(reading.expect(value, list)), kind, parts)
            return list(map(_opened, value, items)) if len(items) == len(value) else value
        return _revive(value, hint)
    return value


#: The forms in which pydantic may be given a field, other than with all of its parts revived.
_FORMS: tuple[_Form, ...] = (lambda stored, _: stored, _opened)


def _uses_values(kind: Any) -> bool:
    """Whether a model of this class replaces each member of an enum with its value."""
    return bool(kind.model_config.get("use_enum_values"))


def _not_undone(kind: Any, name: str) -> WrongType:
    return WrongType(
        f"{kind.__qualname__} would not read `{name}` {_NOT_UNDONE}; put the serializer and the "
        "validator on a nested model, or see `tessel.register_codec`"
    )


def _is_revived(value: Any) -> bool:
    """Whether no dataclass in `value` was left with the stored form of an enum, a date or such."""
    for record in (it for it in walk(value) if is_dataclass(type(it))):
        for name, it in attributes_of(record).items():
            with contextlib.suppress(WrongType):
                if not _has_class(it):
                    revived = _revive(it, hints_of(class_of(record)).get(name))
                    if _has_class(revived) and [revived] != [it]:
                        return False
    return True


def _has_class(value: Any) -> bool:
    return any(map(type_of, walk(value)))

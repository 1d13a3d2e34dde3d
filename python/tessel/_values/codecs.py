"""Codecs, which store the types that MessagePack lacks as ones that it has.

The standard library's types have codecs already, in the forms that `docs/values.md` defines. Those
are listed by name, so that a program that does not use a module need not import it.
"""

from __future__ import annotations

from collections.abc import Callable

from .._errors import Misuse
from .._typing import Any, TypeVar
from .caches import forget_types, per_type

T = TypeVar("T")

#: These and their subclasses are stored before any codec is asked.
_STORED_AS_THEY_ARE = (int, float, str, bytes, list, tuple, dict, type(None))


class Codec:
    """`encode` is given a value. `decode` is given the class to make, and what was stored."""

    __slots__ = ("decode", "encode", "is_standard", "stored_as")

    def __init__(
        self, encode: Callable[[Any], Any], decode: Callable[[Any, Any], Any], stored_as: Any = None
    ) -> None:
        self.encode, self.decode, self.stored_as = encode, decode, stored_as
        self.is_standard = True


def register_codec(
    kind: type[T],
    encode: Callable[[T], Any],
    decode: Callable[[Any], T],
    *,
    stored_as: Any = None,
) -> None:
    """Lets this process store instances of `kind`, and of its subclasses.

    `encode` turns one into anything that can be stored, and `decode` turns that back. As for a
    dataclass, `decode` is used only where the reader asks for the type. It is given plain lists and
    dicts, unless `stored_as` names the type that `encode` returns. Both run inside transactions, so
    they must have no side effects.
    """
    if not isinstance(kind, type) or kind is object or issubclass(kind, _STORED_AS_THEY_ARE):
        raise Misuse(f"{kind!r} cannot have a codec: it is not a class, or it is stored as it is")
    codec = Codec(encode, lambda _, stored: decode(stored), stored_as)
    codec.is_standard = False
    _registered[kind] = codec
    forget_types()


@per_type
def codec_for(kind: type) -> Codec | None:
    """The codec of this class, or of its nearest base that has one."""
    codecs = (
        _registered.get(base) or _STANDARD.get((base.__module__, base.__name__))
        for base in kind.__mro__
    )
    return next(filter(None, codecs), None)


def has_nanoseconds(codec: Codec, stored: Any) -> bool:
    """Whether a stored time or duration has digits that Python's types leave out."""
    if codec is _ISO:
        fraction = stored.partition(".")[2]
        return bool(fraction[6 : len(fraction) - len(fraction.lstrip("0123456789"))].strip("0"))
    return codec is _DURATION and type(stored) is dict and stored["nanos"] % 1000 != 0


def text_form(kind: Any) -> tuple[Callable[[str], Any], Callable[[Any], str]] | None:
    """The built-in functions that parse and print a standard time or decimal as it is stored."""
    if kind.__module__ not in ("datetime", "decimal"):
        return None
    if codec_for(kind) is _ISO:
        return kind.fromisoformat, kind.isoformat
    return (kind, str) if codec_for(kind) is _DECIMAL else None


def mark_of_codec(kind: type) -> str | None:
    """Whether this class is stored as the text of a time or a decimal."""
    return {_ISO: "time", _DECIMAL: "decimal", None: None}.get(codec_for(kind))


def _from_iso(kind: Any, text: str) -> Any:
    """Other languages write `Z`, and any number of decimals. Python 3.10 reads neither."""
    if "." not in text and text[-1:] not in "Zz":
        return kind.fromisoformat(text)
    import re

    text = re.sub(r"\.(\d+)", lambda fraction: f".{fraction[1]:0<6.6}", text)
    return kind.fromisoformat(re.sub("[Zz]$", "+00:00", text))


def _from_duration(kind: Any, stored: Any) -> Any:
    stored = dict(stored)  # As the key of a dict, it comes as `Pairs`.
    return kind(seconds=stored["secs"], microseconds=stored["nanos"] // 1000)


def _to_duration(span: Any) -> dict[str, int]:
    return {"secs": span.days * 86_400 + span.seconds, "nanos": span.microseconds * 1000}


def _from_decimal(kind: Any, stored: str | int) -> Any:
    if type(stored) not in (str, int):
        raise TypeError("only text and integers are exact")
    return kind(stored)


def _from_uuid(kind: Any, stored: bytes | str) -> Any:
    return kind(bytes=stored) if isinstance(stored, bytes) else kind(stored)


_ISO = Codec(lambda value: value.isoformat(), _from_iso)
_DURATION = Codec(_to_duration, _from_duration)
_DECIMAL = Codec(str, _from_decimal)
_STANDARD = {
    ("datetime", "date"): _ISO,
    ("datetime", "time"): _ISO,
    ("datetime", "timedelta"): _DURATION,
    ("decimal", "Decimal"): _DECIMAL,
    ("uuid", "UUID"): Codec(lambda value: value.bytes, _from_uuid),
}
_registered: dict[type, Codec] = {}

"""Pickling a value of a standard class with a note for this package.

A program without this package must still be able to load the value. So the pickle imports only the
standard library. It looks for this package among the modules that are loaded, and drops the note if
that is not there.
"""

from __future__ import annotations

from collections.abc import Callable, Hashable
from importlib import import_module

from .._typing import Any


class _Result:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


class _Restorer(_Result):
    """Is unpickled as `restore`, or else as a function that gives its second argument."""

    def __init__(self, restore: Callable[[Any, Any], Any], value: Any) -> None:
        modules = _Result(getattr, _Result(import_module, "sys"), "modules")
        module = _Result(dict.get, modules, restore.__module__)
        super().__init__(getattr, module, restore.__name__, dict[Any, Any]().get)
        self._value = value

    def __call__(self, *_: object) -> Any:
        """`copy.copy` calls this without pickling it."""
        return self._value


def with_optional_note(
    value: Any, plain: tuple[Any, ...], note: Hashable, restore: Callable[[Any, Any], Any]
) -> tuple[Any, ...]:
    """Reduces an immutable value to `restore(note, value)`. `plain` is its usual reduction."""
    kind, arguments = plain
    return _Restorer(restore, value), (note, _Result(kind, *arguments))

"""Working out what a type needs only once."""

from __future__ import annotations

import functools
from collections.abc import Callable

from .._typing import Any, TypeVar

R = TypeVar("R")

_SIZE = 4096
_caches: list[dict[int, Any]] = []


def per_type(function: Callable[[Any], R]) -> Callable[[Any], R]:
    """Caches a function of one type, by that type's identity.

    To hash an annotation is slow, and two that are equal may list a union's members differently.
    """
    cache: dict[int, tuple[Any, R]] = {}
    _caches.append(cache)

    def call(hint: Any) -> R:
        if found := cache.get(id(hint)):
            return found[1]
        result = function(hint)
        if len(cache) >= _SIZE:
            cache.clear()
        cache[id(hint)] = hint, result  # This keeps `hint` alive, so its id is not used again.
        return result

    return call


def forget_types() -> None:
    """Empties the caches of `per_type`, since a new codec changes what they would hold."""
    for cache in _caches:
        cache.clear()


def remembered(function: Callable[..., Any]) -> Callable[..., Any]:
    """Caches a function of types. One such as `Annotated[int, []]` has no hash to be cached by."""
    cached = functools.lru_cache(maxsize=_SIZE)(function)

    def call(*arguments: Any, **options: Any) -> Any:
        try:
            return cached(*arguments, **options)
        except TypeError:
            return function(*arguments, **options)

    return call

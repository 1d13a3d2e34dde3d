"""The texts that Python stores in another spelling, though they say the same."""

from __future__ import annotations

from .. import _native
from .._typing import Any
from .hints import BY_VALUE, is_enum, types_in


class Respelling:
    """Knows the aliases of the enums in a type, and the times that are stored with no seconds."""

    def __init__(self, hint: Any) -> None:
        enums = (it for it in types_in(hint) if is_enum(it) and not issubclass(it, BY_VALUE))
        members = (member for kind in enums for member in vars(kind)["_member_map_"].items())
        self._aliases = [(name, it._name_) for name, it in members if name != it._name_]

    def of(self, stored: Any) -> list[str]:
        """The other spellings of a stored value."""
        if type(stored) is not str:
            return []
        names = [name for alias, name in self._aliases if alias == stored]
        return names + _full_times(stored) if ":" in stored else names

    def is_same(self, stored: Any, again: Any) -> bool:
        return any(_native.losses(it, again) is None for it in self.of(stored))

    def with_keys_of(self, again: Any, stored: Any) -> Any:
        """`stored`, with each key spelled as `again` spells it."""
        if type(stored) is type(again) is list and len(stored) == len(again):
            return list(map(self.with_keys_of, again, stored))
        if not (type(stored) is type(again) is dict):
            return stored
        entries: dict[Any, Any] = {}
        for key, it in stored.items():
            free = (it for it in self.of(key) if it not in stored and it not in entries)
            own = key if key in again else next(filter(again.__contains__, free), key)
            entries[own] = self.with_keys_of(again.get(own), it)
        return entries


def _full_times(text: str) -> list[str]:
    import re

    found = re.fullmatch(r"(?:([\d-]{10})[T ])?(\d\d:\d\d)(:[\d.]+)?(Z|[+-][\d:]+)?", text)
    if not found:
        return []
    day, clock, seconds, offset = found.groups("")
    return [f"{day}{day and 'T'}{clock}{seconds or ':00'}{offset.replace('Z', '+00:00')}"]

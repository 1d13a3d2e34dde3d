"""A key that a map has listed names the entry that it was listed from.

Its type may store it otherwise, as when a UUID was stored as text, or a record lacks a newer field.
So the stored form is noted beside the very object. The note counts only in that map, and only while
the object is unchanged. The key then reaches no other entry, not even one whose key is equal.
"""

from __future__ import annotations

from collections.abc import Callable

from .. import _native
from .._handle import Handle
from .._running import is_from_signal
from .._typing import Any
from .hints import SCALARS
from .notes import Notes
from .parts import copied, frozen, walk
from .storing import mark_of
from .unchanged import note_in_key

#: Each such key, the id of its map, its stored form, and the text of its own form at the time.
_listed = Notes()


def listed_key(map_id: str, stored: Any, read: Callable[[Any], Any]) -> Any:
    """Reads a map's key, in a hashable form that finds only its own entry."""
    key = frozen(read(copied(stored)))
    note_in_key(key)
    if type(key) in SCALARS or _native.is_plain(key, 1):
        return key
    own = _own_form(key)
    if own is None or (own == stored and not any(map(mark_of, walk(key)))):
        return key
    # A note would keep a handle's variable. A shared object, such as an enum's member, is not
    # this entry's alone.
    has_handle = any(isinstance(it, Handle) for it in walk(stored))
    if not has_handle and frozen(read(copied(stored))) is not key:
        _listed.put(key, map_id, stored, repr(own))
    return key


def as_listed(map: Handle, key: Any) -> Any:
    """The stored form of a key that has a note for this map, or else None."""
    if note := _listed.get(id(key)):
        _, map_id, stored, own = note
        if map_id == map.id and repr(_own_form(key)) == own:
            return stored
    return None


def _own_form(key: Any) -> Any:
    try:
        return _native.as_stored(key)
    except Exception as error:  # The program's own code may raise anything.
        if is_from_signal(error):
            raise
        return None

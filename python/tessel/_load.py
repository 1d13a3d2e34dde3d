"""The part of a load that the blocking and asyncio forms share.

This gathers and encodes chunks of entries, and the native library stores them.
"""

from __future__ import annotations

import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice

from ._errors import Error, PartlyLoaded, WrongType
from ._maps import TMap, keys_and_values, pairs_in
from ._running import is_from_signal
from ._typing import Any
from ._values.checking import check_writes
from ._values.hints import is_plain_type
from ._values.unknown import has_met_newer_values

Progress = Callable[[int], object] | None

_FIRST_CHUNK = 64
_CHECKED_CHUNK = 1000


class Chunk:
    """Some entries. The native library tries `task` first, if there is one.

    If that gives None, `insert` must store them. It blocks or returns a coroutine, as its
    connection's calls do.
    """

    def __init__(self, length: int, insert: Callable[[], Any], task: Any = None) -> None:
        self.length, self.insert, self.task = length, insert, task


@contextmanager
def in_background(wait: Callable[[Any], Any], task: Any) -> Iterator[Callable[[], Any]]:
    """Has another thread wait for a task, if there is one. Gives a function for its result."""
    from queue import SimpleQueue  # Most programs never need it.

    ended: SimpleQueue[None] = SimpleQueue()
    outcome: Any = None

    def run() -> None:
        nonlocal outcome
        try:
            outcome = task and wait(task)
        except BaseException as error:
            outcome = error
        ended.put(None)

    def result() -> Any:
        if not thread.ident:
            run()
        ended.get()
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome

    thread = threading.Thread(target=run, name="tessel-load")
    try:
        with suppress(RuntimeError):  # No thread can be started while the interpreter exits.
            thread.start()
        yield result
    finally:
        if task:
            task.interrupt()
        if thread.ident:
            thread.join()
        if isinstance(outcome, PartlyLoaded):  # An interruption may be ending the load instead.
            sys.exc_info()[1].in_doubt = outcome.in_doubt  # type: ignore[union-attr]
        outcome = None  # An error's traceback leads to this frame.


class Load:
    def __init__(
        self, client: Any, map: Any, entries: Any, progress: Progress, timeout: float | None
    ) -> None:
        try:
            if not isinstance(map, TMap):
                raise WrongType(f"{map!r} is not a map")
            timeout = client._connect_within(timeout)
            self._connection = client._outside_body()
            self._entries: Iterator[Any] = pairs_in(entries)
        except Error as error:
            raise PartlyLoaded(0, error) from error
        self._client, self._map, self._progress = client, map, progress
        self._deadline = None if timeout is None else time.monotonic() + timeout
        self._length = _FIRST_CHUNK
        self._errors: list[Exception] = []
        self.loaded = 0

    def __enter__(self) -> Load:
        return self

    def __exit__(self, _: object, error: Any, __: object) -> None:
        """Has any error say how far the load got."""
        if isinstance(error, PartlyLoaded) and error.in_doubt:
            raise PartlyLoaded(self.loaded, error.cause, error.in_doubt) from error.cause
        if isinstance(error, Error):
            raise PartlyLoaded(self.loaded, error) from error
        with suppress(AttributeError):  # There may be no error, and Python 3.10 has no notes.
            error.loaded = self.loaded
            error.add_note(f"The load has stored its first {self.loaded} entries, and maybe more.")

    def gather(self) -> Chunk | None:
        """The next chunk, if there is one. An error is kept until the last has been stored."""
        try:
            return self._gather()
        except Exception as error:
            if is_from_signal(error):
                raise
            self._errors.append(error)
            return None

    def finish(self) -> int:
        if self._errors:
            raise self._errors.pop()
        return self.loaded

    def _gather(self) -> Chunk | None:
        keys, values = keys_and_values(islice(self._entries, self._length))
        if not keys:
            return None
        client, map, hint = self._client, self._map, self._map._type(1)
        timeout = None if self._deadline is None else self._deadline - time.monotonic()
        keys, stored = check_writes(keys, map._type(0)), map._checked(values)
        replace = partial(client._insert_all, map, list(zip(keys, values, strict=True)), timeout)
        if has_met_newer_values():  # Only an attempt refuses a value that may hold a loss.
            self._length = _CHECKED_CHUNK
            return Chunk(len(keys), replace)
        # Only `insert_many` can see that a record would replace one that has more fields.
        may_replace = hint is None or is_plain_type(hint)
        task = self._connection.load(map._reference, map._keys(keys), stored, may_replace, timeout)
        return Chunk(len(keys), replace, task)

    def note_stored(self, chunk: Chunk, reply: int | None) -> object:
        """Reports a chunk, and returns what `progress` does."""
        self.loaded += chunk.length
        self._length = reply or _CHECKED_CHUNK
        return self._progress(self.loaded) if self._progress else None

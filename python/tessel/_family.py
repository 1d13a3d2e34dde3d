"""The processes that could receive what one sends through `multiprocessing`."""

from __future__ import annotations

import multiprocessing
import os
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple


class Family(NamedTuple):
    """The processes in some process groups that are no older than the program's first.

    Children stay in their parent's group, even once they are orphans, unless they start one that
    has their own id. The limit on age leaves out whatever started the program.
    """

    groups: list[int]
    #: In clock ticks since the machine started.
    since: int

    @classmethod
    def of_this_process(cls) -> Family:
        parent = multiprocessing.parent_process()
        first = _status(parent.pid or 0) if parent else _status(os.getpid())
        # Nothing says which process is the first if it is a grandparent, or has gone.
        is_first = len(multiprocessing.current_process()._identity) < 2
        groups = {os.getpgrp(), first.group if first else os.getpgrp()}
        groups.update(_children_of(os.getpid()), _children_of(parent.pid or 0) if parent else ())
        return cls(sorted(groups), first.started if first and is_first else 0)

    def is_alive(self, youngest: dict[int, int]) -> bool:
        """`youngest` is from `youngest_by_group`."""
        return any(youngest.get(it, -1) >= self.since for it in self.groups)


def youngest_by_group() -> dict[int, int]:
    """For each of the machine's process groups, when its youngest process started."""
    found = {it: _status(it) for it in _pids()}
    # A process may fork and exit during one listing, which then shows neither.
    found |= {it: _status(it) for it in _pids() if it not in found}
    return dict(sorted(filter(None, found.values())))


def _pids() -> list[int]:
    return [int(it) for it in os.listdir("/proc") if it.isdigit()]


def _children_of(pid: int) -> Iterator[int]:
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError), open(f"/proc/{pid}/task/{thread}/children", "rb") as file:
                yield from map(int, file.read().split())


class _Status(NamedTuple):
    group: int
    started: int


def _status(pid: int) -> _Status | None:
    """What `proc_pid_stat(5)` says of a process, unless it has ended."""
    with suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb") as file:
        fields = file.read().rpartition(b") ")[2].split()
        # A zombie with other threads is a live process whose main thread has ended.
        if fields[0] != b"Z" or int(fields[17]) > 1:
            return _Status(int(fields[2]), int(fields[19]))
    return None

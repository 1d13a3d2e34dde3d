"""The processes that could receive what one sends through `multiprocessing`."""

from __future__ import annotations

import functools
import multiprocessing
import os
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple


class Family(NamedTuple):
    """The processes that are in some groups or hold some channels, from the program's first on.

    Children stay in their parent's group, even once they are orphans, unless they start one that
    has their own id. One that has yet to start has no id, but can receive only through a pipe or
    socket that is open already. The limit on age leaves out whatever started the program.
    """

    groups: list[int]
    #: The inodes of the pipes and sockets that the sender and its parent have open.
    channels: list[int]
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
        channels = _channels_of(os.getpid()) | _channels_of(parent.pid or 0 if parent else 0)
        return cls(sorted(groups), sorted(channels), first.started if first and is_first else 0)

    def is_alive(self, census: Census) -> bool:
        if any(census.by_group.get(it, -1) >= self.since for it in self.groups):
            return True
        return any(census.by_channel.get(it, -1) >= self.since for it in self.channels)


class Census:
    """When the youngest process started, of each group and of each channel's other holders."""

    def __init__(self) -> None:
        self.by_group = dict(sorted(status for _, status in _processes()))

    @functools.cached_property
    def by_channel(self) -> dict[int, int]:
        """This is slower to find, and is needed only once a program's groups have gone."""
        others = ((pid, status) for pid, status in _processes() if pid != os.getpid())
        return dict(
            sorted((it, status.started) for pid, status in others for it in _channels_of(pid))
        )


def _processes() -> Iterator[tuple[int, _Status]]:
    seen: set[int] = set()
    # A process may fork and exit during one listing, which then shows neither.
    for _ in range(2):
        for pid in set(_pids()) - seen:
            seen.add(pid)
            if status := _status(pid):
                yield pid, status


def _channels_of(pid: int) -> set[int]:
    """It leaves out the standard streams, which other programs may share."""
    found = {}
    with suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                kind, _, inode = os.readlink(f"/proc/{pid}/fd/{descriptor}").partition(":[")
                if kind in ("pipe", "socket"):
                    found[int(descriptor)] = int(inode[:-1])
    return set(found.values()) - {found.get(stream) for stream in range(3)}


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

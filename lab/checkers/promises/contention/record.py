"""What clients sent and got back.

A call is recorded before it begins, and each attempt before it can commit, so the record survives
its writer's death. All times are on the monotonic clock of one machine.
"""

import json
import math
import os
from collections import defaultdict
from dataclasses import dataclass, field
from time import monotonic

#: A receipt is a counter that one call raises, by this plus the number of the attempt.
RECEIPT = 1_000_000


class Journal:
    """One process's part of the record."""

    def __init__(self, folder, name):
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        self.file = os.open(folder / f"{name}.jsonl", flags, 0o600)

    def note(self, what, **facts):
        line = json.dumps({"what": what, "at": monotonic(), **facts})
        os.write(self.file, line.encode() + b"\n")


@dataclass(slots=True)
class Call:
    id: str
    load: str
    worker: int
    via: str | None
    began: float
    ended: float = math.inf
    #: "ok", "raised" by its own body, "doubt", an error's name, or "open" if it never returned.
    outcome: str = "open"
    attempts: list = field(default_factory=list)

    @property
    def last(self):
        return self.attempts[-1] if self.attempts else {}

    @property
    def settled(self):
        """When it had surely taken effect, if it ever did."""
        return math.inf if self.outcome == "doubt" else self.ended


class Record:
    def __init__(self, events):
        self.calls, self.attempts, self.notes = {}, {}, defaultdict(list)
        for event in events:
            match event:
                case {"what": "call", "id": id}:
                    facts = (event[key] for key in ("load", "worker", "via", "at"))
                    self.calls[id] = Call(id, *facts)
                case {"what": "attempt", "id": id, "call": call}:
                    self.attempts[id] = event
                    self.calls[call].attempts.append(event)
                case {"what": "end", "id": id}:
                    self.calls[id].ended, self.calls[id].outcome = event["at"], event["outcome"]
                case {"what": what}:
                    self.notes[what].append(event)
        (self.final,) = self.notes["final"]


def events_in(folder):
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            # A writer that was killed may have left half a line.
            yield from (json.loads(line) for line in lines if line.endswith("\n"))

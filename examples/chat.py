"""A chat room with no server. Run `python chat.py NAME` in several terminals, and kill one.

Messages go through a broadcast channel. Each member also keeps up a heartbeat, and a member whose
heartbeat stops is removed by the others. A dead member's place in the channel, and the messages
that only it had yet to read, need no cleanup: nothing refers to them any more, so they are
reclaimed.
"""

import sys
import threading
import time
from dataclasses import dataclass

import tessel
from tessel import TChan, TCounter, TMap

PULSE_SECONDS, SILENCE_SECONDS = 0.5, 5.0


@dataclass
class Room:
    messages: TChan[str]
    pulses: TMap[str, TCounter]


def find_room(tx):
    """Finds the room. The first member to arrive creates it."""
    try:
        return tx.lookup("chat/room", Room).read(tx)
    except tessel.NotFound:
        room = Room(tx.chan(broadcast=True), tx.map())
        tx.register("chat/room", tx.var(room))
        return room


def beat(tx, room, name, pulse):
    """Advances this member's heartbeat. It also joins the room, at first or after being removed."""
    pulse.add(tx)
    if not room.pulses.contains(tx, name):
        room.pulses.insert(tx, name, pulse)
        room.messages.write(tx, f"* {name} is here")


def enter(tx, room, name):
    inbox, pulse = room.messages.dup(tx), tx.counter()
    room.pulses.remove(tx, name)
    beat(tx, room, name, pulse)
    return inbox, pulse


def leave(tx, room, name, how):
    if room.pulses.remove(tx, name):
        room.messages.write(tx, f"* {name} {how}")


def sweep(tx, room, before):
    """Removes the members whose heartbeat has not changed, and returns every current heartbeat."""
    now = {}
    for name, pulse in room.pulses.items(tx):
        now[pulse] = pulse.get(tx)
        if now[pulse] == before.get(pulse):
            leave(tx, room, name, "has gone silent")
    return now


def keep_house(t, room, name, pulse, leaving):
    seen, swept = {}, time.monotonic()
    while not leaving.wait(PULSE_SECONDS):
        t.atomically(beat, room, name, pulse)
        if time.monotonic() - swept > SILENCE_SECONDS:
            seen, swept = t.atomically(sweep, room, seen), time.monotonic()
    t.atomically(leave, room, name, "has left")


def listen(t, inbox):
    try:
        while True:
            print(t.atomically(inbox.read), flush=True)
    except (tessel.Closed, tessel.InDoubt):
        pass


def main(name):
    with tessel.connect() as t:
        room = t.atomically(find_room)
        inbox, pulse = t.atomically(enter, room, name)
        leaving = threading.Event()
        housekeeper = threading.Thread(target=keep_house, args=(t, room, name, pulse, leaving))
        housekeeper.start()
        threading.Thread(target=listen, args=(t, inbox)).start()
        try:
            for line in sys.stdin:
                t.atomically(room.messages.write, f"<{name}> {line.strip()}")
        finally:
            leaving.set()
            housekeeper.join()


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "anonymous")

"""Backups taken among the faults. Each is recorded as one call that read everything."""

import json
import subprocess
from contextlib import contextmanager
from threading import Event, Thread
from time import monotonic

import tessel

from . import load
from .faults import ask, line_from

EVERY = 15


class Backups:
    def __init__(self, binary, addresses, folder):
        self.binary, self.addresses, self.folder, self.taken = binary, addresses, folder, []

    @contextmanager
    def taking(self):
        def take():
            while not stop.wait(EVERY):
                began = monotonic()
                file = self.folder / f"{began:.0f}.tessel"
                ask(self.binary, self.addresses, "backup", str(file))
                if file.exists():
                    self.taken.append((file, began, monotonic()))

        stop = Event()
        (thread := Thread(target=take, daemon=True)).start()
        try:
            yield
        finally:
            stop.set()
        thread.join()

    def restore(self, journal, name):
        def read(tx):
            world = tx.lookup(name).read(tx)
            keys = [*world["registers"], *load.RESERVED]
            return {
                "read": {key: load.read_register(tx, world, key) for key in keys},
                "balances": [load.balance(tx, it) for it in world["accounts"] + world["purses"]],
            }

        for file, began, ended in self.taken:
            command = [self.binary, "up", "--json", "--nodes", "1", "--restore", file]
            with subprocess.Popen([*command, "--dir", f"{file}.d"], stdout=subprocess.PIPE) as up:
                try:
                    with tessel.connect(json.loads(line_from(up))["nodes"][0]["address"]) as t:
                        seen = t.atomically(read)
                finally:
                    up.terminate()
            id = file.name
            journal.note("call", id=id, load="backup", worker=None, via=None, at=began)
            journal.note("attempt", id=f"{id}.1", call=id, reason="first", **seen)
            journal.note("end", id=id, outcome="ok", at=ended)

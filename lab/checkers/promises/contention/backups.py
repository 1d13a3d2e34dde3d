"""Takes backups during the faults. Each is recorded as one call that read everything."""

import json
import subprocess
from contextlib import contextmanager
from threading import Event, Thread
from time import monotonic

import tessel

from . import load
from .crew import ask, line_from, until

EVERY = 15


class Backups:
    def __init__(self, binary, addresses, folder):
        self.binary, self.addresses, self.folder, self.taken = binary, addresses, folder, []

    def take(self):
        file, began = self.folder / f"{len(self.taken)}.tessel", monotonic()
        ask(self.binary, self.addresses(), "backup", str(file))
        if is_whole := file.exists():
            self.taken.append((file, began, monotonic()))
        return is_whole

    @contextmanager
    def taking(self):
        """A fault may make any backup fail except the last, which is taken after the faults."""

        def keep_trying():
            while not stop.wait(EVERY):
                self.take()

        stop = Event()
        (thread := Thread(target=keep_trying, daemon=True)).start()
        try:
            yield
        finally:
            stop.set()
        thread.join()
        until(self.take, "a backup")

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

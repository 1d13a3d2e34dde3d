"""A program that `visitors.py` starts: `visitor.py ROLE WORDS...`.

Each role is a generator. It takes one step for each line of input, and then prints `done`.
"""

import sys

if sys.argv[1:2] == ["green"]:
    from gevent import monkey

    monkey.patch_all()

import asyncio
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from cluster import sh

import tessel
import tessel.aio

#: Well below the 10 s for which a lookup waits for a silent name server.
FAILOVER_LIMIT = 5
GREENLETS, WIDTH, OPEN_CALLS = 50, 200_000, 4000
Steps = Iterator[None]


def meanwhile(job: Callable[..., object], *args: object) -> None:
    threading.Thread(target=job, args=args, daemon=True).start()


def by_name(scratch: str, port: str, *ips: str) -> Steps:
    """The name's first machine dies. Then lookups hang too, since it was also the name server."""
    os.environ["TESSEL_TCP"] = "1"
    hosts, servers = Path(scratch, "hosts"), Path(scratch, "resolv.conf")
    listing = "".join(f"{ip} cluster.test\n" for ip in ips)
    hosts.write_text(listing)
    servers.write_text(f"nameserver {ips[0]}\n")
    sh(f"mount --bind {hosts} /etc/hosts; mount --bind {servers} /etc/resolv.conf")
    with tessel.connect(f"{ips[0]}:{port}") as direct:
        first_home = direct.home
    # A worker chooses among the machines at random. This many all miss one with odds of e^-20.
    newcomers = range(20 * len(ips))
    for _ in newcomers:
        if (t := tessel.connect(f"cluster.test:{port}")).home == first_home:
            break
        t.close()
    else:
        raise AssertionError("no worker chose the name's first machine")
    count = t.counter()
    hosts.write_text("")
    yield
    t.atomically(count.add, 1, timeout=FAILOVER_LIMIT)
    hosts.write_text(listing)
    for _ in newcomers:
        began = time.monotonic()
        tessel.connect(f"cluster.test:{port}").close()
        assert time.monotonic() - began < FAILOVER_LIMIT, "a new worker waited for the dead machine"
    yield


def strayed(own: str, other: str) -> Steps:
    """Connects through a relay, which is then pointed at another cluster."""
    os.environ["TESSEL_TCP"] = "1"
    listener, targets, ends = socket.create_server(("127.0.0.1", 0)), [own], []

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def relay() -> None:
        while near := listener.accept()[0]:
            ip, port = targets[-1].split(":")
            far = socket.create_connection((ip, int(port)))
            ends.append(near)
            meanwhile(pump, near, far)
            meanwhile(pump, far, near)

    meanwhile(relay)
    t = tessel.connect(f"127.0.0.1:{listener.getsockname()[1]}")
    count = t.counter()
    targets.append(other)
    for end in list(ends):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
    try:
        said = t.atomically(count.get, timeout=30)
    except tessel.Error as error:
        said = error
    assert "belongs to cluster" in str(said), f"the call ended with {said!r}"
    yield


def green(*addresses: str) -> Steps:
    """Parks greenlets, which another must be able to wake after their node has died."""
    import gevent

    t = tessel.connect(list(addresses))
    bag = t.bag()
    takers = [gevent.spawn(t.atomically, bag.take, timeout=30) for _ in range(GREENLETS)]
    gevent.sleep(0.5)
    yield
    for item in range(GREENLETS):
        t.atomically(bag.put, item)
    assert sorted(taker.get() for taker in takers) == list(range(GREENLETS))
    yield


def function(machine: str, *addresses: str) -> Steps:
    """Holds a variable, on a machine where no node can see it die."""
    os.environ.update(TESSEL_TCP="1", TESSEL_MACHINE_ID=machine)
    socket.sethostname(machine)
    t = tessel.connect(list(addresses))
    _held = t.var(machine)
    yield


def wide(*addresses: str) -> Steps:
    os.nice(10)
    t = tessel.connect(list(addresses))
    array, total = t.array(WIDTH, 1), t.var(0)
    cells = [array[index] for index in range(WIDTH)]

    def add_up(times: int) -> None:
        for _ in range(times):
            t.atomically(lambda tx: tx.write(total, sum(tx.read_many(cells))))

    add_up(1)
    assert t.atomically(total.read) == WIDTH
    meanwhile(add_up, sys.maxsize)
    yield


def flood(*addresses: str) -> Steps:
    os.nice(10)
    has_begun = threading.Event()

    async def keep_adding(t: tessel.aio.Tessel, counts: list[tessel.TCounter]) -> None:
        async def add(tx: tessel.aio.Tx) -> None:
            for count in counts:
                await count.add(tx, 1)

        while True:
            with suppress(tessel.Unreachable):
                await t.atomically(add)
                has_begun.set()

    async def run() -> None:
        t = await tessel.aio.connect(list(addresses))
        counts = [await t.counter(host=host) for host in (1, 2, 3)]
        await asyncio.gather(*(keep_adding(t, counts) for _ in range(OPEN_CALLS)))

    meanwhile(asyncio.run, run())
    assert has_begun.wait(30), "no call of the flood has committed"
    yield


if __name__ == "__main__":
    steps = globals()[sys.argv[1]](*sys.argv[2:])
    for _line in sys.stdin:
        next(steps)
        print("done", flush=True)

"""On a lone node: a Python worker's speed, a Rust worker's memory, and the time to restart.

Run it with the paths of the `tessel` binary and of the examples' `picker`.
"""

import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tessel

ADDRESS = "127.0.0.1:7490"
ELEMENTS, BATCH, JOBS = 4_000_000, 2000, 2000


def private_mib(process):
    lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_")) / 1024


def measure_pickers(t, picker):
    """There are two, so that their code is shared, as it is among any machine's workers."""
    dock = {name: t.bag() for name in ("rush", "routine", "receipts")}
    dock |= {"present": t.counter(), "open": t.var(True)}
    t.replace("warehouse/dock", t.var(dock))
    pickers = [subprocess.Popen(picker) for _ in range(2)]
    bins = t.counters(2, JOBS)
    for number in range(JOBS):
        job = {"number": number, "source": bins[0], "target": bins[1], "count": 1}
        t.atomically(dock["routine"].put, job)
        t.atomically(dock["receipts"].take, timeout=10)
    print(f"a Rust worker has {max(map(private_mib, pickers)):.2f} MiB of private memory")
    t.atomically(dock["open"].write, False)
    assert [process.wait() for process in pickers] == [0, 0]


def fill(first):
    def write(tx):
        for index in range(first, first + BATCH):
            tx.write(array[index], index + 1)

    with tessel.connect() as t:
        array = t.lookup("array")
        t.atomically(write)


def main(binary, picker):
    os.environ["TESSEL_ADDRESS"] = ADDRESS
    with tempfile.TemporaryDirectory() as folder:
        command = [binary, "node", "--dir", folder, "--listen", ADDRESS]
        node = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            subprocess.run([binary, "init", ADDRESS], check=True, capture_output=True)
            subprocess.run([sys.executable, Path(__file__).with_name("transfers.py")], check=True)
            t = tessel.connect()
            measure_pickers(t, picker)

            array = t.array(ELEMENTS, 0)
            t.replace("array", array)
            with multiprocessing.get_context("spawn").Pool(8) as pool:
                pool.map(fill, range(0, ELEMENTS, BATCH))
            began = time.monotonic()
            node.kill()
            node.wait()
            node = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            t.atomically(array[0].write, 0)
            print(f"it commits {time.monotonic() - began:.2f} s after it is killed")
            assert t.atomically(array[-1].read) == ELEMENTS
        finally:
            node.kill()
            node.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])

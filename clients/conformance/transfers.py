"""Compares the transfers a second of one process in each language. Run scripts/bench-clients.

A transfer reads two bins, which are plain variables on any of three hosts, and writes both. Each
program is given a number of calls to keep in flight and a number of seconds. It warms up for that
long, measures for that long, and prints its rate. The stock is counted after every run.
"""

import argparse
import os
import resource
import statistics
import subprocess
import tempfile

from clusters import cluster_of
from programs import command

import tessel

BINS_PER_HOST, STOCK = 5000, 10**6
#: The Rust client is measured at its best, on whichever number of threads that is.
CONTENDERS = [("rust", 1), ("rust", 4), ("go", None), ("java", None), ("typescript", None)]


def stock_bins(t):
    arrays = [t.array(BINS_PER_HOST, STOCK, host=host) for host in t.hosts()]
    bins = [bin for array in arrays for bin in array]
    t.replace("transfers/bins", t.var(bins))
    return bins


def measure(t, bins, language, calls, seconds, threads=1):
    """One run's transfers a second."""
    settings = {"TESSEL_ADDRESS": t.address, "TOKIO_WORKER_THREADS": str(threads or 1)}
    arguments = [*command(language, "transfers"), str(calls), str(seconds)]
    rate = float(subprocess.check_output(arguments, env=os.environ | settings))
    assert sum(t.atomically(lambda tx: tx.read_many(bins))) == len(bins) * STOCK
    return rate


def cpu_of_children():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=256)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    rates, cores = {it: [] for it in CONTENDERS}, dict.fromkeys(CONTENDERS, 0)
    with tempfile.TemporaryDirectory() as folder, cluster_of(3, folder) as cluster:
        with tessel.connect(cluster.address) as t:
            bins = stock_bins(t)
            for language, threads in CONTENDERS * options.rounds:
                before = cpu_of_children()
                rate = measure(t, bins, language, options.calls, options.seconds, threads)
                rates[language, threads].append(rate)
                busy = (cpu_of_children() - before) / (2 * options.seconds * options.rounds)
                cores[language, threads] += busy
    rust = max(statistics.median(runs) for it, runs in rates.items() if it[0] == "rust")
    for (language, threads), runs in rates.items():
        name = f"{language}, {threads} thread(s)" if threads else language
        rate = statistics.median(runs)
        print(
            f"{name:20}{rate:9,.0f} a second ({min(runs):,.0f} to {max(runs):,.0f}),",
            f"{rate / rust:.0%} of Rust's, on {cores[language, threads]:.1f} cores",
        )


if __name__ == "__main__":
    main()

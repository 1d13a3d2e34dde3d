"""The end of a run's first half with `--old`, in which each start of a node chose its release."""

import re
from concurrent.futures import ThreadPoolExecutor

import elastic
import load
from faults import Trouble

import tessel


def finalise(f: Trouble) -> None:
    """Upgrades the nodes that run the old release, and finalises, perhaps amid another fault."""
    old, f.cluster.old = f.cluster.old, None
    for node in (node for node in f.nodes if old in node.process.args):
        f.terminate(node)
        f.start([node])
        f.order("upgrade", "wait", "--timeout", 90)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(f.cluster.command, "upgrade", "finalise")
        elastic.perhaps_strike(f)
    if f.order("upgrade", "finalise"):
        with tessel.connect(f.cluster.addresses()) as t:
            load.extend_world(t)
            creator = load.World(t).records.id.split(".")[1]
        dump = f.cluster.command("dump", "--timeout", 90).stdout
        f.run.added_variables = len(re.findall(rf'"create":"\d+\.{creator}\.', dump))

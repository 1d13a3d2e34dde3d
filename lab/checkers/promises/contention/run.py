"""One run of this load: set up, work amid faults, read the final state, wait for garbage to go."""

import os
import random
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from time import monotonic, sleep

from load import persist

import tessel

from . import jobs, load, specialists
from .backups import Backups
from .crew import TIMEOUT, Stuck, Workers, ask, holding, line_from, until
from .record import Journal, events_in
from .worker import meter

RECLAIMED_WITHIN = 300
#: The audit resolves every doubt, long after some of their workers were killed. Snapshots are
#: frequent, so that faults land in the middle of them.
NODE_FLAGS = ["--keep-outcomes", 1_000_000, "--log-limit", "16MiB"]


def conduct(options, binary, nodes=None):
    """`nodes` is `check.py`'s run, which has the cluster and deals its faults. Without one, the
    cluster is at `options.address`. Returns why the run could not go on, if it could not.
    """
    folder = options.folder / "contention"
    folder.mkdir()
    try:
        with ExitStack() as stack:
            Run(options, binary, nodes, folder, stack).go()
    except Stuck as stuck:
        return str(stuck)


def watch_machine(journal, folder):
    file = os.open(folder / "meter", os.O_WRONLY | os.O_CREAT)

    def flush():
        sleep(0.02)
        os.pwrite(file, b".", 0)
        os.fdatasync(file)

    threading.Thread(target=meter, args=(journal, None, flush), daemon=True).start()


class Run:
    def __init__(self, options, binary, nodes, folder, stack):
        self.options, self.binary, self.nodes = options, binary, nodes
        self.folder, self.journal = folder, Journal(folder, "conductor")
        watch_machine(self.journal, nodes.scratch if nodes else folder)
        self.addresses = nodes.cluster.addresses if nodes else lambda: options.address.split(",")
        prefix, machines = f"contention/{random.getrandbits(32):x}/", nodes and nodes.machines
        name = prefix + "world"
        self.workers = Workers(self.journal, options.seed, folder, self.addresses, name, machines)
        stack.enter_context(closing(self.workers))
        self.t = t = stack.enter_context(persist(tessel.connect, self.addresses()))
        hosts = set(t.hosts())
        if nodes:
            program = {"folder": str(nodes.scratch / "program"), "insecure": True}
            program["listen"] = f"{machines[-1].ip}:7400"
            nodes.program = self.workers.start("work", program)
            hosts.add(int(line_from(nodes.program)))
        self.world = persist(t.atomically, load.make_world, sorted(hosts), prefix)
        self.world["jobs"] = persist(t.atomically, jobs.make, sorted(hosts))
        if options.grown:
            self.world["registers"]["elder"] = persist(t.lookup, nodes.cluster.FIRST_VARIABLE)
        persist(t.atomically, lambda tx: tx.register(prefix + "world", tx.var(self.world)))

    def go(self):
        sleepers = [self.workers.start("sleep") for _ in range(2 * self.options.workers)]
        held, began = [holding(sleeper) for sleeper in sleepers], monotonic()
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGSTOP)
        roles = ["flood", "crowd", "scheduler", "scheduler", *specialists.ROLES]
        for role in roles + ["work"] * self.options.workers:
            self.workers.start(role)
        if self.options.grown:
            self.workers.start("elder")
        backups = Backups(self.binary, self.addresses, self.folder)
        with backups.taking():
            self.deal_faults()
        print("the faults should end now; letting the calls end", file=sys.stderr)
        is_overdue = monotonic() - began > RECLAIMED_WITHIN
        self.await_states(held, ["dormant"] if is_overdue else ["dormant", "live"])
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGCONT)
        self.end_calls()
        backups.restore(self.journal, self.workers.name)
        if not self.nodes:
            self.journal.note("fault", kind="unknown", began=began, excuses=["all"])
        with ThreadPoolExecutor(1) as pool, self.t:
            audited = pool.submit(audit, self.t, self.world, self.journal, self.folder)
            until(audited.done, "reading the final state", 600)
        # Elsewhere, a killed worker may be on a machine where no node can see that it has gone.
        self.await_states(audited.result(), ["gone"] if self.nodes else ["gone", "dormant"])

    def deal_faults(self):
        nodes, workers = self.nodes, self.workers
        if not nodes:
            return workers.deal(monotonic() + self.options.seconds, workers.deck)
        nodes.save_folders()
        with ThreadPoolExecutor(1) as pool:
            dealt = pool.submit(workers.deal, monotonic() + self.options.seconds, workers.deck)
            nodes.trouble_nodes()
        dealt.result()
        if not nodes.has_recovered:
            raise Stuck("the cluster did not recover from a fault")
        workers.deal(0, [workers.kill_program_node])
        if not nodes.await_recovery("healthy", monotonic()).get("healthy"):
            raise Stuck("the cluster did not become healthy")

    def end_calls(self):
        workers = self.workers
        workers.finish([it for it in workers.live if not it.node], TIMEOUT if self.nodes else 600)
        for program in [it for it in workers.live if it.node]:
            # The other workers and the audit need this program's host, so it finishes last.
            workers.finish([program], TIMEOUT)
            line_from(workers.start("serve", program.node))

    def await_states(self, ids, due):
        deadline = monotonic() + RECLAIMED_WITHIN
        for id in ids:
            while True:
                state = ask(self.binary, self.addresses(), "why", id).get("state")
                if state in due or monotonic() > deadline:
                    break
                sleep(1)
            self.journal.note("state", id=id, state=state, due=due)


def audit(t, world, journal, folder):
    """Resolves each doubt, reads everything and frees the names. Returns the ids of garbage."""

    def read(body, *args):
        return persist(t.atomically, lambda tx: body(tx, *args))

    def read_receipts(tx, calls):
        return tx.read_many(load.receipt(world, slots[call]) for call in calls)

    def drain(container):
        return list(iter(lambda: read(load.take, world, container), None))

    slots, garbage, receipts = {}, [], {}
    for event in events_in(folder):
        if event["what"] == "doubt":
            journal.note("resolved", call=event["call"], applied=persist(t.resolve, event["id"]))
        elif "receipt" in event:
            slots[event["call"]] = event["receipt"]
        elif event.get("fate") == "garbage":
            garbage.append(event["id"])
    calls = list(slots)
    for batch in (calls[n : n + 5000] for n in range(0, len(calls), 5000)):
        receipts.update(zip(batch, read(read_receipts, batch), strict=True))
    keys = [*world["registers"], *load.RESERVED]
    journal.note(
        "final",
        receipts=receipts,
        registers={key: read(load.read_register, world, key) for key in keys},
        balances=[read(load.balance, account) for account in world["accounts"]],
        containers={container: drain(container) for container in load.CONTAINERS},
        jobs=jobs.drain(t, world["jobs"]),
    )
    for name in persist(t.names, world["prefix"]):
        persist(t.unregister, name)
    return garbage

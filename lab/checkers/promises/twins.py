"""Faults in which two live processes claim to be one node.

A node is paused, as if its machine had frozen, and a replacement is started on a spare machine.
Later the original wakes. At most one of the two may count, and the other must exit with an error.

A replacement may have a new address, or advertise the original's. A shared address then behaves as
a name in DNS does: each machine's new connections go to one process or the other, and its open
connections stay where they are. No fault here lets two folders be short of data at once.
"""

import re
import shutil
import signal
import time
from contextlib import ExitStack, contextmanager
from functools import partial

from cluster import Node, sh
from faults import Trouble

PAGE, READY_LIMIT, REFUSAL_LIMIT, EXIT_LIMIT = "127.0.0.1:7480", 60, 15, 30


class Twins:
    """The original, its replacement, and up to two `peers` that share a host with them."""

    def __init__(self, f):
        self.f, self.run, self.cluster, self.rng = f, f.run, f.cluster, f.rng
        self.original, *self.peers = self.replicas_of_some_host()
        self.is_alone = not self.peers
        # A host with one replica can move only by a copy, since nothing else has its data.
        self.start = "copy" if self.is_alone else f.rng.choice(["empty", "copy", "old copy"])
        self.shares_address = self.start == "empty" or f.rng.random() < 0.5
        self.replacement = Node(self.original.number, self.run.spare, self.original.disk, 7400)
        self.replacement.name = f"twin{self.original.number}"
        self.replacement.folder = self.original.disk.path / self.replacement.name
        self.is_rebuilt = self.was_original_killed = False
        self.machines = [*self.run.machines, self.run.spare]
        f.severe = True
        if self.start == "old copy":
            with f.paused([self.original]):
                self.copy_folder()
            f.wait(1, 3)

    def replicas_of_some_host(self):
        status = self.cluster.wait_until("healthy", READY_LIMIT)
        by_address = {node.address: node for node in self.cluster.nodes}
        by_number = {node["node"]: by_address.get(node["address"]) for node in status["nodes"]}
        copies = self.rng.choice(status["hosts"][1:])["copies"]
        nodes = [by_number[copy["node"]] for copy in copies]
        return self.rng.sample(nodes, min(3, len(nodes)))

    def copy_folder(self):
        time.sleep(0.2)  # The paused node's last writes end.
        folder = self.replacement.folder
        sh(f"cp -a {self.original.folder} {folder}; sync -f {folder}")

    def pause(self, *nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)

    def wake(self, *nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)

    def lead_to_original(self, machines):
        """From now on the shared address takes these machines to the original, and no others."""
        if self.shares_address:
            others = [machine for machine in [*self.machines, None] if machine not in machines]
            self.cluster.redirect(self.original, self.replacement, others)

    def start_replacement(self):
        where = "the same address" if self.shares_address else "a new address"
        self.f.say(f"replace, by {self.start} at {where}, the paused", [self.original])
        self.pause(self.original)
        if self.start == "copy":
            self.copy_folder()
        self.lead_to_original([])
        flags = ["--advertise", self.original.address] if self.shares_address else []
        flags += ["--new-address"] * (len(self.cluster.nodes) == 1 and not self.shares_address)
        self.cluster.start(self.replacement, "--http", PAGE, *flags)
        if not self.shares_address:
            self.cluster.visitors.append(self.replacement)
            self.run.publish_addresses()

    def await_replacement(self, since=None):
        """Returns whether it took over. Only the move of a host's one replica may be refused."""
        deadline = (since or time.monotonic()) + (REFUSAL_LIMIT if self.is_alone else READY_LIMIT)
        while self.replacement.process.poll() is None and time.monotonic() < deadline:
            if self.cluster.is_ready(self.replacement, PAGE):
                if self.is_alone or self.cluster.ask("status").get("healthy"):
                    self.is_rebuilt = True
                    break
            time.sleep(0.2)
        complaint = (
            f"{self.replacement.name} did not take over: {self.run.last_words(self.replacement)}"
        )
        self.run.expect("O2", self.is_rebuilt or self.is_alone, complaint)
        self.f.wait(1, 2)
        return self.is_rebuilt

    def end_original_if_paired(self, partner: Node) -> None:
        """A clean stop of `partner` beside a silent node may pair it with the original. Only then
        may the replacement wait for an operator to say that the original has stopped.
        """

        def is_paired() -> bool:
            said = str(self.cluster.ask("status").get("problems"))
            pairs = re.findall(r"needs both of nodes (\d+) and (\d+)", said)
            ours = {str(self.original.number), str(partner.number)}
            return ours in map(set, pairs) and "`tessel override`" in said

        is_ready = partial(self.cluster.is_ready, self.replacement, PAGE)
        if self.f.comes_true(lambda: is_ready() or is_paired(), REFUSAL_LIMIT) and is_paired():
            self.f.kill([self.original])
            self.was_original_killed = True
            self.cluster.swapped.add(self.original.number)
            self.f.comes_true(lambda: self.cluster.attend_to_pair() or is_ready(), REFUSAL_LIMIT)

    def empty_beside_original(self, peer: Node) -> None:
        """The peer returns with an empty folder, and can reach only the original, which wakes."""
        self.f.kill([peer])
        self.f.swap_folder(peer, None)
        with self.cut_off(self.original, peer):
            self.lead_to_original([self.original.machine, peer.machine, self.run.machines[-1]])
            self.wake(self.original)
            self.f.wait(0, 3)
            self.f.start([peer])
            self.f.wait(7, 10)

    def restart(self, peer, how):
        self.f.terminate(peer) if how == "stop" else self.f.kill([peer])
        if how == "empty":
            self.f.swap_folder(peer, None)
        self.f.start([peer])

    def cut(self, nodes, others):
        """Cuts the machines of some nodes off from those of others. Workers reach both sides."""
        self.f.details.append(f"cut {[n.name for n in nodes]} from {[n.name for n in others]}")
        ends = ([node.machine for node in side] for side in (nodes, others))
        return self.cluster.dropping(*ends)

    def cut_off(self, *nodes):
        everyone = [*self.cluster.nodes, self.replacement]
        return self.cut(nodes, [node for node in everyone if node not in nodes])

    def settle(self):
        """Waits for one twin to give way, and then runs the other's folder at home."""
        twins = [self.original, self.replacement]
        self.wake(*twins, *self.peers)
        self.lead_to_original([])
        deadline = time.monotonic() + EXIT_LIMIT
        while time.monotonic() < deadline and all(n.process.poll() is None for n in twins):
            time.sleep(0.1)
        time.sleep(1)
        exited = [node for node in twins if node.process.poll() is not None]
        said = {node.name: (node.process.returncode, self.run.last_words(node)) for node in exited}
        self.run.record("twins", details=self.f.details, exited=said)
        is_refused = self.is_alone and not self.is_rebuilt  # It may wait for the operator.
        self.run.expect(
            "O12",
            len(exited) == 1 or (is_refused and not exited),
            f"{len(exited)} of 2 processes of one node exited, {said}: {self.f.details}",
        )
        if self.was_original_killed:
            del said[self.original.name]
        for name, (code, line) in said.items():
            self.run.expect("O12", code > 0 and line, f"{name} gave way with {code}: {line}")

        kept = self.replacement if self.is_rebuilt else self.original
        if len(exited) == 1:
            kept = self.original if exited == [self.replacement] else self.replacement
        for node in twins:
            if node is not kept or kept is self.replacement:
                node.process.kill()
                node.process.wait()
        self.cluster.redirect(self.original, self.replacement, [])
        self.cluster.visitors.clear()
        if kept is self.replacement:
            self.cluster.swapped.add(kept.number)
            shutil.rmtree(self.original.folder)
            sh(f"mv {kept.folder} {self.original.folder}; sync -f {self.original.folder}")
        shutil.rmtree(self.replacement.folder, ignore_errors=True)
        if self.original.process.poll() is not None:
            alone = len(self.cluster.nodes) == 1 and not self.shares_address
            self.cluster.start(self.original, *["--new-address"] * alone)


@contextmanager
def twins_of(f):
    twins = Twins(f)
    yield twins
    twins.settle()


def twin_wakes(f):
    """The original wakes where workers can reach it and no node can. It must serve nothing."""
    with twins_of(f) as t:
        t.start_replacement()
        t.await_replacement()
        with t.cut_off(t.original):
            t.lead_to_original([t.original.machine, f.run.machines[-1]])
            t.wake(t.original)
            f.wait(4, 8)


def twin_wakes_early(f):
    """The original wakes while its replacement is still starting, or being rebuilt."""
    with twins_of(f) as t:
        t.start_replacement()
        f.wait(0, f.rng.choice([0.05, 0.3, 1]))
        t.lead_to_original([machine for machine in t.machines if f.rng.random() < 0.5])
        t.wake(t.original)
        f.wait(2, 4)


def twin_majorities(f):
    """A peer restarts and reaches the original, while the other peer keeps to the replacement."""
    with twins_of(f) as t:
        t.start_replacement()
        if t.await_replacement():
            turncoat = t.peers[0]
            t.lead_to_original([t.original.machine, turncoat.machine, f.run.machines[-1]])
            with t.cut([t.replacement], [t.original, turncoat]):
                t.wake(t.original)
                t.restart(turncoat, f.rng.choice(["kill", "kill", "stop", "empty"]))
                f.wait(4, 6)
                with t.cut_off(t.original, turncoat):
                    f.wait(7, 10)


def twin_answers(f):
    """Commits are only on the replacement and one peer. That peer loses its folder, and asks the
    original what it has missed.
    """
    with twins_of(f) as t:
        t.start_replacement()
        if t.await_replacement():
            emptied, laggard = t.peers
            with ExitStack() as later:
                with t.cut_off(laggard):
                    f.wait(3, 5)
                    later.enter_context(t.cut_off(t.replacement))
                    t.lead_to_original(f.run.machines)
                    t.restart(emptied, "empty")
                    t.wake(t.original)
                    f.wait(3, 4)
                f.wait(5, 7)


def twin_keeps_note(f):
    """A peer stops cleanly, and only the original hears of it. Much later it returns with an
    empty folder, and can reach only the original.
    """
    with twins_of(f) as t:
        stopped, other = t.peers
        t.pause(other)
        f.terminate(stopped)
        t.pause(t.original)
        t.wake(other)
        t.start_replacement()
        f.wait(1, 3)
        f.start([stopped])
        began = time.monotonic()
        t.end_original_if_paired(stopped)
        if t.await_replacement(began) and not t.was_original_killed:
            t.empty_beside_original(stopped)
        else:
            f.run.record("unreached", what="the second half of `twin_keeps_note`")


def twin_outlasts_pair(f: Trouble) -> None:
    """The same, but the third is taken back before the original is replaced. So no operator is due,
    and the original lives to meet the emptied peer.
    """
    with twins_of(f) as t:
        stopped, other = t.peers
        t.pause(other)
        t.restart(stopped, "stop")
        t.wake(other)
        f.await_health()
        t.start_replacement()
        if t.await_replacement():
            t.empty_beside_original(stopped)


def twin_soup(f):
    """Random pauses, cuts and restarts around both twins. Only one peer's folder is emptied."""
    with twins_of(f) as t, ExitStack() as cuts:
        t.start_replacement()
        nodes = [t.original, t.replacement, *t.peers]
        for _ in range(14 * t.await_replacement()):
            node, choice = f.rng.choice(nodes), f.rng.random()
            if choice < 0.25:
                t.wake(*f.rng.sample(nodes, 2))
            elif choice < 0.35:
                t.pause(node)
            elif choice < 0.5:
                t.lead_to_original([machine for machine in t.machines if f.rng.random() < 0.5])
            elif choice < 0.75:
                cuts.close()
                cuts.enter_context(t.cut_off(*f.rng.sample(nodes, f.rng.randint(1, 2))))
            else:
                t.wake(peer := f.rng.choice(t.peers))
                t.restart(peer, f.rng.choice(["kill", "stop", *["empty"] * (peer is t.peers[0])]))
            f.wait(0, f.rng.choice([0.3, 3]))


SCENARIOS = {
    "twins": [
        twin_wakes,
        twin_wakes_early,
        twin_majorities,
        twin_answers,
        twin_keeps_note,
        twin_outlasts_pair,
        twin_soup,
    ]
}

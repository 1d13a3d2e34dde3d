"""The faults. Each is a function that causes trouble for a few seconds, and mends it."""

import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

from cluster import Node, sh


@contextmanager
def stopped(processes):
    processes = list(processes)
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)


class Trouble:
    """One fault, and what it excuses: every limit if it is `severe`, and those of the machines that
    are `cut_off`.
    """

    def __init__(self, run, rng):
        self.run, self.cluster, self.rng = run, run.cluster, rng
        self.nodes = rng.sample(self.cluster.nodes, len(self.cluster.nodes))
        self.severe, self.cut_off, self.paused_nodes, self.details = False, [], [], []

    def wait(self, least=1.5, most=5):
        time.sleep(self.rng.uniform(least, most))

    def comes_true(self, holds, limit):
        deadline = time.monotonic() + limit
        while not (has_held := holds()) and time.monotonic() < deadline:
            time.sleep(0.1)
        return has_held

    def await_health(self):
        status = self.run.await_recovery("healthy", time.monotonic())
        self.run.expect("O2", status.get("healthy"), f"not healthy: {status.get('problems')}")
        return status

    def spare_last_address(self):
        """Keeps one of the first addresses in use, since a worker that sleeps through the run knows
        no others.
        """
        if [node for node in self.nodes if node.port == 7400] == self.nodes[:1]:
            self.nodes.reverse()

    def say(self, what, nodes):
        self.details.append(f"{what} {[node.number for node in nodes]}")

    def order(self, *words):
        """Gives an operator's command. A refusal that changed nothing is tried again for 20 s."""
        deadline = time.monotonic() + 20
        while (
            "nothing was changed" in (done := self.cluster.command(*words)).stderr
            and time.monotonic() < deadline
        ):
            time.sleep(0.2)
        self.run.expect(
            "O5",
            done.returncode == 0,
            f"`tessel {' '.join(map(str, words))}` failed: {done.stderr[-400:]}",
        )
        return done.returncode == 0

    def kill(self, nodes):
        self.say("kill", nodes)
        for node in nodes:
            self.run.notice_exit(node)
            node.process.kill()
        for node in nodes:
            node.process.wait()

    def terminate(self, node):
        self.say("SIGTERM", [node])
        node.process.terminate()
        try:
            self.run.expect(
                "O3",
                (code := node.process.wait(8.5)) in (0, -signal.SIGTERM),
                f"node {node.number} exited with {code} on SIGTERM",
            )
        except subprocess.TimeoutExpired:
            self.run.expect(
                "O3", False, f"node {node.number} was still running 8.5 s after SIGTERM"
            )
            self.kill([node])

    def start(self, nodes):
        for node in nodes:
            self.cluster.start(node)

    def swap_folder(self, node, old):
        self.say("old folder" if old else "empty folder", [node])
        self.cluster.swapped.add(node.number)
        shutil.rmtree(node.folder, ignore_errors=True)
        if old:
            shutil.copytree(old, node.folder)
            sh(f"sync -f {node.folder}")

    def old_copy(self, node):
        """The folder as it was at an earlier time: at the first fault that wanted one, or else a
        moment ago.
        """
        copy = self.cluster.scratch / f"old{node.number}.{node.port}"
        if not copy.exists() or self.rng.random() < 0.5:
            shutil.rmtree(copy, ignore_errors=True)
            with self.paused([node]):
                time.sleep(0.05)
                sh(f"cp -a {node.folder} {copy}")
            self.wait(1, 3)
        return copy

    @contextmanager
    def killed(self, nodes):
        self.kill(nodes)
        yield
        self.start(nodes)

    @contextmanager
    def paused(self, nodes):
        self.say("pause", nodes)
        self.paused_nodes += nodes
        with stopped(node.process for node in nodes):
            yield

    @contextmanager
    def unpowered(self, nodes):
        """The nodes die, their disks lose what was not flushed, and no packet tells anyone."""
        with self.isolated(nodes):
            self.say("power loss", nodes)
            for node in nodes:
                self.run.notice_exit(node)
                node.process.kill()
            for node in nodes:
                node.disk.lose_power()
            for node in nodes:
                node.process.wait()
                self.run.record("power_loss", lost_unflushed=node.disk.regain_power())
            yield
        self.start(nodes)

    @contextmanager
    def stuck(self, nodes):
        self.say("stuck disk", nodes)
        with ExitStack() as stack:
            for node in nodes:
                sh(f"fsfreeze -f {node.disk.path}")
                stack.callback(sh, f"fsfreeze -u {node.disk.path}")
            yield

    def dropping(self, what, nodes, others, **options):
        self.say(what, nodes)
        self.cut_off += [node.machine for node in nodes]
        return self.cluster.dropping([node.machine for node in nodes], others, **options)

    def isolated(self, nodes):
        return self.dropping("isolate", nodes, self.run.machines)


def kill_one(f):
    with f.killed(f.nodes[:1]):
        f.wait(0, 4)


def kill_several(f):
    f.severe = True
    with f.killed(f.nodes[: f.rng.choice([2, 3, len(f.nodes)])]):
        f.wait(0, 7)


def pause_one(f):
    with f.paused(f.nodes[:1]):
        f.wait(0.1, 5)


def stop_one(f):
    f.terminate(f.nodes[0])
    f.wait(0, 2)
    f.start(f.nodes[:1])


def stop_beside_dead(f):
    with f.killed(f.nodes[:1]):
        f.wait(1, 2)
        f.severe = True
        f.terminate(f.nodes[1])
        f.start(f.nodes[1:2])
        status = f.cluster.wait_until("served", 30)
        f.run.expect(
            "O4",
            status.get("served"),
            f"node {f.nodes[1].number} did not come back from SIGTERM: {status.get('problems')}",
        )


def isolate(f):
    with f.isolated(f.nodes[:1]):
        f.wait(0.3, 12)


def long_cut(f):
    """Long enough for TCP's retransmissions to back off to half a minute, and for a node to be
    marked absent.
    """
    f.wait = lambda *_: time.sleep(f.rng.uniform(47, 56))
    f.rng.choice(
        [
            isolate,
            cut_from_peers,
            one_way,
            cut_link,
            split,
            cut_worker,
            pause_one,
            kill_one,
            stuck_disk,
        ]
    )(f)


def cut_from_peers(f):
    """Workers on other machines still reach this node, and every other."""
    with f.dropping("cut from peers", f.nodes[:1], [node.machine for node in f.nodes[1:]]):
        f.wait(2, 12)


def one_way(f):
    machine, others = (
        f.nodes[0].machine,
        [machine for machine in f.run.machines if machine is not f.nodes[0].machine],
    )
    is_deaf = f.rng.random() < 0.5
    f.say("hears nothing" if is_deaf else "is not heard", f.nodes[:1])
    f.cut_off.append(machine)
    with f.cluster.dropping(
        *((others, [machine]) if is_deaf else ([machine], others)), both_ways=False
    ):
        f.wait(1, 8)


def cut_link(f):
    f.cut_off.append(f.nodes[1].machine)
    with f.dropping(
        f"cut from node {f.nodes[1].number}",
        f.nodes[:1],
        [f.nodes[1].machine],
        both_ways=f.rng.random() < 0.7,
    ):
        f.wait(2, 14)


def split(f):
    f.severe = True
    with f.dropping("split off", f.nodes[:2], [node.machine for node in f.nodes[2:]]):
        f.wait(1, 12)


def cut_worker(f):
    """A machine that has only workers loses one node, or all."""
    machine, nodes = (
        f.rng.choice(f.run.machines[len(f.nodes) :]),
        f.nodes[: f.rng.choice([1, 2, len(f.nodes)])],
    )
    f.say(f"cut {machine.ip} from", nodes)
    f.cut_off.append(machine)
    with f.cluster.dropping([machine], [node.machine for node in nodes]):
        f.wait(1, 12)


def packet_loss(f):
    f.severe, percent = True, f.rng.choice([3, 10, 30])
    with f.dropping(
        f"lose {percent}%",
        f.nodes,
        f.run.machines,
        both_ways=False,
        only=f"numgen random mod 100 < {percent}",
    ):
        f.wait(3, 8)


def lose_large_packets(f):
    """As with a wrong MTU: connections open and pings pass, but the first large message jams its
    connection.
    """
    with f.dropping(
        "lose large packets",
        f.nodes[:1],
        [node.machine for node in f.nodes],
        only="meta length > 1000",
    ):
        f.wait(3, 12)


def dead_connections(f):
    """A machine's open connections go silent, as if a firewall forgot them. New ones work."""
    machine = f.nodes[0].machine
    f.say("silence the open connections of", f.nodes[:1])
    ports = [
        [end.split(":")[1] for end in line.split()[2:4]]
        for line in sh(f"{' '.join(machine.enter)} ss -Htn state established").splitlines()
    ]
    pairs = "{" + ",".join(f"{a} . {b}, {b} . {a}" for a, b in ports) + "}"
    with f.cluster.dropping([machine], f.run.machines, only=f"tcp sport . tcp dport {pairs}"):
        f.wait(4, 14)


def resets(f):
    """Connections are reset at random, and only one end is told."""
    f.severe, chance = True, f.rng.choice([1, 5, 20])
    f.say(f"reset {chance} in 1,000 packets to", f.nodes)
    with ExitStack() as stack:
        for node in f.nodes:
            stack.enter_context(
                f.cluster.filtering(
                    [f"meta l4proto tcp numgen random mod 1000 < {chance} reject with tcp reset"],
                    node.machine,
                )
            )
        f.wait(3, 8)


def slow_link(f):
    f.severe, port = True, f.nodes[0].machine.port
    f.say("10 Mbit/s into", f.nodes[:1])
    sh(f"tc qdisc add dev {port} root tbf rate 10mbit burst 64k latency 50ms")
    f.wait(4, 12)
    sh(f"tc qdisc del dev {port} root")


def power_one(f):
    with f.unpowered(f.nodes[:1]):
        f.wait(0, 3)


def power_several(f):
    f.severe = True
    with f.unpowered(f.nodes[: f.rng.choice([2, 3, len(f.nodes), len(f.nodes)])]):
        f.wait(0, 1)


def power_twice(f):
    """The power fails again while the nodes are starting."""
    f.severe = True
    for pause in (f.rng.uniform(0, 0.6), 0):
        with f.unpowered(f.nodes):
            pass
        time.sleep(pause)


def stuck_disk(f):
    with f.stuck(f.nodes[:1]):
        f.wait(1, 8)


def power_after_stuck_disks(f):
    """Whatever is acknowledged while these disks take no write is lost from them."""
    f.severe, nodes = True, f.nodes[: f.rng.randint(min(2, len(f.nodes)), len(f.nodes))]
    with f.stuck(nodes):
        f.wait(0.1, 2)
        for node in f.nodes:
            node.process.send_signal(signal.SIGSTOP)
    with f.unpowered(f.nodes):
        pass


def full_disk(f):
    node = f.nodes[0]
    f.say("full disk", [node])
    sh(
        "for size in 512M 64M 4M 256k 4k; do while fallocate -l $size $(mktemp "
        f"{node.disk.path}/filler.XXXXXX); do :; done; done"
    )
    f.wait(2, 6)
    if f.rng.random() < 0.5:
        f.run.notice_exit(node)
        node.process.kill()
        node.process.wait()
        f.start([node])
        f.wait(1, 2)
    sh(f"rm {node.disk.path}/filler.*")
    time.sleep(0.5)


def empty_folder(f):
    with f.killed(f.nodes[:1]):
        f.swap_folder(f.nodes[0], None)


def damaged_folder(f):
    with f.killed(f.nodes[:1]):
        file = f.rng.choice(
            sorted(
                path
                for path in f.nodes[0].folder.rglob("*")
                if path.is_file() and path.stat().st_size
            )
        )
        content = bytearray(file.read_bytes())
        at, how = (
            f.rng.randrange(max(1, len(content.rstrip(b"\0")))),
            f.rng.choice(["flip", "zero", "cut", "remove"]),
        )
        f.say(f"{how} {file.name} at {at} of", f.nodes[:1])
        content[at] ^= 1
        file.write_bytes(
            {"flip": content, "zero": content[:at].ljust(len(content), b"\0")}.get(
                how, content[:at]
            )
        )
        if how == "remove":
            file.unlink()


def old_folder(f):
    old = f.old_copy(f.nodes[0])
    f.rng.choice([f.terminate, lambda node: f.kill([node])])(f.nodes[0])
    f.swap_folder(f.nodes[0], old)
    f.start(f.nodes[:1])


def old_folder_trap(f):
    """One node lags, so that commits are only on two others. One of those comes back old, while the
    other is dead.
    """
    f.severe, (victim, laggard, *others) = True, f.nodes
    old = f.old_copy(victim)
    with f.isolated([laggard]):
        f.wait(1, 3)
        f.kill([victim, *others])
        f.swap_folder(victim, f.rng.choice([old, old, None]))
    f.start([victim])
    f.wait(2, 4)
    f.start(others)


def amid(f, faults):
    """Starts one of `faults` while the cluster is still busy with the last order or fault."""
    f.severe = True
    f.wait(0, f.rng.choice([0.05, 0.3, 1]))
    if f.rng.random() < 0.5:
        f.nodes = f.rng.sample(f.nodes, len(f.nodes))
    f.rng.choice(faults)(f)


def aftershock(f):
    """A node is being rebuilt, or has just stopped cleanly or moved, when more trouble comes."""
    f.rng.choice([empty_folder, damaged_folder, old_folder, old_folder_trap, stop_one, move])(f)
    amid(f, [power_one, power_several, power_twice, kill_several, split, resets, pile_up, flap])


def drain(f):
    node = f.nodes[0]
    f.say("drain", [node])
    if f.rng.random() < 0.7 and f.order("drain", node.number, "--no-wait"):
        amid(
            f,
            [
                kill_one,
                power_one,
                power_several,
                isolate,
                split,
                pile_up,
                flap,
                empty_folder,
                stuck_disk,
                stop_one,
            ],
        )
    if f.rng.random() < 0.7:
        f.order("drain", node.number)
    f.cluster.wait_until("served", 30)
    f.order("undrain", node.number)


def move(f):
    f.spare_last_address()
    node = f.nodes[0]
    f.rng.choice([f.terminate, lambda node: f.kill([node])])(node)
    node.port = next(f.cluster.ports)
    f.say("new address", [node])
    f.start([node])


def replace(f):
    """A new node joins and takes an old one's place. The old one may be dead, and another may fail
    meanwhile.
    """
    f.spare_last_address()
    old, is_gone, cluster = f.nodes[0], f.rng.random() < 0.5, f.cluster
    new = Node(next(cluster.numbers), old.machine, old.disk, next(cluster.ports))
    new.has_joined = True
    cluster.start(new)
    cluster.nodes.append(new)
    deadline = time.monotonic() + 60
    while not (
        joined := [
            n["node"]
            for n in cluster.ask("status").get("nodes", [])
            if n["address"] == new.address and n["up"]
        ]
    ):
        if time.monotonic() > deadline:
            return f.run.expect("O5", False, f"node {new.number} had not joined after 60 s")
    new.number = joined[0]  # An interrupted join may have used up a number.
    f.say(f"node {joined[0]} joins, and replaces", [old])
    if is_gone:
        f.kill([old])
    words = ["replace", old.number, "--with", joined[0], *(["--gone"] if is_gone else [])]
    if f.rng.random() < 0.5 and f.order(*words, "--no-wait"):
        f.nodes[0] = new
        # A replica that restarts would wait for a dead node, so none does if the old one is gone.
        amid(
            f, [pause_one, isolate, stuck_disk, cut_link] + [kill_one, kill_several] * (not is_gone)
        )
        cluster.wait_until("served", 30)
    if f.order(*words):
        try:
            old.process.wait(30)
        except subprocess.TimeoutExpired:
            f.run.expect(
                "O5", False, f"node {old.number} still ran 30 s after it had been replaced"
            )
            f.kill([old])
        cluster.nodes.remove(old)
        shutil.rmtree(old.folder)


def pile_up(f):
    """Each node in turn gets some trouble, before the earlier ones are mended."""
    f.severe, stacks = True, []
    for node in f.nodes[: f.rng.randint(2, len(f.nodes))]:
        stacks.append(ExitStack())
        stacks[-1].enter_context(
            f.rng.choice([f.killed, f.paused, f.unpowered, f.isolated])([node])
        )
        f.wait(0, 1.2)
        if f.rng.random() < 0.5:
            stacks.pop(f.rng.randrange(len(stacks))).close()
    for stack in f.rng.sample(stacks, len(stacks)):
        stack.close()
        f.wait(0, 0.7)


def flap(f):
    """Many short cuts, pauses and kills, with no time to recover between them."""
    f.severe = True
    for _ in range(12):
        with f.rng.choice([f.isolated, f.isolated, f.paused, f.killed])([f.rng.choice(f.nodes)]):
            f.wait(0.05, 0.8)


def soup(f):
    """Twenty random steps, of any kind at once. Only one node's folder is tampered with, as the
    promises require.
    """
    f.severe, victim, down, cuts, copies = True, f.nodes[0], [], [], []
    for step in range(20):
        node, choice = f.rng.choice([victim, *f.nodes]), f.rng.random()
        if down and choice < 0.35:
            f.start([down.pop(f.rng.randrange(len(down)))])
        elif choice < 0.65 and node not in down:
            f.rng.choice([f.terminate, f.terminate, lambda node: f.kill([node])])(node)
            down.append(node)
            if node is victim and node.folder.exists():
                copies.append(shutil.copytree(node.folder, f.cluster.scratch / f"soup{step}"))
                f.swap_folder(node, f.rng.choice([None, *copies]))
        elif cuts and choice < 0.85:
            cuts.pop(f.rng.randrange(len(cuts))).close()
        else:
            others = [
                other.machine for other in f.rng.sample(f.nodes, f.rng.choice([1, len(f.nodes)]))
            ]
            cuts.append(ExitStack())
            cuts[-1].enter_context(
                f.dropping("cut", [node], others, both_ways=f.rng.random() < 0.7)
            )
        f.wait(0, f.rng.choice([0.2, 1.5]))
    for cut in cuts:
        cut.close()
    f.start(down)
    for copy in copies:
        shutil.rmtree(copy)


SCENARIOS = {
    "calm": [],
    "crash": [kill_one, kill_several, pause_one, stop_one, stop_beside_dead],
    "network": [
        isolate,
        cut_from_peers,
        one_way,
        cut_link,
        split,
        cut_worker,
        packet_loss,
        lose_large_packets,
        dead_connections,
        resets,
        slow_link,
    ],
    "power": [
        power_one,
        power_several,
        power_twice,
        power_after_stuck_disks,
        stuck_disk,
        full_disk,
    ],
    "folders": [empty_folder, damaged_folder, old_folder, old_folder_trap],
    "members": [drain, move, replace],
    "chaos": [pile_up, flap, aftershock, soup],
    "absence": [long_cut],
}

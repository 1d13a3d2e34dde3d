"""Real nodes, each on a machine of its own: a network namespace on a bridge, and an ext4 disk on a
loop device.
"""

import fcntl
import itertools
import json
import math
import os
import random
import re
import shutil
import struct
import subprocess
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

OVERRIDE_REFUSED = re.compile("nothing was changed|no (node|replica) is waiting|so it is not gone")
TESSEL = shutil.which(os.environ.get("TESSEL", "tessel"))
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


class SetupFailed(Exception):
    """The check itself could not go on."""


def sh(script):
    done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True)
    if done.returncode:
        raise SetupFailed(f"{script}: {done.stderr}")
    return done.stdout


def insist(script):
    """Repeats a command that fails while a mount or a loop device is briefly in use."""
    for _ in range(50):
        with suppress(SetupFailed):
            return sh(script)
        time.sleep(0.1)
    return sh(script)


class Machine:
    """A network namespace. Machines with one `identity` can see each other's processes die, as
    containers can.
    """

    def __init__(self, scratch, index, identity):
        self.ip, self.port, self.identity = f"10.9.0.{index}", f"port{index}", identity
        namespace = scratch / f"net{index}"
        self.enter = ["nsenter", f"--net={namespace}"]
        inside = f"ip addr add {self.ip}/24 dev eth0; ip link set eth0 up; ip link set lo up"
        sh(f"""touch {namespace}; unshare --net={namespace} true
               ip link add name {self.port} type veth peer name eth0 netns {namespace}
               ip link set dev {self.port} master switch up
               {" ".join(self.enter)} sh -ec '{inside}'""")

    def run(self, command, log, **env):
        env = dict(os.environ, TESSEL_MACHINE_ID=self.identity, **env)
        with open(log, "a") as output:
            return subprocess.Popen(
                [*self.enter, *map(str, command)], env=env, stdout=output, stderr=output
            )


class Disk:
    def __init__(self, path):
        self.path = path
        sh(f"mkdir {path}; truncate -s 1500M {path}.img; mkfs.ext4 -q -m0 {path}.img")
        self.mount()

    def mount(self):
        """Mounts it with the options that keep the least that was not flushed."""
        options = "loop,discard,data=writeback,noauto_da_alloc"
        insist(f"mount -o {options} {self.path}.img {self.path}")

    def lose_power(self):
        """Stops the file system dead, so that whatever was not flushed never reaches the device."""
        (self.path / "unflushed").write_text("lost")
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(folder)

    def regain_power(self):
        """Returns whether an unflushed write was indeed lost."""
        insist(f"umount {self.path}")
        self.mount()
        canary = self.path / "unflushed"
        was_lost = not canary.exists() or canary.read_text() != "lost"
        canary.unlink(missing_ok=True)
        return was_lost


class Node:
    def __init__(self, number, machine, disk, port):
        self.number, self.machine, self.disk, self.port = number, machine, disk, port
        self.name, self.process, self.has_joined = f"node{number}", None, False
        self.folder, self.zone = disk.path / self.name, f"zone{number % 3}"

    @property
    def address(self):
        return f"{self.machine.ip}:{self.port}"


class Cluster:
    #: A name that a grown cluster's founder stored while it was alone.
    FIRST_VARIABLE = "elder"

    def __init__(self, scratch, flags, options):
        folder, count, tls, is_grown = options.folder, options.nodes, options.tls, options.grown
        self.folder, self.scratch, self.flags, self.tls = folder, scratch, flags, tls
        self.clocks = options.clocks and random.Random(options.seed)
        # The last release's command. Founders run it, and so do half of the later starts.
        self.old, self.releases = options.old, random.Random(options.seed)
        self.tables, self.ports, self.numbers = (
            itertools.count(),
            itertools.count(7401),
            itertools.count(count + 1),
        )
        # The nodes that have had another folder, or been started, since the cluster was healthy.
        self.swapped: set[int] = set()
        self.started: set[int] = set()
        self.first_override = math.inf
        self.redirected = set()
        self.has_zones = bool({"zones", "lose_zone"} & set(options.scenarios))
        self.visitors = []  # Replacements at new addresses, which stay only during one fault.
        self.guest_machines = []
        create_switch()
        if tls:
            sh(f"{TESSEL} certs {folder}/certs")
        self.nodes = [
            Node(n, Machine(scratch, n, f"machine{n}"), Disk(scratch / f"disk{n}"), 7400)
            for n in range(1, count + 1)
        ]
        self.nodes, joiners = (self.nodes[:1], self.nodes[1:]) if is_grown else (self.nodes, [])
        for node in self.nodes:
            self.start(node, release=self.old)
        sizes = ["--hosts", options.hosts] * bool(options.hosts)
        sizes += ["--replicas", options.replicas] * bool(options.replicas)
        self.must("init", "--timeout", 100, *sizes, *self.addresses())
        if is_grown:
            self.grow(joiners)

    def must(self, *words):
        if (done := self.command(*words)).returncode:
            raise SetupFailed(done.stderr)

    def grow(self, joiners):
        """Keeps a copy of the founder's folder from when it was alone, and has the others join."""

        def until(holds, what):
            deadline = time.monotonic() + 120
            while not holds():
                if time.monotonic() > deadline:
                    raise SetupFailed(f"{what} took over 120 s")
                time.sleep(0.1)

        (founder,) = self.nodes
        # A process that exits does this, since a killed node could lose a session's close.
        self.must("set", "--create", self.FIRST_VARIABLE, "null")
        founder.process.kill()
        founder.process.wait()
        self.lone_copy = shutil.copytree(founder.folder, self.scratch / "alone")
        self.start(founder)
        until(lambda: self.ask("status").get("healthy"), "restarting alone")
        for node in joiners:
            node.has_joined = True
            self.start(node)
            self.nodes.append(node)
            until(lambda: len(self.shown_addresses()) == len(self.nodes), "joining")
        founder.process.terminate()
        founder.process.wait()
        self.start(founder)  # Now with `--peers`.
        until(self.is_settled, "growing")

    def guest_nodes(self, count):
        """New nodes that are ready to join, each on a machine and a disk that no member has."""
        for n in range(50 + len(self.guest_machines), 50 + count):
            machine = Machine(self.scratch, n, f"guest{n}")
            self.guest_machines.append((machine, Disk(self.scratch / f"disk{n}")))
        seats = self.guest_machines[:count]
        nodes = [Node(next(self.numbers), *seat, next(self.ports)) for seat in seats]
        for node in nodes:
            node.has_joined = True
        return nodes

    def shown_addresses(self):
        return [node["address"] for node in self.ask("status").get("nodes", [])]

    def is_settled(self):
        status = self.ask("status")
        is_still = status.get("healthy") and not any(it["moving_to"] for it in status["hosts"])
        sizes = [len(it["copies"]) for it in status.get("hosts", [])[: len(self.nodes)]]
        # Only the directory may have five replicas.
        return is_still and sizes[0] in (3, 5) and all(size == 3 for size in sizes[1:])

    def addresses(self):
        return [node.address for node in self.nodes + self.visitors]

    def identity(self, role):
        return {"TESSEL_TLS": f"{self.folder}/certs/{role}"} if self.tls and role else {}

    def start(self, node, *flags, under=(), release=None):
        self.started.add(node.number)
        peers = ",".join(other.address for other in self.nodes if other.number != node.number)
        command = [
            *under,
            release or self.releases.choice([TESSEL, self.old or TESSEL]),
            "node",
            "--dir",
            node.folder,
            "--listen",
            node.address,
            "--machine",
            f"m{node.number}",
            *["--join" if node.has_joined else "--peers", peers] * bool(peers),
            *["--zone", node.zone] * self.has_zones,
            *self.flags,
            *flags,
            *([] if self.tls else ["--insecure"]),
        ]
        if self.clocks:  # As after a reboot, or on a machine that has been up for a day or a year.
            offset = self.clocks.choice([1 - int(time.monotonic()), 0, 86400, 86400 * 365])
            command = [
                "unshare",
                "--time",
                f"--monotonic={offset}",
                f"--boottime={offset}",
                *command,
            ]
        node.process = node.machine.run(
            command, self.folder / f"{node.name}.log", **self.identity("node")
        )

    def command(self, *words, role="operator", limit=120, release=TESSEL):
        env = {name: value for name, value in os.environ.items() if name != "TESSEL_TLS"}
        env.update(self.identity(role), TESSEL_ADDRESS=",".join(self.addresses()))
        is_order = words[0] == "override" and {"--accept-data-loss", "--stopped"} & set(words)
        began = time.monotonic()
        try:
            done = subprocess.run(
                [release, *map(str, words)], env=env, capture_output=True, text=True, timeout=limit
            )
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess(
                words, 124, "", f"it had not ended after {limit} s: {late.stdout} {late.stderr}"
            )
        # Beside its own nodes, only the last release's command gives an override.
        if self.old and "the `tessel` of 0.4 gives the order" in done.stderr:
            return self.command(*words, role=role, limit=limit, release=self.old)
        if is_order and role == "operator" and not OVERRIDE_REFUSED.search(done.stderr):
            self.first_override = min(self.first_override, began)
        return done

    def ask(self, *words):
        done = self.command(*words, "--json", "--timeout", 3)
        return json.loads(done.stdout) if done.returncode == 0 else {"error": done.stderr}

    def wait_until(self, key, limit):
        """Waits until `tessel status` says `healthy` or `served`. Returns the last status."""
        deadline = time.monotonic() + limit
        while not (status := self.ask("status")).get(key) and time.monotonic() < deadline:
            said = str(status.get("problems"))
            # Only a pair needs an operator for one swapped folder.
            if self.swapped and "logged out" in said and "`tessel override`" in said:
                self.attend_to_pair()
            time.sleep(0.1)
        if status.get("healthy"):
            self.swapped, self.started = set(), set()
        return status

    def attend_to_pair(self) -> None:
        """Gives only what the manual says is due, so that a pair which asks for more stays down."""
        self.override(*["--accept-data-loss"] * is_loss_due(self.swapped, self.started))

    def override(self, *flags: object) -> None:
        """Gives an override, and the word that each process or node which it names has stopped."""
        order = ["override", *flags]
        if words := re.findall(r"--stopped(?:-nodes)? [\w,]+", self.command(*order).stderr):
            self.command(*order, *" ".join(words).split())

    def is_ready(self, node, page):
        command = [*node.machine.enter, TESSEL, "health", "--ready", "--http", page]
        env = {name: value for name, value in os.environ.items() if name != "TESSEL_TLS"}
        return subprocess.run(command, env=env, capture_output=True).returncode == 0

    def redirect(self, original, replacement, machines):
        """Sends these machines' new connections for `original` to `replacement`, and no others'.

        `None` among the machines stands for the operator's.
        """
        for machine in self.redirected | set(machines):
            nft = " ".join([*(machine.enter if machine else []), "nft"])
            rule = f"ip daddr {original.machine.ip} tcp dport {original.port} tcp flags syn"
            rule = f"{rule} dnat to {replacement.address};" * (machine in machines)
            # The last rule does nothing, but keeps the kernel translating open connections.
            chain = f"type nat hook output priority -100; {rule} tcp dport 1 dnat to 127.0.0.1;"
            table = f"table ip names {{ chain out {{ {chain} }}; }}"
            sh(f"{nft} 'add table ip names; flush table ip names; {table}'")
        self.redirected = set(machines)

    @contextmanager
    def filtering(self, rules, machine=None):
        """Applies nftables rules on the bridge, or else to what one machine receives."""
        table, hook = (
            f"{'inet' if machine else 'bridge'} fault{next(self.tables)}",
            "input" if machine else "forward",
        )
        nft = " ".join([*(machine.enter if machine else []), "nft"])
        sh(
            f"{nft} 'table {table} "
            f"{{ chain wire {{ type filter hook {hook} priority 0; {'; '.join(rules)}; }}; }}'"
        )
        try:
            yield
        finally:
            sh(f"{nft} delete table {table}")

    def dropping(self, senders, receivers, both_ways=True, only=""):
        """Drops packets between machines in silence: neither end's kernel is told."""
        ends = [
            "{" + ",".join(machine.ip for machine in side) + "}" for side in (senders, receivers)
        ]
        return self.filtering(
            [
                f"ip saddr {a} ip daddr {b} {only} drop"
                for a, b in (ends, ends[::-1])[: 1 + both_ways]
            ]
        )


def is_loss_due(swapped: set[int], started: set[int]) -> bool:
    """One of a pair on another folder may ask for a loss only if its partner has restarted."""
    return any(started - {node} for node in swapped)


def try_machine():
    """Uses everything that the check needs of the machine, with no node. Raises if it cannot."""
    with tempfile.TemporaryDirectory() as folder:
        scratch = private_scratch(folder)
        try:
            create_switch()
            Machine(scratch, 1, "machine1")
            rules = "type filter hook forward priority 0; ip saddr {10.9.0.1, 10.9.0.2} drop;"
            sh(f"nft 'table bridge trial {{ chain wire {{ {rules} }}; }}'")
            for disk in [Disk(scratch / f"disk{n}") for n in range(3)]:
                disk.lose_power()
                disk.regain_power()
        finally:
            sh(f"umount --lazy {scratch}")


def create_switch():
    sh("""ip link set lo up; ip link add name switch type bridge
          ip addr add 10.9.0.254/24 dev switch; ip link set switch up""")


def private_scratch(folder):
    """A folder in memory for disks and namespaces. It vanishes with the mount namespace."""
    scratch = Path(folder) / "scratch"
    sh(f"mkdir {scratch}; mount -t tmpfs tmpfs {scratch}")
    return scratch

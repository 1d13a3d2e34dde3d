"""The table "What each failure costs" in docs/operating.md, on real processes.

Each cluster suffers one failure that lasts, or none, and then every passing failure in turn. After
each step it must serve every host, with all the writes that it has confirmed. No step is timed: a
cluster that waits for the wrong node waits for ever. The clusters are nearly idle, so all run at
once. A frozen node stands for one that is cut off, since a partition needs root.
"""

import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest
from conftest import PATIENCE
from machines import machines, needs_small_disks

import tessel

#: Twice the seconds that a hung disk may take to be noticed. Any other failure is noticed sooner.
NOTICE = 30
#: Each node's machine, and the replicas of each host.
THREE, SPARE, FIVE = ("abc", 3), ("abcd", 3), ("abcde", 5)


class Trial:
    """A cluster with a count on each host. Lasting failures strike the last nodes, which are then
    `out`. Passing ones strike the second."""

    def __init__(self, cluster, shape):
        self.cluster, self.shape, self.replicas = cluster, shape, shape[1]
        self.nodes, self.out = cluster.nodes, []
        self.confirmed, self.last = 0, "the start"
        with tessel.connect(cluster.address) as t:
            counts = [t.var(0, host=host) for host in t.hosts()]
            t.atomically(lambda tx: tx.register("counts", tx.var(counts)))

    @property
    def working(self):
        return [node for node in self.nodes if node not in self.out]

    def suffers(self, failure):
        self.last = failure.__name__
        failure(self)
        self.serves()

    def until(self, what, holds):
        deadline = time.monotonic() + PATIENCE
        while not holds():
            if time.monotonic() > deadline:
                said = [self.cluster.says(it) for it in ("problems", "under_way")]
                raise AssertionError(f"never {what} after {self.last}: {said}")
            time.sleep(0.5)

    def until_each_host(self, what, holds):
        def all_hold():
            hosts = self.cluster.says("hosts", seconds=1)
            return hosts and all(map(holds, hosts))

        self.until(what, all_hold)

    def working_copies(self, host):
        return [it for it in host["copies"] if self.nodes[it["node"] - 1] in self.working]

    def commits(self):
        def count_up(tx):
            counts = tx.lookup("counts").read(tx)
            (seen,) = {count.read(tx) for count in counts}
            for count in counts:
                count.write(tx, seen + 1)
            return seen

        failures = (tessel.Unreachable, tessel.Timeout, tessel.InDoubt)
        with suppress(*failures), tessel.connect(self.cluster.address) as t:
            seen = t.atomically(count_up, timeout=2)
            assert seen >= self.confirmed, "a confirmed commit was lost"
            self.confirmed = seen + 1
            return True

    def serves(self):
        self.until("served", self.commits)

    def serves_without_one_more(self):
        if len(self.working) - 1 > self.replicas // 2:
            self.serves()

    def settles(self):
        """The table is for one failure at a time, so the next waits for the repairs of the last."""

        def has_settled(host):
            copies = self.working_copies(host)
            roles = [it["role"] for it in copies if it["role"] in ("leader", "mirror")]
            return len(roles) == len(copies) == min(self.replicas, len(self.working))

        self.serves()
        self.until_each_host("settled", has_settled)
        self.serves()

    def does_without_the_failed(self):
        def only_working_vote(host):
            voters = [self.nodes[it - 1] for it in host["voters"] or []]
            return voters and all(it in self.working for it in voters)

        self.until_each_host("logged out", only_working_vote)

    def needs_a_person(self):
        assert not self.commits(), f"it did not wait for a person after {self.last}"

    def order(self, *words):
        return subprocess.run(self.cluster._command(*words), capture_output=True, text=True)

    def override(self, *orders):
        """Gives the `orders`, and any word that they ask for, until the cluster serves."""

        def is_obeyed():
            for flags in orders:
                said = self.order("override", *flags).stderr
                if words := re.findall(r"--stopped(?:-nodes [0-9,]+| [0-9a-f,]{8,})", said):
                    self.order("override", *flags, *" ".join(words).split())
            return self.commits() and self.cluster.says("served")

        self.until("overridden", is_obeyed)

    def accept_loss(self):
        gone = [["--gone", str(self.nodes.index(node) + 1)] for node in self.out]
        self.override(*([*flags, "--accept-data-loss"] for flags in [[], *gone]))


# The failures that last.


@contextmanager
def nothing(trial):
    yield


@contextmanager
def down(trial, nodes, how):
    trial.out += nodes
    for node in nodes:
        node.stop(how)
    yield
    for node in nodes:
        node.start()


def stopped(trial):
    return down(trial, trial.nodes[-1:], signal.SIGTERM)


@contextmanager
def stopped_just_before_a_restart(trial):
    with down(trial, trial.nodes[-1:], signal.SIGTERM):
        restart_cleanly(trial)
        trial.accept_loss()
        yield


@contextmanager
def dead_just_before_a_crash(trial):
    with dead(trial):
        crash(trial)
        trial.needs_a_person()
        trial.accept_loss()
        yield


def dead(trial):
    return down(trial, trial.nodes[-1:], signal.SIGKILL)


def two_dead(trial):
    return down(trial, trial.nodes[-2:], signal.SIGKILL)


@contextmanager
def frozen(trial):
    trial.out += trial.nodes[-1:]
    trial.nodes[-1].process.send_signal(signal.SIGSTOP)
    yield
    trial.nodes[-1].process.send_signal(signal.SIGCONT)


@contextmanager
def crashing(trial):
    def crash_again_and_again():
        while not is_mended.wait(1):
            node.stop()
            node.start()

    node, is_mended = trial.nodes[-1], threading.Event()
    trial.out.append(node)
    with ThreadPoolExecutor() as pool:
        pool.submit(crash_again_and_again)
        try:
            yield
        finally:
            is_mended.set()


@contextmanager
def nearly_full(trial):
    trial.nodes[-1].fill_disk(but_mib=6)
    yield
    trial.nodes[-1].free_disk()


@contextmanager
def full(trial):
    trial.out += trial.nodes[-1:]
    trial.nodes[-1].fill_disk()
    yield
    trial.nodes[-1].free_disk()


@contextmanager
def hung(trial):
    trial.out += trial.nodes[-1:]
    with trial.nodes[-1].hung_disk():
        yield


@contextmanager
def away_after_a_power_cut(trial):
    for node in trial.nodes:
        node.process.kill()
    with dead(trial):
        lose_power(trial)
        trial.needs_a_person()
        trial.accept_loss()
        yield


@contextmanager
# The failures that pass.


def restart_cleanly(trial):
    trial.nodes[1].stop(signal.SIGTERM)
    trial.nodes[1].start()


def stop_for_a_while(trial, how=signal.SIGTERM):
    trial.nodes[1].stop(how)
    trial.serves_without_one_more()
    trial.nodes[1].start()


def crash(trial):
    stop_for_a_while(trial, signal.SIGKILL)


def freeze(trial):
    trial.nodes[1].process.send_signal(signal.SIGSTOP)
    trial.serves_without_one_more()
    trial.nodes[1].process.send_signal(signal.SIGCONT)


def lose_power(trial):
    for node in trial.working:
        node.stop()
    for node in trial.working:
        node.start()


def lose_power_with_a_silent_peer(trial):
    silent = trial.cluster.address.replace(":7400", ":7499")
    for node in trial.working:
        node.command += ["--peers", silent]
    lose_power(trial)
    for node in trial.working:
        del node.command[-2:]


def nearly_fill(trial):
    trial.nodes[1].fill_disk(but_mib=6)
    trial.until("short", lambda: "node 2 is nearly full" in str(trial.cluster.says("problems")))
    trial.serves()
    trial.nodes[1].free_disk()


def fill(trial):
    trial.nodes[1].fill_disk()
    time.sleep(3)  # A disk counts as full only once it has stayed so.
    trial.serves_without_one_more()
    trial.nodes[1].free_disk()


def hang(trial):
    with trial.nodes[1].hung_disk():
        trial.serves_without_one_more()


def lose_a_disk(trial):
    trial.nodes[1].stop()
    trial.nodes[1].wipe()
    trial.nodes[1].start()
    if len(trial.working) < trial.replicas:
        trial.override([])


def lose_most_disks(trial):
    """The replicas are level first, so that the override loses nothing."""

    def is_level(host):
        indexes = {it["applied_index"] for it in trial.working_copies(host)}
        return len(indexes) == 1 and None not in indexes

    trial.until_each_host("level", is_level)
    lost = trial.working[-(trial.replicas // 2 + 1) :]
    lost = [node for node in lost if node is not trial.nodes[0]]
    for node in lost:
        node.stop()
    for node in lost:
        node.wipe()
        node.start()
    if len(lost) > trial.replicas // 2:
        trial.needs_a_person()
    trial.accept_loss()


PASSING = [crash, lose_power, stop_for_a_while, freeze, nearly_fill, fill, hang]
PASSING += [lose_power_with_a_silent_peer, lose_a_disk, lose_most_disks]
ANYWHERE = [nothing, stopped, dead, frozen, crashing, nearly_full, full, hung]
LASTING = {
    THREE: [
        *ANYWHERE,
        away_after_a_power_cut,
        stopped_just_before_a_restart,
        dead_just_before_a_crash,
    ],
    SPARE: [*ANYWHERE, away_after_a_power_cut],
    FIVE: [dead, two_dead, hung, away_after_a_power_cut],
}


def soon_restart(trial, _lasting):
    """A clean stop has the failed nodes logged out early."""
    time.sleep(NOTICE)
    trial.suffers(restart_cleanly)


def later_suffer_each(trial, lasting):
    # With no spare, a node that keeps crashing keeps its votes, since it does answer.
    if (trial.shape, lasting) != (THREE, crashing):
        trial.does_without_the_failed()
    for failure in PASSING:
        # An override cannot skip a node that is running.
        if (trial.shape, lasting, failure) != (FIVE, hung, lose_most_disks):
            trial.settles()
            trial.suffers(failure)


def run_trial(folder, shape, lasting, sequel):
    names, replicas = shape
    flags, disks = ["--log-limit", "2MiB"], dict.fromkeys(range(len(names)), 40)
    with machines(len(names), folder, *flags, disks_mib=disks, names=names) as cluster:
        cluster.ask("replicas", str(replicas))
        trial = Trial(cluster, shape)
        trial.settles()
        with lasting(trial):
            trial.serves()
            sequel(trial, lasting)
        trial.until("healthy", lambda: cluster.says("healthy"))


@needs_small_disks
@pytest.mark.timeout(900)
def test_each_failure_and_each_pair_costs_what_the_table_says(tmp_path_factory):
    cases = [(shape, it, later_suffer_each) for shape in LASTING for it in LASTING[shape]]
    cases += [(THREE, it, soon_restart) for it in (stopped, dead, frozen, full, hung)]
    cases += [(FIVE, two_dead, soon_restart)]
    with ThreadPoolExecutor(len(cases)) as pool:
        outcomes = {
            it: pool.submit(run_trial, tmp_path_factory.mktemp("trial"), *it) for it in cases
        }
    failed = [
        f"{lasting.__name__} on {shape}, {sequel.__name__}: {outcome.exception()!r}"
        for (shape, lasting, sequel), outcome in outcomes.items()
        if outcome.exception()
    ]
    assert not failed, "\n".join(failed)

"""Faults that could stop a cluster or a node. docs/known-issues.md describes the open bugs."""

import signal
import socket
import time
from contextlib import suppress

import pytest
from conftest import PATIENCE, Cluster, cluster_of, eventually
from machines import Node, StillBroken, expect_within, known_issue, machines, needs_small_disks
from test_interpreter import output_of

import tessel

#: By this many seconds, a node that is away should have been replaced or logged out.
GRACE = 45


@pytest.mark.parametrize("do_stops_overlap", [False, True])
def test_a_node_restarts_just_after_another_was_stopped(tmp_path, do_stops_overlap):
    with machines(3, tmp_path) as cluster:
        _, second, third = cluster.nodes
        if do_stops_overlap:
            third.process.send_signal(signal.SIGTERM)
            time.sleep(0.05)
        else:
            third.stop(signal.SIGTERM)
        second.stop(signal.SIGTERM)
        third.process.wait()
        second.start()
        expect_within(30, "it is served", lambda: cluster.says("served"))


@needs_small_disks
@pytest.mark.parametrize("has_firmware_id", [True, False])
def test_a_whole_cluster_comes_back_from_planned_stops_and_reboots(tmp_path, has_firmware_id):
    with machines(3, tmp_path) as cluster:
        for stock, (gap, first) in enumerate([(0, 0), (0.3, 1), (2, 2)]):
            cluster.ask("set", "--create", "stock", str(stock))
            nodes = cluster.nodes[first:] + cluster.nodes[:first]
            for node in nodes:
                node.process.send_signal(signal.SIGTERM)
                time.sleep(gap)
            for node in reversed(nodes):
                node.process.wait()
            for node in reversed(nodes):
                node.boot(f"a{cluster.nodes.index(node)}" if has_firmware_id else "")
                time.sleep(gap)
            expect_within(30, "it is healthy", lambda: cluster.says("healthy"))
            assert cluster.ask("get", "stock")["value"] == stock


@needs_small_disks
def test_one_of_a_pair_that_crashes_and_boots_again_may_be_a_clone(tmp_path):
    with machines(3, tmp_path) as cluster:
        first, second, third = cluster.nodes
        first.stop(signal.SIGTERM)
        first.boot("a1")
        expect_within(30, "it is healthy", lambda: cluster.says("healthy"))
        third.stop()
        second.stop(signal.SIGTERM)

        def has_no_leader():
            roles = [it["role"] for host in cluster.says("hosts") or [] for it in host["copies"]]
            return roles and "leader" not in roles

        # An election ends the second's stop mark, but a leader that stayed would serve before it.
        expect_within(30, "the first has resigned", has_no_leader)
        second.start()
        expect_within(30, "it is served", lambda: cluster.says("served"))
        first.stop()
        first.boot("a1")
        expect_within(
            30,
            "it waits for an operator",
            lambda: "earlier process may be running" in str(cluster.says("problems")),
        )
        assert not cluster.says("served")


def test_a_node_crashes_just_after_another_was_declared_gone(tmp_path):
    with machines(3, tmp_path) as cluster:
        first, _, third = cluster.nodes
        third.stop()
        # The order is refused until each host has a leader again.
        expect_within(30, "it is served", lambda: cluster.says("served"))
        cluster.ask("remove", "3", "--gone")
        first.stop()
        first.start()
        expect_within(30, "it is served", lambda: cluster.says("served"))


def test_one_of_five_restarts_long_after_two_have_died(tmp_path):
    with machines(5, tmp_path) as cluster:
        cluster.ask("replicas", "5")
        for node in cluster.nodes[3:]:
            node.stop()
        time.sleep(GRACE)

        # A starved node misses ticks. The simulator checks the time that this takes.
        def are_logged_out():
            hosts = cluster.says("hosts")
            return hosts and all(len(host["voters"] or []) == 3 for host in hosts)

        expect_within(GRACE, "both are logged out", are_logged_out)
        time.sleep(3)
        cluster.nodes[2].stop()
        cluster.nodes[2].start()
        time.sleep(5)
        expect_within(10, "it is served", lambda: cluster.says("served"))


@needs_small_disks
def test_a_node_whose_disk_is_full_can_be_drained(tmp_path):
    def is_drained():
        hosts = cluster.ask("status")["hosts"]
        return all(replica["node"] != 3 for host in hosts for replica in host["copies"])

    with (
        machines(4, tmp_path, disks_mib={2: 200}) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        page = t.var(bytes(20_000), host=3)
        cluster.nodes[2].fill_disk()
        for turn in range(2000):
            t.atomically(page.write, bytes([turn % 2]) * 20_000)
        cluster.ask("drain", "3", "--no-wait")
        eventually(is_drained)


def test_a_program_that_was_given_no_port_reopens_on_another(lone, tmp_path):
    with tessel.open(tmp_path / "program", join=lone.address) as t:
        port = int(t.address.rpartition(":")[2])
    with socket.create_server(("127.0.0.1", port)):
        with tessel.open(tmp_path / "program", join=lone.address) as t:
            assert not t.address.endswith(f":{port}")


OUT_OF_FILES = """
import contextlib, os, resource, sys, tessel, time
t = tessel.open(sys.argv[1])
page = t.var(b"")
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
with contextlib.suppress(tessel.Error, tessel.InDoubt):
    for _ in range(300):
        t.atomically(page.write, os.urandom(500_000), timeout=5)
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
with contextlib.suppress(tessel.Error, tessel.InDoubt):
    t.atomically(page.write, b"", timeout=10)
    print("served", flush=True)
os._exit(0)
"""


def test_a_programs_node_outlasts_a_lack_of_file_descriptors(tmp_path):
    assert output_of(OUT_OF_FILES, tmp_path) == "served\n"


LOSES_ITS_FOLDER = """
import contextlib, os, sys, tessel
t = tessel.open(sys.argv[1] + "/data")
page = t.var(b"")
os.dup2(1, 2)
os.rename(sys.argv[1] + "/data", sys.argv[1] + "/moved")
with contextlib.suppress(tessel.Error, tessel.InDoubt):
    while True:
        t.atomically(page.write, os.urandom(500_000), timeout=10)
os._exit(0)
"""


def test_a_programs_node_says_why_it_has_stopped(tmp_path):
    assert "node has stopped: could not" in output_of(LOSES_ITS_FOLDER, tmp_path)


def test_a_host_that_cannot_be_made_is_not_put_down_to_the_directory(tmp_path):
    with machines(3, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        cluster.nodes[2].stop()
        with pytest.raises(tessel.Unreachable, match="too few nodes"):
            t.new_host()


def join_beside_a_hung_disk(folder, is_noticed):
    def has_stalled():
        copies = [it for host in cluster.ask("status")["hosts"] for it in host["copies"]]
        return all(it["stalled"] for it in copies if it["node"] == 2)

    with machines(3, folder) as cluster, cluster.nodes[1].hung_disk():
        eventually(lambda: not is_noticed or has_stalled())
        address, flags = cluster.address.replace(":7400", ":7403"), ["--join", cluster.address]
        cluster.nodes.append(Node(folder / "joiner", address, [*flags, "--machine", "d"], None))
        eventually(lambda: len(cluster.says("hosts") or []) == 5)
        if any(it["node"] == 2 for it in cluster.ask("status")["hosts"][4]["copies"]):
            raise StillBroken("the new host waits for the hung disk")


def test_a_joiners_host_avoids_a_disk_that_is_known_to_hang(tmp_path):
    join_beside_a_hung_disk(tmp_path, is_noticed=True)


@known_issue
def test_known_issue_a_joiners_host_avoids_a_disk_that_has_just_hung(tmp_path):
    join_beside_a_hung_disk(tmp_path, is_noticed=False)


@known_issue
def test_known_issue_a_feed_goes_on_while_a_host_that_it_does_not_follow_is_down(tmp_path):
    with cluster_of(2, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        var = t.var(0, host=t.hosts()[0])
        feed = t.feed("report", var)
        with Cluster(cluster.nodes[1:]).paused():
            t.atomically(var.write, 1)
            with suppress(tessel.Timeout):
                assert feed.next(timeout=5)[0].changes[0].value == 1
                return
        assert feed.next(timeout=PATIENCE)[0].changes[0].value == 1
        raise StillBroken("the change came only once the other host was back")

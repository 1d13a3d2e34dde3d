"""The check of the feed fails on planted records."""

import pytest
from feeds import faults_in, may_lose

A = ["1", [["set", "x", "1"], ["put", "bag i", None]]]
B = ["2", [["remove", "y", "0"], ["take", "bag i", None]]]
SNAPSHOTS = [("0", {"y": "0"}), ("1", {"x": "1", "y": "0", "bag i": 1}), ("3", {"x": "1"})]


def test_a_restart_may_repeat_what_was_not_saved():
    assert list(faults_in([["0", [A], "1"], ["0", [A, B], "3"]], SNAPSHOTS, 2)) == []


@pytest.mark.parametrize(
    ("batches", "tally", "words"),
    [
        ([["0", [B], "3"]], 1, "differs from the snapshot"),
        ([["0", [["1", A[1][:1]], B], "3"]], 2, "differs from the snapshot"),
        ([["0", [B, A], "3"]], 2, "out of order"),
        ([["0", [A], "1"], ["1", [A, B], "3"]], 2, "out of order"),
        ([["0", [A], "1"], ["0", [B], "3"]], 2, "not always the same"),
        ([["0", [A, B], "3"]], 3, "counted 3 of 2"),
    ],
)
def test_a_gap_a_part_a_repeat_or_a_swap_is_found(batches, tally, words):
    assert words in " ".join(faults_in(batches, SNAPSHOTS, tally))


def test_only_an_earlier_override_or_full_node_excuses_a_lost_consumer():
    log = "FeedLost at 5.0: behind\nFeedLost at 9.0: behind\n"
    assert may_lose(log, [{"name": "full_disk", "began": 4}])
    assert not may_lose(log, [{"name": "full_disk", "began": 6}, {"name": "kill_one", "began": 4}])

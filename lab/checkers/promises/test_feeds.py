"""The check of the feed fails on planted records."""

from math import inf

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


BEHIND = "FeedLost at 5.0: it fell further behind than host 1 keeps changes for\n"
OVERRIDDEN = "FeedLost at 5.0: an override may have lost some changes of host 1\n"
TAKEN_OVER = "FeedLost at 9.0: it has been opened again elsewhere, or dropped\n"


@pytest.mark.parametrize(
    ("log", "filled", "overridden", "is_excused"),
    [
        (BEHIND, 4, inf, True),
        (BEHIND, 6, 4, False),
        (OVERRIDDEN, inf, 4, True),
        (OVERRIDDEN, 4, 6, False),
        (BEHIND + TAKEN_OVER, 4, 4, False),
        ("", 4, 4, False),
    ],
)
def test_a_consumer_may_be_lost_only_for_what_has_happened(log, filled, overridden, is_excused):
    faults = [
        {"details": ["kill [1]"], "began": 1},
        {"details": ["full disk [2]"], "began": filled},
    ]
    assert may_lose(log, faults, overridden) == is_excused

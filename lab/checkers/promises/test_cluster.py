"""The check's operator gives a pair no more than the manual says is due."""

from subprocess import CompletedProcess

import pytest
from cluster import Cluster


class Scripted(Cluster):
    def __init__(self, started: set[int]) -> None:
        self.swapped, self.started, self.last_order = {2}, started, ""

    def command(self, *words: str) -> CompletedProcess[str]:
        self.last_order = " ".join(words)
        return CompletedProcess(words, 1, "", "repeat this with --stopped 5f3a")


@pytest.mark.parametrize(
    ("started", "order"),
    [({2}, "override --stopped 5f3a"), ({2, 3}, "override --accept-data-loss --stopped 5f3a")],
)
def test_a_loss_is_accepted_only_if_the_partner_has_restarted(started, order):
    cluster = Scripted(started)
    cluster.attend_to_pair()
    assert cluster.last_order == order

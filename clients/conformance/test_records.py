"""A record keeps the stored fields that its type lacks. `cases/records.yaml` has more tests."""

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver

import tessel

NEWER = {"count": 1, "parts": [], "note": "new"}
V = ["name.lookup", "v"]


class Dropped(Exception):
    """The record was written back without its unknown field."""


@pytest.mark.xfail(strict=True, raises=Dropped, reason="a record has no room for a mark")
@pytest.mark.parametrize("language", ["go", "java"])
def test_known_issue_a_record_that_a_later_call_writes_keeps_its_fields(language, tmp_path):
    with (
        cluster_of(1, tmp_path) as cluster,
        Driver(language) as driver,
        tessel.connect(cluster.address) as t,
    ):
        t.register("v", var := t.var(NEWER))
        driver.ask("connect", cluster.address)
        driver.ask("atomically", ["do", ["let", "old", ["older_record", V]], 0])
        # To refuse this write would do as well as to keep the field.
        driver.start(["atomically", ["var.write", V, ["get", "old"]]])[1].result(PATIENCE)
        stored = t.atomically(var.read)
        if stored == {"count": 1, "parts": []}:
            raise Dropped
        assert stored == NEWER

"""Open bugs that keep garbage. docs/known-issues.md describes them."""

from machines import expect_within, known_issue, machines

import tessel


@known_issue
def test_known_issue_an_array_lets_go_of_a_fill_that_no_element_has(lone):
    with tessel.connect(lone.address) as t:
        fill = t.map()
        cells, id = t.array(2, fill).of(), fill.id
        t.atomically(lambda tx: [cells[at].write(tx, tx.map()) for at in range(2)])
        del fill
        lone.outlast_garbage()
        expect_within(3, "it is reclaimed", lambda: lone.is_collected(id))


@known_issue
def test_known_issue_a_snapshot_and_a_new_leader_keep_no_unrelated_garbage(tmp_path):
    with (
        machines(3, tmp_path, "--reclaim-every", "1") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        host = t.new_host()
        cluster.ask("move", str(host), "--to", "1")
        with t.snapshot():
            scrap = t.var(0, host=host)
            cluster.ask("move", str(host), "--to", "2")
            id = scrap.id
            del scrap
            expect_within(20, "it is reclaimed", lambda: cluster.is_collected(id))

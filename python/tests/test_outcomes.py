"""An error means that nothing was applied, in the calls that are not `atomically` too."""

import random

import pytest

import tessel


@pytest.mark.parametrize("verb", ["save", "seek"])
def test_a_save_that_runs_out_of_time_says_truly_whether_it_was_applied(t, verb):
    var, dice, limit = t.var(0), random.Random(0), 0.002
    with t.feed(f"timed-{verb}", var) as feed:
        saved = feed.position()
        for number in range(1, 150):
            t.atomically(var.write, number)
            position = feed.next()[-1].position
            try:
                getattr(feed, verb)(position, timeout=limit * dice.random())
                is_applied, limit = True, limit * 0.8
            except tessel.InDoubt as doubt:
                is_applied = t.resolve(doubt.id)
            except tessel.Timeout:
                is_applied, limit = False, limit * 1.2
            if is_applied:
                with pytest.raises(tessel.FeedLost, match="cannot go back"):
                    feed.save(saved)
                saved = position
            else:
                feed.save(saved)
    t.drop_feed(f"timed-{verb}")


def test_a_commit_is_still_in_doubt_when_resolve_runs_out_of_time(lone):
    with tessel.connect(lone.address) as t:
        count = t.counter()
        with lone.paused():
            with pytest.raises(tessel.InDoubt) as first:
                t.atomically(count.add, timeout=0.2)
            for resolve in (t.resolve, t.resolve_with_results):
                with pytest.raises(tessel.InDoubt) as again:
                    resolve(first.value.id, timeout=0.1)
                assert again.value.id == first.value.id

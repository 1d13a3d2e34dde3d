"""The open bugs of work queues. Each test states the right behaviour, and is expected to fail."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from machines import StillBroken, known_issue

import tessel

HOUR = 3600
pytestmark = known_issue


def expect(found, right):
    if found != right:
        raise StillBroken(f"{found} is not {right}")


def leased(t, count):
    """A queue of the numbers below `count`, and the lease of each one's only try."""
    queue = t.work_queue(1)
    t.atomically(lambda tx: [queue.submit(tx, n, id=str(n)) for n in range(count)])
    return queue, [t.atomically(queue.claim, HOUR).lease for _ in range(count)]


def listed(t, queue, state):
    return [it.job for it in t.atomically(queue.page, state)[0]]


def fed(t, queue, body):
    """The body's result, and the changes to the queue that the feed gives for its commit."""
    mark = t.counter()
    with t.feed(of=[queue, mark]) as feed:
        result, _ = t.atomically(lambda tx: (body(tx), mark.add(tx, 1)))
        marked = next(it for it in feed if any(c.variable == mark.id for c in it.changes))
        return result, [it for it in marked.changes if it.variable == queue.id]


def test_known_issue_a_body_finds_the_letter_of_a_job_that_it_has_failed(t):
    queue, [lease] = leased(t, 1)
    expect(t.atomically(lambda tx: (lease.fail(tx, "no"), queue.dead_letters.len(tx)))[1], 1)


def test_known_issue_a_body_can_read_the_dead_letters_after_a_revival(t):
    queue, [lease] = leased(t, 1)
    t.atomically(lease.fail, "no")
    try:
        t.atomically(lambda tx: (queue.revive(tx, "0"), queue.dead_letters.len(tx)))
    except tessel.Misuse as refusal:
        raise StillBroken from refusal


def test_known_issue_a_letter_that_is_popped_and_pushed_back_frees_its_id(t):
    queue, [lease] = leased(t, 1)
    t.atomically(lease.fail, "no")
    t.atomically(lambda tx: queue.dead_letters.push(tx, queue.dead_letters.pop(tx)))
    expect(t.atomically(queue.job, "0"), None)


def test_known_issue_a_job_is_put_off_behind_one_that_was_just_submitted(t):
    queue, [lease] = leased(t, 1)
    t.atomically(lambda tx: (queue.submit(tx, 1), lease.put_off(tx, 0)))
    expect(listed(t, queue, "ready"), [1, 0])


def test_known_issue_jobs_die_in_the_order_of_the_body(t):
    queue, leases = leased(t, 8)
    t.atomically(lambda tx: [lease.fail(tx, "no") for lease in reversed(leases)])
    expect(listed(t, queue, "dead"), list(range(8))[::-1])


def test_known_issue_delayed_jobs_are_listed_soonest_first(t):
    queue = t.work_queue(1)
    t.atomically(lambda tx: (queue.submit(tx, 2, due=2 * HOUR), queue.put_later(tx, 1, HOUR)))
    expect(listed(t, queue, "delayed"), [1, 2])


def test_known_issue_rescheduling_gives_no_try_past_the_last(t):
    queue, [lease] = leased(t, 1)
    t.atomically(lease.put_back, HOUR)
    t.atomically(queue.reschedule, "0", 0)
    expect(listed(t, queue, "ready"), [])


def test_known_issue_a_timer_cancels_a_job_that_has_a_new_priority(t):
    queue = t.work_queue(1)
    timer = t.atomically(queue.put_later, 0, HOUR)
    assert t.atomically(lambda tx: queue.set_priority(tx, queue.page(tx, "delayed")[0][0].id, 5))
    expect(t.atomically(timer.cancel), True)


def test_known_issue_len_goes_by_the_limit_of_each_job(t):
    queue = t.work_queue(1)
    t.atomically(lambda tx: [queue.submit(tx, 0, group="a", limit=it) for it in (3, 1, 1)])
    expect(t.atomically(queue.len), 1)


def test_known_issue_a_job_is_claimed_again_under_its_own_higher_limit(t):
    queue, attempts = t.work_queue(2), []
    t.atomically(lambda tx: [queue.submit(tx, it, group="a", limit=it) for it in (2, 1)])
    lease = t.atomically(queue.claim, HOUR).lease

    def body(tx):
        attempts.append(None)
        expect(len(attempts) < 50, True)
        lease.put_off(tx, 0)
        return [queue.claim(tx, HOUR).job for _ in range(2)]

    assert t.atomically(body) == [1, 2]


def test_known_issue_a_new_priority_leaves_a_jobs_age_as_it_is(t):
    queue = t.work_queue(1)
    id = t.atomically(queue.submit, 0)
    time.sleep(5)
    before = t.atomically(queue.counts).oldest
    t.atomically(queue.set_priority, id, 5)
    expect(t.atomically(queue.counts).oldest >= before, True)


def test_known_issue_a_delayed_dead_letter_is_not_leased(t):
    queue = t.work_queue(1)
    t.atomically(queue.dead_letters.put_later, 0, HOUR)
    expect(t.atomically(queue.counts).leased, 0)


@pytest.mark.parametrize("step", ["put_later", "push", "pop"])
def test_known_issue_the_feed_has_each_change_to_a_job_in_its_own_commit(t, step):
    queue, [lease] = leased(t, 1)
    t.atomically(lease.fail, "no")
    bodies = {
        "put_later": lambda tx: queue.put_later(tx, 1, HOUR),
        "push": lambda tx: queue.dead_letters.push(tx, 1),
        "pop": queue.dead_letters.pop,
    }
    expect(len(fed(t, queue, bodies[step])[1]), 1)


def test_known_issue_the_feed_names_a_job_by_its_id(t):
    queue = t.work_queue(1)
    id, [change] = fed(t, queue, lambda tx: queue.submit(tx, 0))
    expect(change.key, id)


def test_known_issue_get_counts_the_jobs_that_wait_for_room_in_a_group(lone):
    with tessel.connect(lone.address) as t:
        t.register("jobs", queue := t.work_queue(1))
        t.atomically(lambda tx: [queue.submit(tx, n, group="a") for n in range(3)])
        expect(lone.ask("get", "jobs")["value"]["ready"], 3)


def test_known_issue_a_list_of_a_busy_queue_has_each_job_once(lone):
    def list_often():
        for _ in range(300):
            expect(len(lone.ask("jobs", "list", "jobs")["jobs"]), 1)

    with tessel.connect(lone.address) as t, ThreadPoolExecutor() as pool:
        t.register("jobs", queue := t.work_queue(1))
        t.atomically(queue.put, 0)
        lists = pool.submit(list_often)
        while not lists.done():
            t.atomically(t.atomically(queue.claim, HOUR).lease.put_off, 0)
        lists.result()


def test_known_issue_a_leased_job_is_kept_for_dead_letters_that_have_a_name(lone):
    with tessel.connect(lone.address) as t:
        queue = t.work_queue(1)
        t.register("failed", queue.dead_letters)
        t.atomically(queue.put, parcel := t.var(0))
        t.atomically(queue.claim, HOUR)
        id = parcel.id
        del queue, parcel
        for _ in range(10):
            lone.outlast_garbage()
            expect(lone.is_collected(id), False)

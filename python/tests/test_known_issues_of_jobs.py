"""The open bugs of work queues. Each test states the right behaviour, and is expected to fail."""

from machines import StillBroken, known_issue

import tessel

HOUR = 3600
pytestmark = known_issue


def expect(found, right):
    if found != right:
        raise StillBroken(f"{found} is not {right}")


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

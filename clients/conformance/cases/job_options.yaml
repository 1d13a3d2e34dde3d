# A job's `due` and `remember` are whole seconds. Counts are [ready, delayed, leased, dead].
# A job is [id, state, job, priority, group, tries, whether it has a due time, reason].

- case: jobs are claimed by priority, and then in the order of their commits
  steps:
    - tx: [name.register, ~/jobs, [let, jobs, [new.work_queue, 3]]]
    - tx: [work-queue.put, $jobs, plain]
    - { tx: [work-queue.submit, $jobs, low, { id: low, priority: -1 }], gives: low }
    - { tx: [work-queue.submit, [name.lookup, ~/jobs], second, { priority: 0 }], by: second }
    - tx: [do, [work-queue.submit, $jobs, high, { id: high, priority: 5 }], [work-queue.put, $jobs, third]]
    - { tx: [claim_id, $jobs, [seconds, 3600]], gives: high }
    - { tx: [item, [work-queue.claim, $jobs, [seconds, 3600]], 2], gives: plain }
    - { do: [item, [only_claim, $jobs, [seconds, 3600], [seconds, 60]], 2], gives: second }
    - { tx: [item, [work-queue.claim, $jobs, [seconds, 3600]], 2], gives: third }
    - tx: [do, [let, claim, [claim_later, [seconds, 3600], $jobs]], null]
    - { do: [result_id, $claim], gives: low }

- case: a second job with the same id is left out, for as long as the id is remembered
  steps:
    - tx: [name.register, ~/jobs, [let, jobs, [new.work_queue, 3]]]
    - tx: [list, [work-queue.submit, $jobs, 1, { id: a, remember: 3600 }], [work-queue.submit, $jobs, 2, { id: a }]]
      gives: [a, null]
    - { tx: [work-queue.submit, $jobs, 3, { id: b }], gives: b }
    - { tx: [work-queue.submit, [name.lookup, ~/jobs], 4, { id: b }], by: second, gives: null }
    - tx: [lease.finish, [item, [work-queue.claim, $jobs, [seconds, 3600]], 0]]
    - tx: [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]]
    - tx: [lease.finish, [item, $claim, 0]]
    - { tx: [list, [work-queue.job, $jobs, a], [work-queue.job, $jobs, b]], gives: [[a, ended, null, 0, null, 1, true, null], null] }
    - { tx: [list, [work-queue.submit, $jobs, 5, { id: a }], [work-queue.submit, $jobs, 6, { id: b }]], gives: [null, b] }

- case: a job is looked up, changed and cancelled by its id
  steps:
    - tx: [do, [let, jobs, [new.work_queue, 3]], [let, stock, [new.counter, 5]]]
    - tx: [let, id, [work-queue.submit, $jobs, $stock, { due: 3600, group: aisle }]]
    - { tx: [counter.get, [item, [work-queue.job, $jobs, $id], 2]], gives: 5 }
    - tx: [work-queue.submit, $jobs, other, { id: other }]
    - { tx: [work-queue.counts, $jobs], gives: [1, 1, 0, 0] }
    - { tx: [list, [work-queue.set_priority, $jobs, $id, 7], [work-queue.reschedule, $jobs, $id, [after, 0]]], gives: [true, true] }
    - { tx: [counter.get, [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 2]], gives: 5 }
    - { tx: [list, [work-queue.reschedule, $jobs, $id, [after, 1]], [work-queue.revive, $jobs, $id]], gives: [false, false] }
    - { tx: [list, [work-queue.cancel, $jobs, $id], [work-queue.cancel, $jobs, $id], [work-queue.counts, $jobs]], gives: [true, false, [1, 0, 0, 0]] }
    - { tx: [lease.finish, [item, $claim, 0]], fails: LeaseLost }
    - tx: [or_else, [do, [work-queue.cancel, $jobs, other], [retry]], null]
    - { tx: [list, [work-queue.job, $jobs, $id], [work-queue.job, $jobs, other]], gives: [null, [other, ready, other, 0, null, 0, false, null]] }

- case: groups take turns within their limits, and a lease that runs out gives its place back
  steps:
    - tx:
        - do
        - [let, jobs, [new.work_queue, 3]]
        - [work-queue.submit, $jobs, a1, { group: a }]
        - [work-queue.submit, $jobs, a2, { group: a }]
        - [work-queue.submit, $jobs, b1, { group: b, limit: 2 }]
        - [work-queue.submit, $jobs, b2, { group: b, limit: 2 }]
        - [work-queue.submit, $jobs, b3, { group: b, limit: 2 }]
        - [work-queue.submit, $jobs, c1, { group: c }]
    - { tx: [item, [let, first, [work-queue.claim, $jobs, [seconds, 3600]]], 2], gives: a1 }
    - { tx: [item, [work-queue.claim, $jobs, [seconds, 3600]], 2], gives: b1 }
    - { tx: [list, [item, [work-queue.claim, $jobs, [seconds, 3600]], 2], [item, [work-queue.claim, $jobs, [seconds, 3600]], 2]], gives: [c1, b2] }
    - { tx: [list, [or_else, [work-queue.claim, $jobs, [seconds, 3600]], waits], [work-queue.len, $jobs], [work-queue.counts, $jobs]], gives: [waits, 0, [2, 0, 4, 0]] }
    - tx: [lease.extend, [item, $first, 0], [seconds, 0.01]]
    - { tx: [item, [let, again, [work-queue.claim, $jobs, [seconds, 3600]]], 2], gives: a1 }
    - tx: [do, [lease.finish, [item, $again, 0]], [let, next, [claim_later, [seconds, 3600], $jobs]], null]
    - { do: [item, [result, $next], 2], gives: a2 }

- case: putting a job off uses no try, and a dead job keeps its reason and can be revived
  steps:
    - tx: [work-queue.submit, [let, jobs, [new.work_queue, 2]], job, { id: j }]
    - tx: [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]]
    - tx: [lease.put_off, [item, $claim, 0], [after, 0.01]]
    - { tx: [lease.put_off, [item, $claim, 0], [after, 0]], fails: LeaseLost }
    - { tx: [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 1], gives: 1 }
    - tx: [lease.fail, [item, $claim, 0], jammed, [seconds, 3600]]
    - { tx: [work-queue.page, $jobs, delayed, null, 10], gives: [[[j, delayed, job, 0, null, 1, true, jammed]], null] }
    - tx: [work-queue.reschedule, $jobs, j, [after, 0.01]]
    - { tx: [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 1], gives: 2 }
    - tx: [lease.fail, [item, $claim, 0], broken, [seconds, 3600]]
    - { tx: [work-queue.page, $jobs, dead, null, 10], gives: [[[j, dead, job, 0, null, 2, false, broken]], null] }
    - { tx: [queue.peek, [dead_letters, $jobs]], gives: job }
    - { tx: [work-queue.revive, $jobs, j], gives: true }
    - { tx: [list, [queue.len, [dead_letters, $jobs]], [item, [work-queue.claim, $jobs, [seconds, 3600]], 1]], gives: [0, 1] }

- case: jobs are listed a page at a time, in a snapshot too
  steps:
    - tx:
        - do
        - [let, jobs, [new.work_queue, 1]]
        - [work-queue.submit, $jobs, 1, { id: a }]
        - [work-queue.submit, $jobs, 2, { id: b, priority: 1 }]
        - [work-queue.submit, $jobs, 3, { id: c, group: g }]
        - [work-queue.put_later, $jobs, 4, [after, 3600]]
    - tx: [item, [let, page, [work-queue.page, $jobs, ready, null, 2]], 0]
      gives: [[b, ready, 2, 1, null, 0, false, null], [a, ready, 1, 0, null, 0, false, null]]
    - do: [snapshot, [list, [work-queue.page, $jobs, ready, [item, $page, 1], 2], [work-queue.counts, $jobs]]]
      gives: [[[[c, ready, 3, 0, g, 0, false, null]], null], [3, 1, 0, 0]]

- case: a queue can be used in every way by the transaction that creates it
  steps:
    - tx:
        - do
        - [let, jobs, [new.work_queue, 1]]
        - [work-queue.submit, $jobs, 1, { id: a, group: g }]
        - [work-queue.submit, $jobs, 2, { id: b, group: g }]
        - [work-queue.submit, $jobs, 3, { id: c }]
        - [work-queue.cancel, $jobs, c]
        - [lease.fail, [item, [work-queue.claim, $jobs, [seconds, 3600]], 0], jammed, [seconds, 1]]
        - [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]]
        - [list, [work-queue.counts, $jobs], [work-queue.job, $jobs, missing]]
      gives: [[0, 0, 1, 1], null]
    - { tx: [do, [lease.finish, [item, $claim, 0]], [work-queue.counts, $jobs]], gives: [0, 0, 0, 1] }
    - { tx: [work-queue.job, $jobs, a], gives: [a, dead, 1, 0, g, 1, false, jammed] }

- case: a job's options are checked
  steps:
    - tx: [let, jobs, [new.work_queue, 1]]
    - { tx: [work-queue.submit, $jobs, 1, { id: "#1" }], fails: Misuse }
    - { tx: [work-queue.submit, $jobs, 1, { limit: 2 }], fails: Misuse }
    - { tx: [work-queue.submit, $jobs, 1, { group: g, limit: -1 }], fails: Misuse }
    - { tx: [work-queue.submit, $jobs, 1, { remember: 5 }], fails: Misuse }
    - { tx: [work-queue.page, $jobs, ready, nonsense, 5], fails: Misuse }
    - { tx: [work-queue.page, $jobs, ready, null, 1001], fails: Misuse }
    - { tx: [work-queue.counts, $jobs], gives: [0, 0, 0, 0] }

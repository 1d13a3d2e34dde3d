# Operations that a host runs at the commit. [add_later, variable, amount, path, min, max] has a guard.

- case: a take prefers its earlier sources, and its result is stored in each kind of place
  steps:
    - tx: [do, [let, queue, [new.queue]], [let, bag, [new.bag]], [let, bounded, [new.bounded_bag, 1]], [let, hand, [new.var, null]]]
    - tx: [do, [queue.push, $queue, first], [queue.push, $queue, second], [bag.put, $bag, { n: 3 }]]
    - tx: [do, [let, it, [take_later, $bounded, $queue, $bag]], [var.write_result, $hand, $it], [bounded-bag.put_result, $bounded, $it]]
    - { tx: [list, [result, $it], [var.read, $hand], [bounded-bag.take, $bounded]], gives: [first, first, first] }
    - tx: [queue.push_result, $queue, [take_later, $bag]]
    - tx: [bag.put_result, $bag, [take_later, $queue]]
    - { do: [result, [atomically, [take_later, $queue, $bag]]], gives: { n: 3 } }
    - { do: [result, [atomically, [take_later, $queue, $bag]]], gives: second }

- case: a crowd shares one queue and one number, and no body runs twice
  steps:
    - tx: [do, [let, queue, [new.queue]], [let, count, [new.var, 0]], [repeat, 100, [queue.push, $queue, $i]]]
    - { tx: [do, [take_later, $queue], [add_later, $count, 1, [list], null, null], [attempt]], copies: 100, gives: 1 }
    - { tx: [list, [queue.len, $queue], [var.read, $count]], gives: [0, 100] }

- case: a rush queue on another host comes first, and wakes a taker that waits
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, rush, ["on", [item, $hosts, 0], [new.queue]]], [let, own, ["on", [item, $hosts, 1], [new.queue]]]]
    - tx: [do, [let, hand, ["on", [item, $hosts, 2], [new.var, null]]], [queue.push, $own, routine], [queue.push, $rush, urgent]]
    - { do: [result, [atomically, [take_later, $rush, $own]]], gives: urgent }
    - { do: [result, [atomically, [take_later, $rush, $own]]], gives: routine }
    - { tx: [do, [note, began], [var.write_result, $hand, [take_later, $rush, $own]]], start: taker }
    - do: [await_notes, 1]
    - waiting: taker
    - tx: [queue.push, $rush, late]
    - finish: taker
    - { tx: [var.read, $hand], gives: late }

- case: a large item is taken and stored whole
  steps:
    - tx: [do, [bag.put, [let, bag, [new.bag]], [text, 900000]], [let, hand, [new.var, null]]]
    - tx: [var.write_result, $hand, [let, it, [take_later, $bag]]]
    - { tx: [list, [result, $it], [var.read, $hand]], gives: [[text, 900000], [text, 900000]] }

- case: a result keeps the variables of its handles
  cluster: reclaiming
  steps:
    - tx: [do, [bag.put, [let, bag, [new.bag]], { stock: [list, [new.counter, 7]] }], null]
    - tx: [do, [bag.put, [let, other, [new.bag]], [list, [new.counter, 8]]], null]
    - tx: [do, [take_later, $bag], [let, it, [take_later, $other]], null]
    - do: [forget, bag]
    - nodes: collect
    - { tx: [counter.get, [item, [result, $it], 0]], gives: 8 }

- case: a claim gives a lease and a job with a handle, and the job can be stored
  steps:
    - tx: [do, [let, rush, [new.work_queue, 2]], [let, jobs, [new.work_queue, 2]], [let, hand, [new.var, null]]]
    - tx: [work-queue.put, $jobs, [let, stock, [new.counter, 5]]]
    - tx: [let, lapsed, [claim_later, [seconds, 0.05], $rush, $jobs]]
    - tx: [var.write_result, $hand, [job_of, [let, held, [claim_later, [seconds, 3600], $rush, $jobs]]]]
    - { tx: [list, [item, [result, $lapsed], 1], [item, [result, $held], 1], [item, [result, $held], 2], [var.read, $hand]], gives: [1, 2, $stock, $stock] }
    - { tx: [lease.finish, [item, [result, $lapsed], 0]], fails: LeaseLost }
    - tx: [lease.finish, [item, [result, $held], 0]]

- case: a body that is only a claim waits, times out and gives a claim as any other does
  steps:
    - tx: [let, jobs, [new.work_queue, 1]]
    - { do: [only_claim, $jobs, [seconds, 3600], [seconds, 0.3]], fails: Timeout }
    - { do: [let, claim, [only_claim, $jobs, [seconds, 3600], [seconds, 60]]], start: claimer }
    - tx: [work-queue.put, $jobs, job]
    - finish: claimer
    - { tx: [do, [lease.finish, [item, $claim, 0]], [list, [item, $claim, 1], [item, $claim, 2]]], gives: [1, job] }

- case: a body that is only a claim is sent with no read
  cluster: one node
  except: { rust: &hidden it cannot see into a body, go: *hidden, java: *hidden }
  steps:
    - tx: [do, [let, jobs, [new.work_queue, 1]], [repeat, 2, [work-queue.put, $jobs, $i]]]
    - do: [only_claim, $jobs, [seconds, 3600], [seconds, 60]]
    - nodes: pause
    - { do: [only_claim, $jobs, [seconds, 3600], [seconds, 0.2]], fails: InDoubt }

- case: an addition gives its sum, and waits for its guard
  steps:
    - tx: [do, [let, show, [new.var, { title: x, seats: { free: 2 } }]], [let, copy, [new.var, 0]]]
    - { do: [result, [atomically, [add_later, $show, -2, [list, seats, free], 0, null]]], gives: 0 }
    - { tx: [add_later, $show, 6, [list, seats, free], null, 5], timeout: 0.5, fails: Timeout }
    - { tx: [do, [note, began], [var.write_result, $copy, [add_later, $show, -1, [list, seats, free], 0, null]]], start: buyer }
    - do: [await_notes, 1]
    - waiting: buyer
    - tx: [add_later, $show, 5, [list, seats, free], null, 5]
    - finish: buyer
    - { tx: [list, [var.read, $show], [var.read, $copy]], gives: [{ title: x, seats: { free: 4 } }, 4] }

- case: an addition that overflows, or finds no integer, applies nothing
  steps:
    - tx: [do, [let, most, [new.var, 9223372036854775807]], [let, text, [new.var, { n: x }]], [let, c, [new.counter, 0]]]
    - { tx: [do, [counter.add, $c, 1], [add_later, $most, 1, [list], null, null]], fails: Overflow }
    - { tx: [do, [counter.add, $c, 1], [add_later, $text, 1, [list, n], null, null]], fails: Misuse }
    - { tx: [add_later, $text, 1, [list, absent], null, null], fails: Misuse }
    - { tx: [try, [add_later, $most, 1, [list], null, null]], gives: Overflow }
    - { tx: [list, [var.read, $most], [counter.get, $c]], gives: [9223372036854775807, 0] }

- case: they compose with or_else, retry, catch and later reads
  steps:
    - tx: [do, [let, empty, [new.queue]], [let, queue, [new.queue]], [let, n, [new.var, 2]]]
    - tx: [do, [queue.push, $queue, a], [queue.push, $queue, b]]
    - { tx: [or_else, [take_later, $empty], none], gives: none }
    - { do: [result, [atomically, [or_else, [add_later, $n, -3, [list], 0, null], [add_later, $n, 3, [list], null, null]]]], gives: 5 }
    - { tx: [or_else, [do, [let, undone, [take_later, $queue]], [retry]], kept], gives: kept }
    - { do: [result, $undone], fails: Misuse }
    - { tx: [catch, [do, [take_later, $queue], [add_later, $n, 1, [list], null, null], [fail]], caught], gives: caught }
    - { tx: [do, [take_later, $queue], [fail]], fails: Thrown }
    - { tx: [or_else, [do, [take_later, $empty], [fail]], retried], gives: retried }
    - { tx: [do, [add_later, $n, 1, [list], null, null], [var.read, $n]], gives: 6 }
    - { do: [result, [atomically, [or_else, [take_later, $queue], none]]], gives: a }
    - { tx: [do, [let, last, [take_later, $queue]], [queue.len, $queue]], gives: 0 }
    - { do: [result, $last], gives: b }

- case: a delay ends the wait of a take
  steps:
    - tx: [let, empty, [new.queue]]
    - do: [let, delay, [delay, 0.1]]
    - { tx: [or_else, [take_later, $empty], [do, [wait_out, $delay], late]], gives: late }
    - do: [let, delay, [delay, 0.1]]
    - { tx: [or_else, [do, [wait_out, $delay], late], [take_later, $empty]], gives: late }

- case: a deadline on an empty queue is a plain timeout
  steps:
    - tx: [let, queue, [new.queue]]
    - { tx: [take_later, $queue], timeout: 0.05, copies: 10, fails: Timeout }
    - { tx: [take_later, $queue], timeout: 0.4, copies: 10, fails: Timeout }
    - { tx: [take_later, $queue], timeout: 1.1, fails: Timeout }
    - tx: [queue.push, $queue, job]
    - { tx: [queue.len, $queue], gives: 1 }

- case: cancelling withdraws a take that waits at its host
  steps:
    - tx: [let, queue, [new.queue]]
    - { tx: [do, [take_later, $queue], [note, stands]], copies: 10, start: takers }
    - do: [await_notes, 10]
    - { tx: [queue.len, $queue], gives: 0 }
    - cancel: takers
    - { finish: takers, fails: Cancelled }
    - tx: [queue.push, $queue, job]
    - { tx: [queue.len, $queue], gives: 1 }

- case: closing withdraws a take that waits at its host
  cluster: one node
  except: { rust: a connection cannot be closed while a call borrows it }
  steps:
    - tx: [let, queue, [new.queue]]
    - { tx: [do, [take_later, $queue], [note, stands]], copies: 10, start: takers }
    - do: [await_notes, 10]
    - { tx: [queue.len, $queue], gives: 0 }
    - do: [close]
    - { finish: takers, fails: Closed }
    - do: [connect, <address>]
    - tx: [queue.push, $queue, job]
    - { tx: [queue.len, $queue], gives: 1 }

- case: a take that cannot be withdrawn is in doubt, and resolve gives its results
  cluster: one node
  steps:
    - tx: [do, [let, jobs, [new.work_queue, 1]], [let, n, [new.var, 0]], [repeat, 2, [work-queue.put, $jobs, [list, $n]]]]
    - tx: [claim_later, [seconds, 3600], $jobs]
    - nodes: pause
    - { tx: [do, [claim_later, [seconds, 3600], $jobs], [add_later, $n, 4, [list], null, null]], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - { until: [other_code, [var.read, $n]], gives: 4 }
    - do: [let, claim, [item, [resolved, $doubt], 0]]
    - { do: [list, [item, $claim, 1], [item, $claim, 2], [item, [resolved, $doubt], 1]], gives: [1, [$n], 4] }
    - tx: [lease.finish, [item, $claim, 0]]
    - nodes: pause
    - { tx: [claim_later, [seconds, 3600], $jobs], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - { do: [resolved, $doubt], gives: null }

- case: resolve also gives a result that the worker worked out itself
  cluster: one node
  steps:
    - tx: [let, n, [new.var, 0]]
    - nodes: pause
    - { tx: [do, [var.write, $n, 1], [add_later, $n, 4, [list], null, null]], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - { until: [other_code, [var.read, $n]], gives: 5 }
    - { do: [resolved, $doubt], gives: [5] }

- case: a take that is cancelled while its node is paused loses no item
  cluster: one node
  steps:
    - tx: [do, [let, queue, [new.queue]], [queue.push, $queue, first], [queue.push, $queue, second]]
    - tx: [take_later, $queue]
    - nodes: pause
    - { tx: [take_later, $queue], start: taker }
    - { tx: [queue.len, $queue], timeout: 0.3, fails: Timeout }
    - cancel: taker
    - { finish: taker, fails: InDoubt }
    - nodes: resume
    - { until: [other_code, [queue.len, $queue]], gives: 0 }
    - { do: [resolved, $doubt], gives: [second] }

- case: a take whose connection is closed while its node is paused is in doubt
  cluster: one node
  except: { rust: a connection cannot be closed while a call borrows it }
  steps:
    - tx: [do, [let, queue, [new.queue]], [queue.push, $queue, first], [queue.push, $queue, second]]
    - tx: [take_later, $queue]
    - nodes: pause
    - { tx: [take_later, $queue], start: taker }
    - { tx: [queue.len, $queue], timeout: 0.3, fails: Timeout }
    - do: [close]
    - { finish: taker, fails: InDoubt }

- case: an item of the wrong type is not lost
  except: { typescript: it checks no types }
  steps:
    - tx: [bag.put, [let, bag, [new.bag]], { count: [let, c, [new.counter, 1]] }]
    - { do: [keep_result, [let, it, [atomically, [take_stock_later, $bag]]]], fails: Undecodable }
    - { tx: [list, [untyped, $it], [bag.len, $bag]], gives: [{ count: $c }, 0] }

- case: a record that was taken without a field cannot be stored
  cluster: one node
  except: { python: its records keep such fields, typescript: its records keep such fields }
  steps:
    - tx: [bag.put, [let, bag, [new.bag]], { count: 8125, parts: [list], owner: x }]
    - do: [keep_result, [atomically, [take_stock_later, $bag]]]
    - { tx: [store_kept, $bag, 1], fails: Misuse }

- case: mistakes with results apply nothing
  steps:
    - tx: [do, [let, queue, [new.queue]], [let, n, [new.var, 0]], [let, hand, [new.var, null]], [queue.push, $queue, job]]
    - { tx: [result, [take_later, $queue]], fails: Misuse }
    - { tx: [do, [var.read, $n], [result, [add_later, $n, 1, [list], null, null]]], fails: Misuse }
    - { tx: [take_later], fails: Misuse }
    - { tx: [or_else, [claim_later, [seconds, 1]], none], fails: Misuse }
    - { tx: [take_later, $n], fails: WrongType }
    - tx: [let, old, [add_later, $n, 1, [list], null, null]]
    - { tx: [do, [take_later, $queue], [var.write_result, $hand, $old]], fails: Misuse }
    - { tx: [do, [let, failed, [take_later, $queue]], [fail]], fails: Thrown }
    - { do: [result, $failed], fails: Misuse }
    - { tx: [list, [queue.len, $queue], [var.read, $n], [var.read, $hand]], gives: [1, 1, null] }

- case: a result is not a value
  except: { rust: that does not compile }
  steps:
    - tx: [do, [queue.push, [let, queue, [new.queue]], job], [let, hand, [new.var, null]]]
    - { tx: [var.write, $hand, [list, [take_later, $queue]]], fails: BadValue }
    - { tx: [queue.len, $queue], gives: 1 }

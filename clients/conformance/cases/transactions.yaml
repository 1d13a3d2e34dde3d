- case: a transaction reads its own writes, and commits them
  steps:
    - tx: [let, x, [new.var, 1]]
    - { tx: [list, [var.read, $x], [var.write, $x, 2], [var.read, $x]], gives: [1, null, 2] }
    - { tx: [list, [var.read, $x], [attempt], [reason]], gives: [2, 1, first] }

- case: a body that fails applies nothing, and its caller gets the same error
  steps:
    - tx: [let, x, [new.var, 1]]
    - { tx: [do, [var.write, $x, 2], [after_commit, done], [fail]], fails: Thrown }
    - { tx: [list, [var.read, $x], [notes]], gives: [1, []] }

- case: concurrent increments lose nothing, and each action runs once
  steps:
    - tx: [let, x, [new.var, 0]]
    - { tx: [do, [var.write, $x, [plus, [var.read, $x], 1]], [after_commit, done]], copies: 200 }
    - { tx: [list, [var.read, $x], [count, [notes]]], gives: [200, 200] }

- case: a body reruns after a conflict
  steps:
    - tx: [let, x, [new.var, 0]]
    - tx: [do, [let, seen, [var.read, $x]], [note, read], [await_notes, 2], [var.write, $x, [plus, $seen, 1]], [list, [attempt], [reason]]]
      start: slow
    - { until: [notes], gives: [read] }
    - tx: [var.write, $x, 10]
    - do: [note, go]
    - { finish: slow, gives: [2, conflict] }
    - { tx: [var.read, $x], gives: 11 }

- case: retry parks until another language changes what was read
  steps:
    - tx: [name.register, ~/x, [let, x, [new.var, 0]]]
    - { tx: [do, [let, ready, [equal, [var.read, $x], 1]], [note, $ready], [check, $ready], [reason]], start: waiter }
    - { until: [notes], gives: [false] }
    - waiting: waiter
    - { tx: [var.write, [name.lookup, ~/x], 1], by: second }
    - { finish: waiter, gives: woken }
    - { do: [notes], gives: [false, true] }

- case: a body that swallows a retry still cannot commit
  steps:
    - tx: [do, [let, empty, [new.counter, 0]], [let, x, [new.var, 0]]]
    - { tx: [do, [var.write, $x, 1], [try, [counter.take, $empty, 1]]], timeout: 0.3, fails: Timeout }
    - { tx: [var.read, $x], gives: 0 }

- case: or_else takes the first branch that does not retry, and undoes the others
  steps:
    - tx: [do, [let, x, [new.var, 0]], [let, total, [new.counter, 0]]]
    - tx:
        - or_else
        - [do, [var.write, $x, 1], [counter.add, $total, 1], [after_commit, first], [retry]]
        - [do, [counter.add, $total, 10], [after_commit, second], [or_else, [retry], [check, false]]]
        - [do, [counter.add, $total, 100], [after_commit, third], [var.read, $x]]
        - [fail]
      gives: 0
    - { tx: [list, [counter.get, $total], [notes]], gives: [100, [third]] }

- case: an outer branch undoes an inner one that had succeeded
  steps:
    - tx: [let, x, [new.var, 0]]
    - tx:
        - do
        - [after_commit, before]
        - [or_else, [do, [or_else, [do, [var.write, $x, 1], [after_commit, inner]], [fail]], [retry]], null]
        - [or_else, [after_commit, kept], [fail]]
        - [after_commit, after]
    - { tx: [list, [var.read, $x], [notes]], gives: [0, [before, kept, after]] }

- case: or_else passes an error on
  steps:
    - { tx: [or_else, [fail], 1], fails: Thrown }

- case: when every branch retries, what the first one read wakes the transaction
  steps:
    - tx: [do, [let, a, [new.bag]], [let, b, [new.queue]]]
    - { tx: [or_else, [bag.take, $a], [do, [note, second], [queue.pop, $b]]], start: waiter }
    - { until: [notes], gives: [second] }
    - tx: [bag.put, $a, job]
    - { finish: waiter, gives: job }

- case: catch undoes the writes of its body, and no others
  steps:
    - tx: [do, [let, x, [new.var, 0]], [let, y, [new.var, 0]]]
    - tx:
        - do
        - [var.write, $x, 1]
        - [catch, [do, [var.write, $x, 2], [var.write, $y, 2], [after_commit, body], [fail]], [do, [after_commit, handler], [var.read, $x]]]
      gives: 1
    - { tx: [list, [read_vars, $x, $y], [notes]], gives: [[1, 0], [handler]] }
    - { tx: [catch, [do, [var.write, $y, 3], fine], [fail]], gives: fine }
    - { tx: [var.read, $y], gives: 3 }

- case: catch passes on retries, and errors of other types
  steps:
    - { tx: [or_else, [catch, [retry], caught], retried], gives: retried }
    - { tx: [catch, [name.lookup, ~/nothing], caught], fails: NotFound }
    - { tx: [catch, [fail], [fail]], fails: Thrown }

- case: an error that is handled by hand keeps the writes before it
  steps:
    - tx: [let, x, [new.var, 0]]
    - { tx: [try, [do, [var.write, $x, 1], [name.lookup, ~/nothing]]], gives: NotFound }
    - { tx: [var.read, $x], gives: 1 }

- case: a delay gives a branch a timeout
  steps:
    - tx: [let, bag, [new.bag]]
    - do: [do, [let, soon, [delay, 0.1]], [let, never, [delay, 1000]], null]
    - tx: [or_else, [bag.take, $bag], [do, [wait_out, $never], wrong], [do, [wait_out, $soon], late]]
      gives: late

- case: one transaction spans hosts, and its operations can run together
  steps:
    - do: [let, hosts, [hosts]]
    - { do: [count, $hosts], gives: 3 }
    - tx: [do, [let, a, ["on", [item, $hosts, 1], [new.var, a]]], [let, b, ["on", [item, $hosts, 2], [new.counter, 2]]]]
    - { do: [equal, [list, [item, $hosts, 1], [item, $hosts, 2]], [list, [host_of, $a], [host_of, $b]]], gives: true }
    - { tx: [together, [var.read, $a], [counter.get, $b]], gives: [a, 2] }

- case: reads that are started together each get their own answer, however often that is done
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, a, ["on", [item, $hosts, 2], [new.var, a]]], [let, b, ["on", [item, $hosts, 0], [new.var, b]]], [let, c, ["on", [item, $hosts, 2], [new.var, c]]]]
    - tx: [do, [let, n, ["on", [item, $hosts, 1], [new.counter, 4]]], [let, m, ["on", [item, $hosts, 0], [new.map]]], [map.insert, $m, k, 5]]
    - tx: [together, [var.read, $a], [var.read, $b], [counter.get, $n], [var.read, $c], [map.get, $m, k], [var.read, $a]]
      copies: 100
      gives: [a, b, 4, c, [5], a]

- case: thousands of parked calls need no thread each
  steps:
    - tx: [do, [let, jobs, [new.bag]], [let, done, [new.counter, 0]]]
    - { tx: [do, [or_else, [bag.take, $jobs], [do, [note, parks], [retry]]], [counter.add, $done, 1]], copies: 2000, start: takers }
    - { until: [count, [notes]], gives: 2000 }
    - waiting: takers
    - threads_below: 500
    - tx: [repeat, 2000, [bag.put, $jobs, $i]]
    - finish: takers
    - { tx: [list, [counter.get, $done], [bag.len, $jobs]], gives: [2000, 0] }

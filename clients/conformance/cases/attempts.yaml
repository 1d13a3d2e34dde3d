- case: changes to one variable that run together are all applied
  steps:
    - tx: [let, x, [new.var, 100]]
    - tx: [together, [increase, $x, 1], [increase, $x, 2], [increase, $x, 4], [increase, $x, 8]]
    - { tx: [var.read, $x], gives: 115 }

- case: an operation that is refused on another thread fails the attempt
  except: { rust: threads may share a tx, go: goroutines may share a tx, typescript: a tx cannot reach another thread }
  steps:
    - tx: [do, [let, source, [new.counter, 5]], [let, target, [new.counter, 0]]]
    - { tx: [do, [try, [in_thread, [counter.add, $source, 1]]], [counter.add, $target, 1]], fails: Misuse }
    - { tx: [do, [try, [in_thread, [after_commit, a]]], [counter.add, $target, 1]], fails: Misuse }
    - { tx: [read_counters, $source, $target], gives: [5, 0] }

- case: an action that fails after the commit fails neither the call nor the next action
  steps:
    - tx: [let, paid, [new.counter, 0]]
    - { tx: [do, [counter.add, $paid, 1], [failing_action], [after_commit, next], done], gives: done }
    - { do: [notes], gives: [next] }
    - { tx: [counter.get, $paid], gives: 1 }

- case: takes that add up to more than a counter can hold retry
  steps:
    - tx: [let, c, [new.counter, 5]]
    - { tx: [or_else, [do, [counter.take, $c, 1], [counter.take, $c, 9223372036854775807]], waits], gives: waits }
    - { tx: [or_else, [do, [counter.deduct, $c, 1], [counter.deduct, $c, 9223372036854775807]], waits], gives: waits }
    - { tx: [counter.get, $c], gives: 5 }

- case: a listing never misses an entry that is renamed beside it
  steps:
    - tx: [do, [let, m, [new.map]], [map.insert, $m, a, 1], [map.insert, $m, c, 1], [let, x, [new.var, 0]]]
    - tx:
        - do
        - [map.get, $m, a]
        - [map.get, $m, b]
        - [let, both, [together, [map.entries, $m], [do, [var.read, $x], [map.insert, $m, b, 1], [map.remove, $m, a]]]]
        - [equal, [count, [item, $both, 0]], 1]
      gives: false

# A handle keeps its variable from the moment that it exists until it is dropped, whatever its
# connection is doing.

- case: handles that were created, read and imported outlast their connection
  cluster: reclaiming
  steps:
    - tx: [do, [let, created, [new.var, 1]], [let, outer, [new.var, [list, [new.var, 2]]]], [let, exported, [new.var, 3]], null]
    - tx: [do, [let, read, [item, [var.read, $outer], 0]], [var.write, $outer, null], null]
    - do: [do, [let, imported, [import, [export, $exported, 3600]]], [release, exported], [close], null]
    - nodes: collect
    - do: [connect, <address>]
    - { tx: [read_vars, $created, $read, $imported], gives: [1, 2, 3] }

- case: an element that is taken after the connection has closed keeps its array
  cluster: reclaiming
  steps:
    - tx: [do, [let, array, [new.counters, 9, 42]], null]
    - do: [do, [close], [let, element, [at, $array, 3]], [release, array], null]
    - nodes: collect
    - do: [connect, <address>]
    - { tx: [counter.get, $element], gives: 42 }
    - do: [do, [release, element], null]
    - live_variables: 0

- case: dead letters that are taken after the connection has closed are kept
  cluster: reclaiming
  steps:
    - tx: [do, [let, jobs, [new.work_queue, 1]], null]
    - do: [do, [close], [let, dead, [dead_letters, $jobs]], [release, jobs], null]
    - nodes: collect
    - do: [connect, <address>]
    - { tx: [queue.len, $dead], gives: 0 }
    - do: [do, [release, dead], null]
    - live_variables: 0

- case: a handle outlasts a connection that is closed during a call
  cluster: reclaiming
  except: { rust: a connection cannot be closed while a call borrows it }
  steps:
    - tx: [do, [let, x, [new.var, 7]], null]
    - { tx: [do, [note, began], [await_notes, 2], [var.read, $x]], start: call }
    - { until: [notes], gives: [began] }
    - do: [do, [close], [note, closed]]
    - { finish: call, fails: Closed }
    - nodes: collect
    - do: [connect, <address>]
    - { tx: [var.read, $x], gives: 7 }

- case: a load keeps no variable once it has returned
  cluster: reclaiming
  steps:
    - tx: [do, [let, m, [new.map]], [let, x, [new.counter, 7]], null]
    - do: [do, [load, $m, 1, 1, $x], [release, x], [release, m], null]
    - live_variables: 0

- case: a dead address is passed over, and is an error if it is the only one
  cluster: one node
  connect: false
  steps:
    - { do: [connect, "127.0.0.1:1"], fails: Unreachable }
    - do: [connect, "127.0.0.1:1", <address>]
    - { tx: [var.read, [new.var, 7]], gives: 7 }

- case: calls carry on through another node when theirs is killed
  cluster: three nodes
  steps:
    - tx: [do, [let, bag, [new.bag]], [let, x, [new.var, 0]]]
    - { tx: [or_else, [bag.take, $bag], [do, [note, parks], [retry]]], start: taker }
    - { until: [notes], gives: [parks] }
    - { tx: [var.write, $x, [plus, [var.read, $x], 1]], copies: 300, start: writers }
    - nodes: kill_first
    - finish: writers
    - tx: [bag.put, $bag, job]
    - { finish: taker, gives: job }
    - { tx: [var.read, $x], gives: 300 }

- case: TLS with a worker's certificate
  cluster: tls
  connect: false
  steps:
    - do: [do, [use_identity, <identity>], [connect, <address>]]
    - { tx: [var.read, [new.var, 7]], gives: 7 }

- case: TLS refuses a worker with no certificate
  cluster: tls
  connect: false
  steps:
    - { do: [connect, <address>], fails: Unreachable }

- case: a variable is kept until its last handle is collected or closed
  cluster: reclaiming
  steps:
    - tx: [do, [let, collected, [new.var, 1]], [let, closed, [new.var, 2]], [let, outer, [new.var, [list, [new.var, inner]]]], [let, array, [new.counters, 9, 4]], null]
    # These two are held only by handles that were read from a value, or made from an array.
    - tx: [do, [let, inner, [item, [var.read, $outer], 0]], [var.write, $outer, null], [let, element, [at, $array, 3]], null]
    - live_variables: 5
    - do: [do, [release, closed], [forget, array], [forget, collected]]
    - live_variables: 3
    - { tx: [list, [var.read, $inner], [counter.get, $element]], gives: [inner, 4] }

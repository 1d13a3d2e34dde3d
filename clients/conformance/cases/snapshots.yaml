- case: a snapshot has what was committed before it, and nothing since
  steps:
    - tx: [do, [let, x, [new.var, 1]], [let, c, [new.counter, 5]], [let, m, [new.map]], [map.insert, $m, a, 1]]
    - do: [snapshot, [do, [atomically, [do, [var.write, $x, 2], [counter.add, $c, 1], [map.remove, $m, a]]], [list, [var.read, $x], [counter.get, $c], [map.entries, $m]]]]
      gives: [1, 5, [[a, 1]]]
    - { do: [snapshot, [list, [var.read, $x], [counter.get, $c], [map.len, $m]]], gives: [2, 6, 0] }

- case: scans of each kind of collection
  steps:
    - tx: [do, [let, m, [new.map]], [let, q, [new.queue]], [let, b, [new.bag]], [let, bb, [new.bounded_bag, 3]], [let, a, [new.array, 2, x]], [let, c, [new.counters, 3, 7]]]
    - { do: [snapshot, [list, [scan, $m], [scan, $q]]], gives: [[], []] }
    - tx: [do, [map.insert, $m, k, [list, 1]], [queue.push, $q, 1], [queue.push, $q, null], [bag.put, $b, i], [bounded-bag.put, $bb, j], [var.write, [at, $a, 1], null], [counter.add, [at, $c, 2], 1]]
    - do: [snapshot, [list, [scan, $m], [scan, $q], [scan, $b], [scan, $bb], [scan, $a], [scan, $c]]]
      gives: [[[k, [1]]], [1, null], [i], [j], [[0, x], [1, null]], [[0, 7], [1, 7], [2, 8]]]

- case: scans of spread collections, and of many pages
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, m, [new.spread_map, $hosts]], [let, a, [new.spread_array, $hosts, 5, x]], [let, c, [new.spread_counters, $hosts, 100000, 1]]]
    - tx: [repeat, 3500, [map.insert, $m, $i, $i]]
    - { do: [snapshot, [list, [count, [scan, $m]], [count, [scan, $c]]]], gives: [3500, 100000] }
    - { do: [snapshot, [scan, $a]], gives: [[0, x], [1, x], [2, x], [3, x], [4, x]], in_any_order: true }

- case: a snapshot cannot write or wait, and a transaction cannot scan
  steps:
    - tx: [do, [let, x, [new.var, 1]], [let, q, [new.queue]]]
    - { do: [snapshot, [var.write, $x, 2]], fails: Misuse }
    - { do: [snapshot, [queue.peek, $q]], fails: Misuse }
    - { do: [snapshot, [or_else, [queue.peek, $q], [var.read, $x]]], gives: 1 }
    - { do: [snapshot, [fail]], fails: Thrown }
    - { tx: [scan, $q], fails: Misuse }
    - { tx: [snapshot, [var.read, $x]], fails: Misuse }

- case: a snapshot ends with its lifetime
  steps:
    - tx: [let, x, [new.var, 1]]
    - { do: [snapshot, [var.read, $x], 0], fails: SnapshotLost }
    - { do: [snapshot, [var.read, $x], 3600], gives: 1 }
    - { do: [snapshot, [var.read, $x], 3601], fails: Misuse }

# `feed.read` gives each transaction as a list of [op, key, field, value, old].

- case: a feed has whole transactions, and only the chosen variables
  steps:
    - tx: [do, [let, x, [new.var, 1]], [let, c, ["on", 2, [new.counter, 5]]], [let, other, [new.var, 0]]]
    - do: [feed.open, a, ~/f, [list, $x, $c]]
    - tx: [var.write, $other, 1]
    - tx: [do, [var.write, $x, [list, a, null]], [counter.add, $c, 2], [var.write, $other, 2]]
    - { tx: [do, [var.write, $x, 3], [fail]], fails: Thrown }
    - tx: [counter.take, $c, 7]
    - do: [let, got, [feed.read, a, 2]]
    - { do: [item, $got, 0], gives: [[set, null, null, [a, null], 1], [set, null, null, 7, 5]], in_any_order: true }
    - { do: [item, $got, 1], gives: [[set, null, null, 0, 7]] }
    - do: [feed.drop, ~/f]

- case: a change to a collection has its key
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, m, [new.spread_map, $hosts]], [let, c, [new.spread_counters, $hosts, 100, 1]], [let, r, [new.record_map, [list, n]]]]
    - do: [feed.open, a, null, [list, $m, $c, $r]]
    - tx: [map.insert, $m, k, 1]
    - tx: [map.remove, $m, k]
    - tx: [counter.add, [spread-array.at, $c, 41], 2]
    - tx: [map.insert, $r, bolt, [map, n, 4]]
    - tx: [map.add, $r, bolt, n, 3]
    - do: [feed.read, a, 5]
      gives: [[[set, k, null, 1, null]], [[remove, k, null, null, 1]], [[set, 41, null, 3, 1]], [[set, bolt, null, { n: 4 }, null]], [[set, bolt, n, 7, 4]]]
    - do: [feed.close, a]
    - { do: [feed.read, a, 1], fails: Misuse }

- case: a consumer resumes at the position that a committed transaction saved
  steps:
    - tx: [let, x, [new.var, 0]]
    - do: [feed.open, a, ~/f, [list, $x]]
    - tx: [var.write, $x, 1]
    - do: [do, [feed.read, a, 1], [let, first, [feed.position, a]]]
    - tx: [var.write, $x, 2]
    - do: [do, [feed.read, a, 1], [let, second, [feed.position, a]]]
    - tx: [feed.save_in, a, $first]
    - { tx: [do, [feed.save_in, a, $second], [fail]], fails: Thrown }
    - do: [feed.open, b, ~/f, [list, $x]]
    - { do: [feed.read, b, 1], gives: [[[set, null, null, 2, 1]]] }
    - { do: [feed.save, a, $second], fails: FeedLost }
    - do: [feed.save, b, $second]
    - { do: [feed.seek, b, $first], fails: FeedLost }
    - do: [feed.drop, ~/f]
    - { do: [feed.read, b, 1], fails: FeedLost }

- case: following from a snapshot misses nothing and repeats nothing
  steps:
    - tx: [let, c, [new.counter, 0]]
    - do: [feed.open, a, ~/f, [list, $c]]
    - tx: [counter.add, $c, 1]
    - { do: [snapshot, [do, [atomically, [counter.add, $c, 10]], [let, at, [position]], [counter.get, $c]]], gives: 1 }
    - do: [feed.seek, a, $at]
    - { do: [feed.read, a, 1], gives: [[[set, null, null, 11, 1]]] }
    - do: [feed.drop, ~/f]

- case: mistakes with a feed are refused
  steps:
    - tx: [do, [let, x, [new.var, 0]], [let, ch, [new.chan]]]
    - { do: [feed.open, a, "two words", [list]], fails: Misuse }
    - { do: [feed.open, a, ~/f, [list, $ch]], fails: Misuse }
    - do: [feed.open, a, null, [list, $x]]
    - { do: [feed.seek, a, nonsense], fails: Misuse }
    - { do: [feed.save, a, [feed.position, a]], fails: Misuse }
    - do: [feed.close, a]

- case: a body cannot save a position apart from its transaction
  steps:
    - tx: [let, x, [new.var, 0]]
    - do: [do, [feed.open, a, ~/f, [list, $x]], [let, at, [feed.position, a]]]
    - { tx: [feed.save, a, $at], fails: Misuse }
    - { tx: [feed.seek, a, $at], fails: Misuse }
    - tx: [var.write, $x, 1]
    - { tx: [feed.read, a, 1], fails: Misuse }
    - { tx: [feed.drop, ~/f], fails: Misuse }
    - do: [feed.drop, ~/f]

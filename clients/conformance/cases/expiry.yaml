- case: an entry of a map expires, and that wakes those who read it
  steps:
    - tx: [name.register, ~/m, [let, m, [new.map]]]
    - &fill { tx: [insert_many, $m, [list, [list, soon, { n: 3 }], [list, dated, { n: 3 }], [list, never, { n: 3 }]]] }
    - &date { tx: [list, [map.expire, $m, dated, [at_time, 4000000000.5]], [map.expire, $m, none, [after, 1]]], gives: [true, false] }
    - &ask
      tx: [list, [map.expires, [let, m, [name.lookup, ~/m]], dated], [map.expires, $m, never], [map.expires, $m, none]]
      by: second
      gives: [[4000000000.5], [], []]
    - &wait { tx: [check, [equal, [count, [map.get, $m, soon]], 0]], by: second, start: waiter }
    - &expire { tx: [do, [map.expire, $m, soon, [after, 0.05]], [map.get, $m, soon]], gives: [{ n: 3 }] }
    - finish: waiter
    - &left { tx: [map.entries, $m], gives: [[dated, { n: 3 }], [never, { n: 3 }]], in_any_order: true }
    - &scan { do: [snapshot, [scan, $m]], gives: [[dated, { n: 3 }], [never, { n: 3 }]], in_any_order: true }
    - &again { tx: [list, [map.len, $m], [map.insert, $m, soon, { n: 1 }], [map.get, $m, soon]], gives: [2, [], [{ n: 1 }]] }

- case: an entry of a spread map expires
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_map, $hosts]]]
    - *fill
    - *date
    - *ask
    - *wait
    - *expire
    - finish: waiter
    - *left
    - *scan
    - *again

- case: a record expires with its counts, and a change to those keeps its expiry
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_record_map, $hosts, [list, n]]]]
    - *fill
    - *date
    - tx: [record-map.add, $m, dated, n, 2]
    - tx: [record-map.deduct, $m, dated, n, 2]
    - *ask
    - *wait
    - *expire
    - finish: waiter
    - { tx: [record-map.add, $m, soon, n, 1], fails: Misuse }
    - *left
    - *scan
    - *again

- case: an expiry is ended by an insert, a removal or another expiry
  steps:
    - tx: [let, m, [new.map]]
    - tx:
        - do
        - [repeat, 4, [do, [map.insert, $m, $i, old], [map.expire, $m, $i, [after, 0]]]]
        - [map.insert, $m, 0, new]
        - [map.remove, $m, 1]
        - [map.insert, $m, 1, new]
        - [map.expire, $m, 2, [after, 3600]]
        - [or_else, [do, [map.expire, $m, 0, [at_time, 1]], [retry]], 0]
    - tx: [check, [equal, [count, [map.get, $m, 3]], 0]]
    - { tx: [list, [get_many, $m, 0, 1, 2], [map.expires, $m, 0], [count, [map.expires, $m, 2]]], gives: [[[new], [new], [old]], [], 1] }
    - { tx: [do, [map.insert, $m, 2, old], [map.expires, $m, 2]], gives: [] }
    - { tx: [map.expires, $m, 2], gives: [] }

- case: an expiry does not keep its map from being reclaimed
  cluster: reclaiming
  steps:
    - tx: [do, [let, m, [new.map]], [map.insert, $m, a, 0], [map.expire, $m, a, [after, 3600]]]
    - live_variables: 1
    - do: [release, m]
    - live_variables: 0

- case: an ordered map refuses an expiry, which its indexes could not follow
  steps:
    - tx: [do, [let, m, [new.ordered_map, [schema, {}, [list]]]], [ordered-map.insert, $m, a, { n: 1 }]]
    - { tx: [ordered-map.expire, $m, a, [after, 0]], fails: Misuse }

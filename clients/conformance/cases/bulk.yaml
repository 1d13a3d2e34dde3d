- case: many entries of a map are inserted and read at once
  steps:
    - tx: [name.register, ~/m, [let, m, [new.map]]]
    - &insert { tx: [insert_many, $m, [list, [list, a, { n: 1 }], [list, 2, { n: 2 }], [list, a, { n: 3 }]]], gives: 2 }
    - &replace { tx: [insert_many, [name.lookup, ~/m], [list, [list, 2, { n: 4 }], [list, [list, c, 1], { n: 0 }]]], gives: 1, by: second }
    - &get { tx: [get_many, $m, 2, b, a, [list, c, 1], 2], gives: [[{ n: 4 }], [], [{ n: 3 }], [{ n: 0 }], [{ n: 4 }]] }
    - &own { tx: [do, [map.remove, $m, a], [map.insert, $m, b, { n: 5 }], [get_many, $m, a, b]], gives: [[], [{ n: 5 }]] }
    - &none { tx: [list, [get_many, $m], [insert_many, $m, [list]], [map.len, $m]], gives: [[], 0, 3] }
    - &cut { do: [snapshot, [get_many, $m, a, b]], gives: [[], [{ n: 5 }]] }

- case: many entries of a spread map are inserted and read at once
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_map, $hosts]]]
    - *insert
    - *replace
    - *get
    - *own
    - *none
    - *cut

- case: many records are inserted and read at once
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_record_map, $hosts, [list, n]]]]
    - *insert
    - *replace
    - *get
    - *own
    - *none
    - *cut
    - { tx: [do, [record-map.deduct, $m, b, n, 2], [get_many, $m, b]], gives: [[{ n: 3 }]] }

- case: an insert of many that fails inserts none, even if its error is swallowed
  steps:
    - tx: [do, [let, m, [new.map]], [let, records, [new.record_map, [list, n]]]]
    - { tx: [try, [insert_many, $m, [list, [list, a, 1], [list, b, [text, 1100000]]]]], gives: TooLarge }
    - { tx: [try, [insert_many, $records, [list, [list, a, { n: 1 }], [list, b, { other: 1 }]]]], gives: Misuse }
    - { tx: [list, [map.entries, $m], [map.len, $m], [map.entries, $records], [map.len, $records]], gives: [[], 0, [], 0] }

- case: a call that has read many missing keys is woken by any of them
  steps:
    - tx: [let, m, [new.map]]
    - { tx: [check, [equal, [count, [item, [get_many, $m, a, b], 1]], 1]], start: waiter }
    - waiting: waiter
    - tx: [insert_many, $m, [list, [list, b, 1]]]
    - finish: waiter

- case: a load reports its progress, and the last value for a key wins
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, m, [new.spread_map, $hosts]], [let, records, [new.spread_record_map, $hosts, [list, n]]]]
    - do: [load, $m, 0, 1, none]
    - do: [load, $m, 100, 25, first, second, third, last]
    - { do: [notes], gives: [64, 100] }
    - { tx: [list, [map.len, $m], [get_many, $m, 0, 13, 24]], gives: [25, [[last], [last], [last]]] }
    - do: [load, $records, 15000, 5000, { n: 7 }, { n: 0 }, { n: 2 }]
    - { tx: [list, [map.len, $records], [get_many, $records, 0, 4999, 5000]], gives: [5000, [[{ n: 2 }], [{ n: 2 }], []]] }
    - { do: [snapshot, [count, [scan, $records]]], gives: 5000 }

- case: a load may be far larger than a transaction, though its first values are small
  steps:
    - tx: [let, m, [new.map]]
    - do: [load, $m, 150, 150, small, small, [text, 400000]]
    - { tx: [list, [map.len, $m], [map.get, $m, 149]], gives: [150, [[text, 400000]]] }

- case: a load that fails keeps the entries that it has reported
  steps:
    - tx: [let, m, [new.record_map, [list, n]]]
    - { do: [load, $m, 128, 128, { n: 1 }, { n: -1 }], fails: PartlyLoaded by Misuse }
    - { tx: [list, [notes], [map.len, $m], [map.get, $m, 63]], gives: [[64], 64, [{ n: 1 }]] }
    - { do: [load, $m, 1, 1, { n: 1, text: [text, 1100000] }], fails: PartlyLoaded by TooLarge }

- case: a load stores handles, and is refused inside a transaction
  steps:
    - tx: [do, [let, m, [new.map]], [let, x, [new.var, 7]]]
    - do: [load, $m, 100, 100, $x]
    - { tx: [var.read, [map.wait_for, $m, 99]], gives: 7 }
    - { tx: [load, $m, 1, 1, 0], fails: PartlyLoaded by Misuse }

- case: an index is added, rebuilt and dropped under a connection that remembers the old layout
  cluster: three nodes
  steps:
    - tx: [name.register, ~/m, [let, m, [new.spread_ordered_map, null, [schema, {}, [list, count]]]]]
    - do: [load, $m, 300, 300, { day: 7, count: 1 }, { day: 6, count: 1 }, { day: 5, count: 1 }]
    - { tx: [ordered-map.len, [let, m, [name.lookup, ~/m]]], by: second, gives: 300 }
    - { do: [alter, $m, { add_indexes: { day: [list, day] } }], gives: true }
    - { do: [alter, $m, { add_indexes: { day: [list, day] } }], gives: false }
    - { tx: [ordered-map.insert, $m, 3, { day: 1, count: 1 }], by: second }
    - { tx: [ordered-map.add, $m, 3, count, 2], by: second }
    - { tx: [ordered-map.range, $m, [range, { index: day, limit: 2 }]], gives: [[3, { day: 1, count: 3 }], [200, { day: 5, count: 1 }]] }
    - { do: [alter, $m, { rebuild_indexes: [list, day] }], gives: true }
    - { tx: [count, [ordered-map.range, $m, [range, { index: day, equal: 7 }]]], by: second, gives: 99 }
    - { do: [alter, $m, { drop_indexes: [list, day] }], gives: true }
    - { tx: [ordered-map.first, $m, [range, { index: day }]], by: second, fails: Misuse }
    - { tx: [do, [ordered-map.remove, $m, 3], [ordered-map.len, $m]], by: second, gives: 299 }

- case: an index gets other fields, and a field is declared a number
  steps:
    - tx: [let, m, [new.ordered_map, [schema, { cost: [list, day] }, [list]]]]
    - tx: [do, [ordered-map.insert, $m, A, { day: 1, price: "10" }], [ordered-map.insert, $m, B, { day: 2, price: "9.5" }]]
    - { do: [alter, $m, { add_indexes: { cost: [list, price] } }], fails: Misuse }
    - { do: [alter, $m, { drop_indexes: [list, cost], add_indexes: { cost: [list, price] } }], gives: true }
    - { tx: [ordered-map.first, $m, [range, { index: cost }]], gives: [[A, { day: 1, price: "10" }]] }
    - { do: [alter, $m, { numbers: [list, price] }], gives: true }
    - { tx: [ordered-map.first, $m, [range, { index: cost }]], gives: [[B, { day: 2, price: "9.5" }]] }

- case: a field that was declared a number sorts by value in each later index, after the records that lack it
  steps:
    - tx: [let, m, [new.ordered_map, [schema, {}, [list], [list, price]]]]
    - tx: [do, [ordered-map.insert, $m, A, { price: "10" }], [ordered-map.insert, $m, B, { price: "9.5" }]]
    - tx: [do, [ordered-map.insert, $m, C, { price: null }], [ordered-map.insert, $m, D, { day: 1 }]]
    - { do: [alter, $m, { add_indexes: { cost: [list, price] } }], gives: true }
    - tx: [ordered-map.range, $m, [range, { index: cost }]]
      gives: [[C, { price: null }], [D, { day: 1 }], [B, { price: "9.5" }], [A, { price: "10" }]]
    - { do: [alter, $m, { drop_indexes: [list, cost] }], gives: true }
    - { do: [alter, $m, { add_indexes: { cost: [list, price] } }], gives: true }
    - { tx: [ordered-map.last, $m, [range, { index: cost }]], gives: [[A, { price: "10" }]] }

- case: an alteration that does not fit leaves the map as it was
  steps:
    - tx: [let, m, [new.ordered_map, [schema, {}, [list, count]]]]
    - tx: [ordered-map.insert, $m, A, { place: { aisle: 1 }, id: [bytes, "00000000000000000000000000000007"], count: 1 }]
    - { do: [alter, $m, { add_indexes: { place: [list, place] } }], fails: Misuse }
    - { do: [alter, $m, { add_indexes: { most: [list, count] } }], fails: Misuse }
    - { do: [alter, $m, { add_indexes: { id: [list, id] } }], fails: Misuse }
    - { do: [alter, $m, { drop_indexes: [list, place] }], fails: Misuse }
    - { do: [alter, $m, { resume: true, add_indexes: { id: [list, id] } }], fails: Misuse }
    - { do: [list, [alter, $m, { resume: true }], [alter, $m, { cancel: true }]], gives: [false, false] }
    - { tx: [alter, $m, { add_indexes: { id: [list, id] }, bytes: true }], fails: Misuse }
    - { do: [alter, $m, { add_indexes: { id: [list, id] }, bytes: true }], gives: true }
    - { tx: [count, [ordered-map.range, $m, [range, { index: id }]]], gives: 1 }

- case: a field becomes a counter, and a map is spread and partitioned, under a connection that remembers the old layout
  cluster: three nodes
  steps:
    - tx: [name.register, ~/m, [let, m, [new.ordered_map, [schema, { day: [list, day] }, [list]]]]]
    - tx: [repeat, 40, [ordered-map.insert, $m, [list, $i, a], { day: $i, count: 5 }]]
    - { tx: [ordered-map.add, [let, m, [name.lookup, ~/m]], [list, 7, a], count, 1], by: second, fails: Misuse }
    - { tx: [ordered-map.len, [let, m, [name.lookup, ~/m]]], by: second, gives: 40 }
    - { do: [alter, $m, { counters: [list, count] }], gives: true }
    - { tx: [ordered-map.add, $m, [list, 7, a], count, 1], by: second }
    - { do: [alter, $m, { spread: true, partition_by: 1 }], gives: true }
    - { do: [alter, $m, { counters: [list, count], partition_by: 1 }], gives: false }
    - { tx: [ordered-map.take, $m, [list, 7, a], count, 2], by: second }
    - { do: [alter, $m, { hosts: [list, [item, [hosts], 1], [item, [hosts], 0]] }], gives: true }
    - { tx: [ordered-map.range, $m, [range, { prefix: [list, 7] }]], by: second, gives: [[[7, a], { day: 7, count: 4 }]] }
    - { tx: [list, [ordered-map.len, $m], [ordered-map.last, $m, [range, { index: day }]]], gives: [40, [[[39, a], { day: 39, count: 5 }]]] }
    - { do: [alter, $m, { counters: [list, day] }], fails: Misuse }
    - { do: [alter, $m, { counters: [list, colour] }], fails: Misuse }
    - { do: [alter, $m, { partition_by: 3 }], fails: Misuse }
    - { do: [alter, $m, { hosts: [list, 999] }], fails: Misuse }

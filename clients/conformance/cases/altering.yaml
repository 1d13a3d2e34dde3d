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
    - { tx: [ordered-map.remove, $m, 3], by: second, gives: [{ day: 1, count: 3 }] }

- case: an index gets other fields, and a field is declared a number
  steps:
    - tx: [let, m, [new.ordered_map, [schema, { cost: [list, day] }, [list]]]]
    - tx: [do, [ordered-map.insert, $m, A, { day: 1, price: "10" }], [ordered-map.insert, $m, B, { day: 2, price: "9.5" }]]
    - { do: [alter, $m, { add_indexes: { cost: [list, price] } }], fails: Misuse }
    - { do: [alter, $m, { drop_indexes: [list, cost], add_indexes: { cost: [list, price] } }], gives: true }
    - { tx: [ordered-map.first, $m, [range, { index: cost }]], gives: [[A, { day: 1, price: "10" }]] }
    - { do: [alter, $m, { numbers: [list, price] }], gives: true }
    - { tx: [ordered-map.first, $m, [range, { index: cost }]], gives: [[B, { day: 2, price: "9.5" }]] }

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

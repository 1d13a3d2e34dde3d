- case: a record's counter field is shared with another language
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_record_map, $hosts, [list, count]]]]
    - tx: [do, [record-map.insert, $m, A1, { sku: tea, count: 10 }], [record-map.insert, $m, B2, { sku: tea, count: 0 }]]
    - { tx: [record-map.take, [let, m, [name.lookup, ~/m]], A1, count, 3], by: second }
    - { tx: [do, [record-map.deduct, $m, A1, count, 1], [record-map.add, $m, B2, count, 1]], by: second, copies: 5 }
    - { tx: [record-map.wait_for, $m, A1], gives: { sku: tea, count: 2 } }
    - { tx: [list, [record-map.field, $m, B2, count], [record-map.field, $m, B2, sku], [record-map.len, $m]], gives: [5, tea, 2] }
    - { tx: [list, [record-map.field_many, $m, [list, B2, A1], count], [record-map.field_many, $m, [list, A1], sku], [record-map.field_many, $m, [list], sku]], gives: [[5, 2], [tea], []] }
    - { tx: [record-map.field_many, $m, [list, A1, C3], count], fails: Misuse }

- case: a take from a counter field waits for enough
  steps:
    - tx: [record-map.insert, [let, m, [new.record_map, [list, count]]], A1, { count: 1 }]
    - { tx: [or_else, [do, [record-map.deduct, $m, A1, count, 2], taken], short], gives: short }
    - { tx: [record-map.take, $m, A1, count, 3], start: taker }
    - waiting: taker
    - tx: [record-map.add, $m, A1, count, 2]
    - finish: taker
    - { tx: [record-map.field, $m, A1, count], gives: 0 }

- case: a check of a field holds a transaction back until the field is in range
  steps:
    - tx: [record-map.insert, [let, m, [new.record_map, [list, count]]], A1, { count: 9, expiry: 5, sku: tea }]
    - { tx: [do, [record-map.check_field, $m, A1, expiry, 5, 5], [record-map.deduct, $m, A1, count, 1], [attempt]], gives: 1 }
    - { tx: [or_else, [do, [record-map.check_field, $m, A1, expiry, 6, 9], [record-map.deduct, $m, A1, count, 1], fresh], expired], gives: expired }
    - { tx: [or_else, [do, [record-map.check_field, $m, A1, expiry, 0, 4], early], late], gives: late }
    - { tx: [or_else, [do, [record-map.check_field, $m, A1, count, 8, 8], eight], other], gives: eight }
    - { tx: [record-map.check_field, $m, A1, sku, 0, 9], fails: Misuse }
    - { tx: [record-map.check_field, $m, A1, size, 0, 9], fails: Misuse }
    - { tx: [do, [record-map.check_field, $m, B2, expiry, 0, 9], [record-map.add, $m, A1, count, 1]], fails: Misuse }
    - { tx: [do, [record-map.check_field, $m, A1, expiry, 6, 9], [record-map.deduct, $m, A1, count, 2]], start: picker }
    - waiting: picker
    - tx: [record-map.insert, $m, A1, { count: 8, expiry: 7, sku: tea }]
    - finish: picker
    - { tx: [record-map.field, $m, A1, count], gives: 6 }

- case: a count comes and goes with its record
  steps:
    - tx: [let, m, [new.record_map, [list, count]]]
    - { tx: [record-map.len, $m], gives: 0 }
    - { tx: [record-map.add, $m, A1, count, 1], fails: Misuse }
    - { tx: [record-map.take, $m, A1, count, 0], fails: Misuse }
    - tx: [record-map.insert, $m, A1, { count: 9 }]
    - { tx: [do, [record-map.insert, $m, A1, { count: 4 }], [record-map.field, $m, A1, count]], gives: 4 }
    - tx: [record-map.remove, $m, A1]
    - { tx: [record-map.deduct, $m, A1, count, 1], fails: Misuse }
    - { tx: [record-map.field, $m, A1, count], fails: Misuse }
    - tx: [record-map.insert, $m, A1, { count: 0 }]
    - { tx: [record-map.wait_for, $m, A1], gives: { count: 0 } }

- case: a record that does not suit its map is refused whole
  steps:
    - tx: [record-map.insert, [let, m, [new.record_map, [list, count, held]]], A1, { sku: tea, count: 5, held: 1 }]
    - { tx: [record-map.insert, $m, A1, { count: 1 }], fails: Misuse }
    - { tx: [record-map.insert, $m, A1, { count: 1, held: many }], fails: Misuse }
    - { tx: [record-map.insert, $m, A1, 7], fails: Misuse }
    - { tx: [try, [record-map.insert, $m, A1, { count: 1, held: -1 }]], gives: Misuse }
    - { tx: [try, [record-map.add, $m, A1, count, -1]], gives: Misuse }
    - { tx: [record-map.add, $m, A1, sku, 1], fails: Misuse }
    - { tx: [record-map.field, $m, A1, colour], fails: Misuse }
    - { tx: [record-map.add, $m, A1, count, 9223372036854775803], fails: Overflow }
    - { tx: [new.record_map, [list]], fails: Misuse }
    - { tx: [record-map.wait_for, $m, A1], gives: { sku: tea, count: 5, held: 1 } }

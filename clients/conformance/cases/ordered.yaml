- case: ranges and prefixes of an ordered map, in both directions
  cluster: three nodes
  steps:
    - tx: [let, m, [new.spread_ordered_map, null, [schema, {}, [list]]]]
    - { tx: [list, [ordered-map.first, $m, [range, {}]], [ordered-map.range, $m, [range, {}]]], gives: [[], []] }
    - tx: [repeat, 200, [do, [ordered-map.insert, $m, [list, $i, b], 2], [ordered-map.insert, $m, [list, $i, a], 1]]]
    - { tx: [ordered-map.range, $m, [range, { prefix: [list, 12] }]], gives: [[[12, a], 1], [[12, b], 2]] }
    - { tx: [ordered-map.range, $m, [range, { start: [list, 9, b], before: [list, 10, b] }]], gives: [[[9, b], 2], [[10, a], 1]] }
    - { tx: [ordered-map.range, $m, [range, { after: [list, 9, b], through: [list, 10, b], reverse: true }]], gives: [[[10, b], 2], [[10, a], 1]] }
    - { tx: [ordered-map.range, $m, [range, { before: [list, 128], reverse: true, limit: 1 }]], gives: [[[127, b], 2]] }
    - tx: [ordered-map.remove, $m, [list, 0, a]]
    - { tx: [list, [ordered-map.first, $m, [range, {}]], [ordered-map.last, $m, [range, {}]], [ordered-map.len, $m]], gives: [[[[0, b], 2]], [[[199, b], 2]], 399] }
    - { do: [snapshot, [do, [atomically, [ordered-map.remove, $m, [list, 0, b]]], [list, [ordered-map.first, $m, [range, {}]], [count, [scan, $m]]]]], gives: [[[[0, b], 2]], 399] }

- case: every language sorts keys alike
  steps:
    - tx: [name.register, ~/m, [let, m, [new.ordered_map, [schema, {}, [list]]]]]
    - tx: [do, [ordered-map.insert, $m, "😀", 0], [ordered-map.insert, $m, 10, 0], [ordered-map.insert, $m, -1.5, 0], [ordered-map.insert, $m, [list, 1], 0], [ordered-map.insert, $m, "2031-02-03T12:00:00.500Z", 0]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - { tx: [do, [ordered-map.insert, $m, "～", 1], [ordered-map.insert, $m, 9.5, 1], [ordered-map.insert, $m, -2, 1], [ordered-map.insert, $m, "2031-02-03T12:00:00Z", 1]], by: second }
    - tx: [ordered-map.range, $m, [range, {}]]
      gives: [[-2, 1], [-1.5, 0], [9.5, 1], [10, 0], ["2031-02-03T12:00:00Z", 1], ["2031-02-03T12:00:00.500Z", 0], ["～", 1], ["😀", 0], [[1], 0]]
    - tx: [do, [ordered-map.insert, $m, [bytes, "80"], high], [ordered-map.insert, $m, [bytes, 7fff], low]]
    - { tx: [item, [item, [ordered-map.last, $m, [range, { before: [list] }]], 0], 1], by: second, gives: high }
    - { tx: [item, [item, [ordered-map.last, $m, [range, { prefix: [bytes, 7f] }]], 0], 1], by: second, gives: low }

- case: times are sorted as instants, in keys and in indexes
  except: { typescript: it has no times or decimals in its values }
  steps:
    - tx: [let, m, [new.ordered_map, [schema, { due: [list, due] }, [list]]]]
    - tx: [ordered-map.insert, $m, [instant, "2031-02-03T13:00:00+02:00"], { due: "2031-02-03T09:00:00-05:00" }]
    - tx: [ordered-map.insert, $m, [instant, "2031-02-03T12:00:00+00:00"], { due: "2031-02-03T13:00:00.000000+00:00" }]
    - { tx: [item, [item, [ordered-map.last, $m, [range, { before: [instant, "2031-02-03T12:30:00+01:00"] }]], 0], 0], gives: "2031-02-03T11:00:00Z" }
    - { tx: [item, [item, [ordered-map.first, $m, [range, { index: due }]], 0], 0], gives: "2031-02-03T12:00:00Z" }
    - { tx: [count, [ordered-map.range, $m, [range, { index: due, equal: [instant, "2031-02-03T14:00:00+01:00"] }]]], gives: 1 }
    - { tx: [ordered-map.insert, $m, [decimal, "1.5"], { due: 1 }], fails: Misuse }

- case: another language keeps a map's indexes without declaring them
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_ordered_map, $hosts, [schema, { day: [list, day], sku: [list, sku, day] }, [list, count]]]]]
    - tx: [do, [ordered-map.insert, $m, A, { sku: tea, day: 3, count: 5 }], [ordered-map.insert, $m, B, { sku: tea, day: 2, count: 5 }], [ordered-map.insert, $m, C, { sku: jam, day: 1, count: 5 }]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - { tx: [do, [ordered-map.insert, $m, B, { sku: tea, day: 4, count: 1 }], [ordered-map.remove, $m, C], [ordered-map.take, $m, A, count, 2]], by: second }
    - { tx: [ordered-map.range, $m, [range, { index: day }]], gives: [[A, { sku: tea, day: 3, count: 3 }], [B, { sku: tea, day: 4, count: 1 }]] }
    - { tx: [list, [ordered-map.last, $m, [range, { index: sku, prefix: [list, tea] }]], [ordered-map.last, $m, [range, { index: sku, prefix: [list, jam] }]]], gives: [[[B, { sku: tea, day: 4, count: 1 }]], []] }
    - { tx: [ordered-map.range, $m, [range, { index: colour }]], fails: Misuse }
    - { tx: [ordered-map.range, $m, [range, { limit: -1 }]], fails: Misuse }
    - { tx: [try, [ordered-map.insert, $m, A, { sku: { a: 1 }, day: 9, count: 1 }]], gives: Misuse }
    - { tx: [ordered-map.first, $m, [range, { index: day, after: 4 }]], gives: [] }
    - { tx: [new.ordered_map, [schema, { most: [list, count] }, [list, count]]], fails: Misuse }

- case: the bulk calls keep an ordered map's index
  steps:
    - tx: [let, m, [new.ordered_map, [schema, { day: [list, day] }, [list]]]]
    - do: [load, $m, 300, 200, { day: 5 }, { day: 6 }, { day: 7 }]
    - { tx: [insert_many, $m, [list, [list, 3, { day: 1 }], [list, 900, { day: 2 }], [list, 3, { day: 4 }]]], gives: 1 }
    - { tx: [ordered-map.range, $m, [range, { index: day, limit: 3 }]], gives: [[900, { day: 2 }], [3, { day: 4 }], [100, { day: 6 }]] }
    - { tx: [get_many, $m, 0, 901], gives: [[{ day: 7 }], []] }

- case: a page of a range is resumed among entries that tie
  steps:
    - tx: [do, [let, m, [new.ordered_map, [schema, { sku: [list, sku] }, [list]]]], [repeat, 3, [ordered-map.insert, $m, $i, { sku: tea }]]]
    - { tx: [item, [let, page, [ordered-map.range_page, $m, [range, { index: sku, limit: 2 }]]], 0], gives: [[0, { sku: tea }], [1, { sku: tea }]] }
    - { tx: [item, [ordered-map.range_page, $m, [range, { index: sku, limit: 2, resume: [item, $page, 1] }]], 0], gives: [[2, { sku: tea }]] }

- case: a wait on a range is not rerun for a key outside it
  steps:
    - tx: [let, m, [new.ordered_map, [schema, {}, [list]]]]
    - { tx: [do, [let, found, [ordered-map.range, $m, [range, { prefix: b }]]], [note, ran], [check, [equal, [count, $found], 1]], $found], start: waiter }
    - { until: [notes], gives: [ran] }
    - tx: [do, [ordered-map.insert, $m, a, 1], [ordered-map.insert, $m, c, 1]]
    - waiting: waiter
    - tx: [ordered-map.insert, $m, bin, 2]
    - { finish: waiter, gives: [[bin, 2]] }
    - { do: [notes], gives: [ran, ran] }

- case: an instant finds the entry that has JavaScript's text for it
  except: { typescript: it has no times in its values }
  steps:
    - tx: [ordered-map.insert, [let, m, [new.ordered_map, [schema, {}, [list]]]], "2031-05-01T10:00:00.000Z", 1]
    - tx: [ordered-map.insert, $m, [instant, "2031-05-01T12:00:00+02:00"], 2]
    - { tx: [ordered-map.range, $m, [range, {}]], gives: [["2031-05-01T10:00:00.000Z", 2]] }
    # Text is still only itself.
    - { tx: [do, [ordered-map.insert, $m, "2031-05-01T10:00:00Z", 3], [ordered-map.len, $m]], gives: 2 }

- case: JavaScript's text for a time finds the entry of that instant
  except: { rust: it has times, python: it has times, go: it has times, java: it has times }
  steps:
    - tx: [ordered-map.insert, [let, m, [new.ordered_map, [schema, {}, [list]]]], [list, "2031-05-01T10:00:00Z"], 1]
    - tx: [insert_many, $m, [list, [list, [list, "2031-05-01T10:00:00.000Z"], 2], [list, "2031-05-01T11:00:00.000Z", 3]]]
    - { tx: [ordered-map.range, $m, [range, {}]], gives: [["2031-05-01T11:00:00.000Z", 3], [["2031-05-01T10:00:00Z"], 2]] }

- case: text that only looks like a day sorts as text
  steps:
    - tx: [let, m, [new.ordered_map, [schema, {}, [list]]]]
    - tx: [insert_many, $m, [list, [list, "+7495123-45-67", 1], [list, "+4420-07-16", 2], [list, "4420-07-16", 3]]]
    - { tx: [ordered-map.range, $m, [range, { start: "+7", before: "+8" }]], gives: [["+7495123-45-67", 1]] }
    - { tx: [ordered-map.range, $m, [range, { equal: "4420-07-16" }]], gives: [["4420-07-16", 3]] }

- case: both of JavaScript's spellings of a whole second are one key
  except: { rust: &text text is never respelled, python: *text, go: *text, java: *text }
  steps:
    - tx: [let, m, [new.ordered_map, [schema, {}, [list]]]]
    - tx: [insert_many, $m, [list, [list, "2031-02-03T12:00:00Z", 1], [list, "2031-02-03T12:00:00.000Z", 2]]]
    - tx: [insert_many, $m, [list, [list, "2031-02-03T13:00:00.000Z", 3], [list, "2031-02-03T13:00:00Z", 4]]]
    - { tx: [ordered-map.range, $m, [range, {}]], gives: [["2031-02-03T12:00:00Z", 2], ["2031-02-03T13:00:00.000Z", 4]] }

- case: every language puts a partitioned map's entries where the others look for them
  cluster: three nodes
  steps:
    - tx: [name.register, ~/m, [let, m, [new.spread_ordered_map, null, [schema, { day: [list, day] }, [list, count], [list], 1]]]]
    - tx: [repeat, 20, [ordered-map.insert, $m, [list, $i, b], { day: $i, count: 2 }]]
    - { tx: [let, m, [name.lookup, ~/m]], by: second }
    - { tx: [repeat, 20, [do, [ordered-map.insert, $m, [list, $i, a], { day: 50, count: 1 }], [ordered-map.take, $m, [list, $i, b], count, 2]]], by: second }
    - { tx: [ordered-map.range, $m, [range, { prefix: [list, 12] }]], gives: [[[12, a], { day: 50, count: 1 }], [[12, b], { day: 12, count: 0 }]] }
    - { tx: [ordered-map.range, $m, [range, { after: [list, 9, a], before: [list, 10, b] }]], gives: [[[9, b], { day: 9, count: 0 }], [[10, a], { day: 50, count: 1 }]] }
    - { tx: [list, [ordered-map.len, $m], [count, [ordered-map.range, $m, [range, { index: day, equal: 50 }]]]], gives: [40, 20] }
    - { tx: [ordered-map.insert, $m, 12, { day: 1, count: 1 }], fails: Misuse }
    - { tx: [get_many, $m, 12], gives: [[]] }
    - { tx: [new.spread_ordered_map, null, [schema, {}, [list], [list], -1]], fails: Misuse }

- case: a wait within one partition is woken by a key that comes there
  cluster: three nodes
  steps:
    - tx: [let, m, [new.spread_ordered_map, null, [schema, {}, [list], [list], 1]]]
    - { tx: [do, [let, found, [ordered-map.range, $m, [range, { prefix: [list, tea] }]]], [check, [equal, [count, $found], 1]], $found], start: waiter }
    - tx: [repeat, 20, [ordered-map.insert, $m, [list, $i, 1], 0]]
    - waiting: waiter
    - tx: [ordered-map.insert, $m, [list, tea, 7], 2]
    - { finish: waiter, gives: [[[tea, 7], 2]] }

- case: a range gives only the fields that it asks for
  cluster: three nodes
  steps:
    - tx: [let, m, [new.spread_ordered_map, null, [schema, { day: [list, day] }, [list, count, held], [list], 1]]]
    - tx: [do, [ordered-map.insert, $m, [list, tea, 1], { day: 3, count: 5, held: 1 }], [ordered-map.insert, $m, [list, tea, 2], { count: 6, held: 0 }]]
    - { tx: [ordered-map.range, [only, $m, [list, day]], [range, { prefix: [list, tea] }]], gives: [[[tea, 1], { day: 3 }], [[tea, 2], {}]] }
    - { tx: [do, [ordered-map.take, $m, [list, tea, 2], count, 2], [ordered-map.first, [only, $m, [list, count]], [range, { index: day }]]], gives: [[[tea, 2], { count: 4 }]] }
    - { tx: [ordered-map.last, [only, $m, [list]], [range, {}]], gives: [[[tea, 2], {}]] }
    - { tx: [item, [let, page, [ordered-map.range_page, [only, $m, [list, held]], [range, { limit: 1 }]]], 0], gives: [[[tea, 1], { held: 1 }]] }
    - { do: [snapshot, [ordered-map.range, [only, $m, [list, held]], [range, { resume: [item, $page, 1] }]]], gives: [[[tea, 2], { held: 0 }]] }
    - tx: [ordered-map.insert, [let, plain, [new.ordered_map, [schema, {}, [list]]]], 1, text]
    - { tx: [ordered-map.range, [only, $plain, [list, day]], [range, {}]], fails: Misuse }

- case: a wait on some fields is not rerun for another count
  steps:
    - tx: [ordered-map.insert, [let, m, [new.ordered_map, [schema, {}, [list, count, held]]]], a, { count: 5, held: 0 }]
    - { tx: [do, [let, found, [ordered-map.range, [only, $m, [list, held]], [range, {}]]], [note, ran], [check, [equal, [item, [item, $found, 0], 1], { held: 1 }]], $found], start: waiter }
    - { until: [notes], gives: [ran] }
    - tx: [ordered-map.take, $m, a, count, 1]
    - waiting: waiter
    - tx: [ordered-map.add, $m, a, held, 1]
    - { finish: waiter, gives: [[a, { held: 1 }]] }
    - { do: [notes], gives: [ran, ran] }

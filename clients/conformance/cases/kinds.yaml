# `[or_else, X, waits]` shows that X would have parked.

- case: counter
  steps:
    - tx: [let, c, [new.counter, 5]]
    - { tx: [do, [counter.add, $c, 3], [counter.take, $c, 2], [counter.deduct, $c, 1], [counter.get, $c]], gives: 5 }
    - { tx: [or_else, [counter.take, $c, 6], waits], gives: waits }
    - { tx: [or_else, [counter.deduct, $c, 6], waits], gives: waits }
    - { tx: [counter.add, $c, -1], fails: Misuse }
    - { tx: [new.counter, -1], fails: Misuse }
    - tx: [counter.add, $c, 9223372036854775802]
    - { tx: [counter.add, $c, 1], fails: Overflow }
    - { tx: [counter.get, $c], gives: 9223372036854775807 }

- case: bag
  steps:
    - tx: [let, b, [new.bag]]
    - { tx: [or_else, [bag.take, $b], waits], gives: waits }
    - tx: [do, [bag.put, $b, a], [bag.put, $b, null]]
    - { tx: [bag.len, $b], gives: 2 }
    - { tx: [together, [bag.take, $b], [bag.take, $b]], gives: [a, null], in_any_order: true }
    - { tx: [bag.len, $b], gives: 0 }

- case: bounded bag
  steps:
    - tx: [let, b, [new.bounded_bag, 1]]
    - { do: [capacity, $b], gives: 1 }
    - tx: [bounded-bag.put, $b, a]
    - { tx: [or_else, [bounded-bag.put, $b, b], waits], gives: waits }
    - { tx: [bounded-bag.put, $b, b], start: putter }
    - { tx: [bounded-bag.take, $b], gives: a }
    - finish: putter
    - { tx: [list, [bounded-bag.len, $b], [bounded-bag.take, $b]], gives: [1, b] }
    - { tx: [new.bounded_bag, 0], fails: Misuse }

- case: queue
  steps:
    - tx: [let, q, [new.queue]]
    - { tx: [or_else, [queue.peek, $q], [queue.pop, $q], waits], gives: waits }
    - tx: [repeat, 3, [queue.push, $q, $i]]
    - { tx: [list, [queue.peek, $q], [queue.pop, $q], [queue.pop, $q], [queue.len, $q]], gives: [0, 0, 1, 1] }

- case: bounded queue
  steps:
    - tx: [let, q, [new.bounded_queue, 1]]
    - { do: [capacity, $q], gives: 1 }
    - tx: [queue.push, $q, a]
    - { tx: [or_else, [queue.push, $q, b], waits], gives: waits }
    - { tx: [queue.push, $q, b], start: pusher }
    - { tx: [queue.pop, $q], gives: a }
    - finish: pusher
    - { tx: [queue.pop, $q], gives: b }
    - { tx: [new.bounded_queue, 0], fails: Misuse }

- case: arrays
  steps:
    - tx: [do, [let, vars, [new.array, 30000000, empty]], [let, counters, [new.counters, 3, 7]]]
    - { do: [list, [length, $vars], [length, $counters]], gives: [30000000, 3] }
    - tx: [do, [var.write, [at, $vars, 29999999], last], [counter.take, [at, $counters, 1], 2]]
    - { tx: [read_vars, [at, $vars, 0], [at, $vars, 29999999]], gives: [empty, last] }
    - { tx: [read_counters, [at, $counters, 0], [at, $counters, 1]], gives: [7, 5] }
    - { do: [at, $counters, 3], fails: Misuse }
    - { tx: [new.counters, 1000000000, 0], fails: TooLarge }

# A value that may be absent is a list of one or none.
- case: map
  steps:
    - tx: [let, m, [new.map]]
    - { tx: [list, [map.get, $m, a], [map.insert, $m, a, 1], [map.insert, $m, a, 2], [map.insert, $m, 7, seven]], gives: [[], [], [1], []] }
    - { tx: [list, [map.get, $m, a], [map.wait_for, $m, 7], [map.get, $m, "7"], [map.len, $m]], gives: [[2], seven, [], 2] }
    - { tx: [map.entries, $m], gives: [[a, 2], [7, seven]], in_any_order: true }
    - { tx: [list, [map.remove, $m, a], [map.remove, $m, a], [map.len, $m]], gives: [[2], [], 1] }
    - { tx: [or_else, [map.wait_for, $m, a], waits], gives: waits }

- case: pages of a map
  steps:
    - tx: [let, m, [new.map]]
    - tx: [repeat, 1500, [map.insert, $m, $i, $i]]
    - tx: [do, [let, first, [map.page, $m, null]], [let, second, [map.page, $m, [item, $first, 1]]], null]
    - { do: [plus, [count, [item, $first, 0]], [count, [item, $second, 0]]], gives: 1500 }
    - { do: [item, $second, 1], gives: null }

- case: a spread map is shared with another language
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/m, [let, m, [new.spread_map, $hosts]]]
    - tx: [repeat, 30, [map.insert, $m, $i, [list, $i]]]
    - { tx: [map.len, [let, m, [name.lookup, ~/m]]], by: second, gives: 30 }
    - { tx: [list, [map.get, $m, 7], [map.remove, $m, 8], [map.wait_for, $m, 9], [count, [map.entries, $m]]], by: second, gives: [[[7]], [[8]], [9], 29] }
    # Each of the three hosts has a page of its own.
    - tx: [do, [let, a, [map.page, $m, null]], [let, b, [map.page, $m, [item, $a, 1]]], [let, c, [map.page, $m, [item, $b, 1]]], null]
    - { do: [list, [plus, [plus, [count, [item, $a, 0]], [count, [item, $b, 0]]], [count, [item, $c, 0]]], [item, $c, 1]], gives: [29, null] }
    - { tx: [new.spread_map, [list]], fails: Misuse }

- case: spread arrays are shared with another language
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [name.register, ~/both, [new.var, [list, [let, vars, [new.spread_array, $hosts, 30000000, empty]], [let, counters, [new.spread_counters, $hosts, 4, 7]]]]]
    - { tx: [equal, [list, [host_of, [spread-array.at, $vars, 3]], [host_of, [spread-array.at, $vars, 4]]], [list, [item, $hosts, 0], [item, $hosts, 1]]], gives: true }
    - { tx: [do, [let, both, [var.read, [name.lookup, ~/both]]], [list, [length, [item, $both, 0]], [length, [item, $both, 1]]]], by: second, gives: [30000000, 4] }
    - { tx: [do, [var.write, [spread-array.at, [item, $both, 0], 29999999], last], [counter.take, [spread-array.at, [item, $both, 1], 3], 2]], by: second }
    - { tx: [read_vars, [spread-array.at, $vars, 0], [spread-array.at, $vars, 29999999]], gives: [empty, last] }
    - { tx: [read_counters, [spread-array.at, $counters, 0], [spread-array.at, $counters, 3]], gives: [7, 5] }
    - { tx: [spread-array.at, $counters, 4], fails: Misuse }

- case: box
  steps:
    - tx: [do, [let, box, [new.mvar]], [let, full, [new.mvar, null]]]
    - { tx: [list, [mvar.is_empty, $box], [mvar.is_empty, $full], [mvar.take, $full]], gives: [true, false, null] }
    - { tx: [or_else, [mvar.take, $box], [mvar.read, $box], waits], gives: waits }
    - tx: [mvar.put, $box, 1]
    - { tx: [or_else, [mvar.put, $box, 2], waits], gives: waits }
    - { tx: [list, [mvar.read, $box], [mvar.write, $box, 3], [mvar.take, $box], [mvar.is_empty, $box]], gives: [1, null, 3, true] }

- case: channel
  steps:
    - tx: [let, c, [new.chan]]
    - tx: [chan.write, $c, 1]
    - tx: [do, [let, late, [chan.dup, $c]], [let, twin, [chan.fork, $c]], [chan.write, $c, 2]]
    - { tx: [list, [chan.peek, $c], [chan.read, $c], [chan.read, $c], [chan.is_empty, $c]], gives: [1, 1, 2, true] }
    - { tx: [list, [chan.read, $late], [chan.read, $twin], [chan.is_empty, $twin]], gives: [2, 1, false] }
    - { tx: [or_else, [chan.read, $late], waits], gives: waits }

- case: broadcast channel
  steps:
    - tx: [let, reader, [chan.dup, [let, news, [new.broadcast_chan]]]]
    - tx: [chan.write, $news, hello]
    - { tx: [chan.read, $reader], gives: hello }
    - { tx: [chan.read, $news], fails: Misuse }

- case: semaphore
  steps:
    - tx: [let, s, [new.sem, 2]]
    - tx: [sem.wait, $s, 2]
    - { tx: [or_else, [sem.wait, $s, 1], waits], gives: waits }
    - { tx: [do, [sem.signal, $s, 3], [sem.available, $s]], gives: 3 }

- case: names
  steps:
    - tx: [do, [let, a, [new.var, 1]], [let, b, [new.bag]]]
    - { tx: [name.lookup, ~/a], fails: NotFound }
    - { tx: [name.wait_for, ~/a], start: waiter }
    - tx: [name.register, ~/a, $a]
    - { finish: waiter, gives: $a }
    - { tx: [name.register, ~/a, $b], fails: NameTaken }
    - { tx: [list, [name.replace, ~/a, $b], [name.replace, ~/b, $a]], gives: [$a, null] }
    - { tx: [name.names, ~/], gives: { ~/a: $b, ~/b: $a } }
    - { tx: [name.unregister, ~/a], gives: $b }
    - { tx: [name.unregister, ~/a], fails: NotFound }
    - { tx: [name.lookup, ""], fails: Misuse }

- case: a name is looked up as a kind
  steps:
    - tx: [do, [name.register, ~/bag, [let, b, [new.bag]]], [name.register, ~/counter, [new.counter, 1]]]
    - { tx: [lookup_bag, ~/bag], gives: $b }
    - { tx: [lookup_bag, ~/counter], fails: WrongType }

- case: a new host takes variables at once
  cluster: one node
  steps:
    - do: [let, host, [new_host]]
    - tx: [name.register, ~/v, ["on", $host, [new.var, 7]]]
    - { tx: [list, [host_of, [name.lookup, ~/v]], [var.read, [name.lookup, ~/v]]], by: second, gives: [2, 7] }

- case: a spread collection that names no hosts gets spare ones
  cluster: one node
  steps:
    - tx: [do, [let, c, [new.spread_counters, null, 9, 7]], [let, v, [new.spread_array, null, 9, x]], [let, m, [new.spread_map, null]], [new.spread_record_map, null, [list, count]], null]
    - { do: [hosts], gives: [1, 2, 3] }
    - { tx: [list, [host_of, [spread-array.at, $c, 2]], [host_of, [spread-array.at, $v, 4]], [map.len, $m]], gives: [3, 2, 0] }

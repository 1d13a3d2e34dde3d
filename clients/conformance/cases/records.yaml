# A newer program has stored a field, `note`, that the type of `older` does not have. A process
# remembers such a loss, so each case that has one needs processes of its own.

- case: an older type rewrites a record that it knows all of, and reads a newer one
  cluster: one node
  steps:
    - tx: [do, [let, v, [new.var, { count: 1, parts: [list] }]], [let, c, [new.counter, 0]]]
    - { tx: [do, [older, $v, $v], [var.read, $v]], gives: { count: 2, parts: [] } }
    - tx: [var.write, $v, { count: 1, parts: [list], note: new }]
    - { tx: [do, [older, $v, $c], [counter.get, $c]], gives: 2 }

- case: a write that would drop unknown fields is refused
  cluster: one node
  except: { python: it keeps them, typescript: it keeps them }
  steps:
    - tx: &stocks
        - do
        - [let, new, { count: 1, parts: [list], note: new }]
        - [let, v, [new.var, $new]]
        - [let, outer, [new.var, { count: 1, parts: [list, { count: 0, parts: [list] }, $new] }]]
        - [map.insert, [let, m, [new.map]], 0, $new]
        - [bag.put, [let, b, [new.bag]], $new]
    - { tx: [older, $v, $v], fails: Misuse }
    - { tx: [try, [older, $v, $v]], fails: Misuse }
    - { tx: [older, $outer, $outer], fails: Misuse }
    - { tx: [older, $m, $m], fails: Misuse }
    - { tx: [older, $b, [new.bag]], fails: Misuse }
    - { tx: [older, $b, [new.var, 0]], fails: Misuse }
    - tx: [list, [var.read, $v], [map.wait_for, $m, 0], [bag.take, $b]]
      gives: [&new { count: 1, parts: [], note: new }, *new, *new]
    - tx: [do, [drop_unknown_fields], [older, $v, $v]]
    - { tx: [var.read, $v], gives: { count: 2, parts: [] } }
    - { tx: [older, $m, $m], fails: Misuse }

- case: a later transaction writes no record of that type, unless it drops them
  cluster: one node
  except: { python: it keeps them, typescript: it keeps them }
  steps:
    - tx:
        - do
        - [let, v, [new.var, { count: 10, parts: [list], note: new }]]
        - [let, whole, [new.var, { count: 0, parts: [list] }]]
    - tx: [keep_older, $v]
    - { tx: [store_kept, $v, 0], fails: Misuse }
    - { tx: [try, [store_kept, $v, 1]], fails: Misuse }
    - { tx: [store_kept, $whole, 1], fails: Misuse }
    - { tx: [store_kept, [new.mvar], 1], fails: Misuse }
    - { tx: [store_kept, [new.bag], 1], fails: Misuse }
    - { tx: [store_kept, [new.map], 1], fails: Misuse }
    # Nothing tells a record that was read whole from one that was not.
    - { tx: [older, $whole, $whole], fails: Misuse }
    - { tx: [read_vars, $v, $whole], gives: [{ count: 10, parts: [], note: new }, { count: 0, parts: [] }] }
    - tx: [do, [drop_unknown_fields], [store_kept, $v, 1]]
    - { tx: [var.read, $v], gives: { count: 11, parts: [] } }
    - { tx: [store_kept, $v, 1], fails: Misuse }

- case: an insert reads the record that it replaces
  cluster: one node
  except: { python: its driver keeps no record, typescript: it has no types at run time }
  steps:
    - tx: [keep_older, [new.var, { count: 0, parts: [list] }]]
    - tx: [map.insert, [let, m, [new.map]], 0, { count: 1, parts: [list], note: new }]
    - { tx: [store_kept, $m, 1], fails: Misuse }
    - { tx: [map.wait_for, $m, 0], gives: { count: 1, parts: [], note: new } }

- case: unknown fields are written back with their record
  except: { rust: it refuses, go: it refuses, java: it refuses }
  steps:
    - tx: *stocks
    - tx: [do, [older, $v, $v], [older, $outer, $outer], [older, $m, $m], [older, $b, [let, other, [new.bag]]]]
    - tx: [list, [var.read, $v], [map.wait_for, $m, 0], [bag.take, $other], [var.read, $outer]]
      gives: [&kept { count: 2, parts: [], note: new }, *kept, *kept, { count: 2, parts: [{ count: 0, parts: [] }, *new] }]

- case: an item of the wrong type stays, though the body swallows the error
  except: { typescript: it has no types at run time }
  steps:
    - tx: [do, [bag.put, [let, b, [new.bag]], text], [let, c, [new.counter, 0]]]
    - { tx: [do, [counter.add, $c, 1], [try, [older, $b, $c]]], gives: WrongType }
    - { tx: [list, [bag.len, $b], [counter.get, $c]], gives: [1, 1] }

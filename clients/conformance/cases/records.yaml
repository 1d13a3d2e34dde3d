# A newer program has stored a field, `note`, that the type of `older` does not have.

- case: an older type reads a newer record, and rewrites one that it knows all of
  steps:
    - tx: [do, [let, v, [new.var, { count: 1, parts: [list], note: new }]], [let, c, [new.counter, 0]]]
    - { tx: [do, [older, $v, $c], [counter.get, $c]], gives: 2 }
    - tx: [var.write, $v, { count: 1, parts: [list] }]
    - { tx: [do, [older, $v, $v], [var.read, $v]], gives: { count: 2, parts: [] } }

- case: a write that would drop unknown fields is refused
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

- case: a later transaction cannot drop them either, but can write fresh records
  except: { python: it keeps them, typescript: it keeps them }
  steps:
    - tx:
        - do
        - [let, new, { count: 10, parts: [list], note: new }]
        - [let, v, [new.var, $new]]
        - [let, box, [new.mvar, $new]]
        - [let, unread, [new.var, { count: 0, parts: [list, { count: 0, parts: [list], other: 1 }] }]]
        - [let, whole, [new.var, { count: 0, parts: [list] }]]
        - [map.insert, [let, m, [new.map]], 0, $new]
    - tx: [keep_older, $v]
    # Changed or not, it cannot replace a value that has unknown fields.
    - { tx: [store_kept, $v, 0], fails: Misuse }
    - { tx: [store_kept, $v, 1], fails: Misuse }
    - { tx: [try, [store_kept, $v, 1]], fails: Misuse }
    - { tx: [store_kept, $box, 1], fails: Misuse }
    - { tx: [store_kept, $m, 1], fails: Misuse }
    - { tx: [store_kept, $unread, 1], fails: Misuse }
    # As it was read, it cannot go anywhere.
    - { tx: [store_kept, $whole, 0], fails: Misuse }
    - { tx: [store_kept, [new.bag], 0], fails: Misuse }
    - { tx: [store_kept, [new.map], 0], fails: Misuse }
    - tx: [list, [var.read, $v], [mvar.read, $box], [map.wait_for, $m, 0]]
      gives: [&ten { count: 10, parts: [], note: new }, *ten, *ten]
    - tx: [do, [store_kept, $whole, 1], [store_kept, [new.bag], 1], [store_kept, [new.mvar], 1]]
    - tx: [store_kept, [new.var, text], 1]
    - tx: [do, [drop_unknown_fields], [store_kept, $v, 0]]
    - { tx: [read_vars, $v, $whole], gives: [{ count: 10, parts: [] }, { count: 11, parts: [] }] }
    # An equal record that has been read whole is no longer taken for the one that lost a field.
    - tx: [keep_older, $v]
    - tx: [store_kept, $whole, 0]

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

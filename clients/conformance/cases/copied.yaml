- case: a copied variable is shared with another language, and no result has an old value
  steps:
    - do: [let, hosts, [hosts]]
    - { tx: [do, [name.register, ~/s, [let, s, [new.copied, $hosts, first]]], [copied.read, $s]], gives: first }
    - { tx: [copied.read, $s], gives: first }
    - { tx: [do, [copied.write, [let, s, [name.lookup, ~/s]], second], [copied.read, $s]], by: second, gives: second }
    - { tx: [copied.read, $s], gives: second }
    - tx: [let, v, [new.var, null]]
    - { tx: [copied.write, $s, third], by: second }
    - tx: [var.write, $v, [copied.read, $s]]
    - { tx: [var.read, $v], gives: third }

- case: a retry on a copied variable wakes when it changes
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [let, open, [new.copied, $hosts, false]]
    - { tx: [copied.read, $open], gives: false }
    - { tx: [do, [note, ran], [check, [copied.read, $open]], opened], start: waiter }
    - { until: [count, [notes]], gives: 1 }
    - tx: [copied.write, $open, false]
    - waiting: waiter
    - tx: [copied.write, $open, true]
    - { finish: waiter, gives: opened }
    - { do: [count, [notes]], below: 3 }

- case: a write to a copied variable is undone with its branch, and may hold a handle
  steps:
    - tx: [let, s, [new.copied, [list], 1]]
    - { tx: [or_else, [do, [copied.write, $s, 2], [retry]], [copied.read, $s]], gives: 1 }
    - tx: [copied.write, $s, [new.counter, 7]]
    - { tx: [counter.get, [copied.read, $s]], gives: 7 }
    - { tx: [copied.write, $s, [text, 2000000]], fails: TooLarge }
    - { tx: [new.copied, [list, 0], 1], fails: Misuse }

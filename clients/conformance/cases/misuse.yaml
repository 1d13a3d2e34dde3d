- case: a retry that read nothing could never be woken
  steps:
    - { tx: [retry], fails: Misuse }

- case: a transaction cannot start another
  steps:
    - tx: [let, c, [new.counter, 0]]
    - { tx: [do, [counter.get, $c], [atomically, [counter.add, $c, 1]]], fails: Misuse }
    - { tx: [counter.get, $c], gives: 0 }

- case: a tx cannot be used after its transaction
  steps:
    - tx: [do, [let, c, [new.counter, 0]], [keep_tx]]
    - { do: [with_kept_tx, [counter.add, $c, 1]], fails: Misuse }
    - { tx: [counter.get, $c], gives: 0 }

- case: values that cannot be stored
  except: { rust: its types rule them out }
  steps:
    - { tx: [new.var, [cyclic]], fails: BadValue }
    - { tx: [new.var, { field: [unstorable] }], fails: BadValue }
    - { tx: [new.var, [nested, 129]], fails: BadValue }
    - tx: [new.var, [nested, 128]]

- case: an id in doubt that is nonsense
  steps:
    - { do: [resolve, nonsense], fails: Misuse }

- case: an operation that was never awaited fails the attempt
  except: { go: operations block, java: operations block }
  steps:
    - tx: [do, [let, source, [new.counter, 5]], [let, target, [new.counter, 0]]]
    - { tx: [do, [unawaited, [counter.take, $source, 1]], [counter.add, $target, 1]], fails: Misuse }
    # This one needs no round trip, so it has finished before the body returns.
    - { tx: [do, [unawaited, [counter.deduct, $source, 1]], [counter.add, $target, 1]], fails: Misuse }
    - { tx: [do, [try, [or_else, [unawaited, [counter.take, $source, 1]], null]], [counter.add, $target, 1]], fails: Misuse }
    - { tx: [read_counters, $source, $target], gives: [5, 0] }

- case: a handle from an abandoned branch cannot be stored
  steps:
    - tx: [let, x, [new.var, null]]
    - { tx: [do, [or_else, [do, [let, lost, [new.var, 1]], [retry]], null], [var.write, $x, $lost]], fails: Misuse }
    - { tx: [var.read, $x], gives: null }

- case: nor can another connection store one, or one from a failed attempt
  cluster: one node
  steps:
    - tx: [do, [let, x, [new.var, null]], [or_else, [do, [let, lost, [new.var, 1]], [retry]], null]]
    - { tx: [do, [let, failed, [new.bag]], [fail]], fails: Thrown }
    - do: [do, [close], [connect, <address>]]
    - { tx: [var.write, $x, $lost], fails: Misuse }
    - do: [do, [close], [connect, <address>]]
    - { tx: [var.write, $x, $lost], fails: Misuse }
    - { tx: [name.register, ~/failed, $failed], fails: Misuse }
    - { tx: [var.read, $x], gives: null }
    - tx: [var.write, $x, $x]

- case: a handle cannot be used after it is closed
  except: { rust: a handle is dropped and not closed, python: a handle is dropped and not closed }
  steps:
    - tx: [let, x, [new.var, 1]]
    - do: [do, [release, x], [release, x]]
    - { tx: [var.read, $x], fails: Misuse }
    - { tx: [new.var, [list, $x]], fails: Misuse }

- case: a deadline ends a park
  steps:
    - tx: [let, bag, [new.bag]]
    - { tx: [bag.take, $bag], timeout: 0.1, fails: Timeout }
    - tx: [bag.put, $bag, job]
    - { tx: [bag.take, $bag], timeout: 60, gives: job }

- case: a deadline ends a body that never has to wait
  steps:
    - tx: [let, x, [new.var, 0]]
    - { tx: [do, [var.write, $x, 1], [repeat, 1000000000, [var.read, $x]]], timeout: 0.2, fails: Timeout }
    - { tx: [var.read, $x], gives: 0 }

- case: cancelling ends a park, and nothing is taken afterwards
  steps:
    - tx: [let, bag, [new.bag]]
    - { tx: [or_else, [bag.take, $bag], [do, [note, parks], [retry]]], copies: 20, start: takers }
    - { until: [count, [notes]], gives: 20 }
    - cancel: takers
    - { finish: takers, fails: Cancelled }
    - tx: [bag.put, $bag, job]
    - { tx: [bag.take, $bag], gives: job }

- case: a deadline during a read applies nothing
  cluster: one node
  steps:
    - tx: [let, c, [new.counter, 1]]
    - nodes: pause
    - { tx: [do, [counter.add, $c, 1], [counter.get, $c]], timeout: 0.2, fails: Timeout }
    - nodes: resume
    - { tx: [counter.get, $c], gives: 1 }

- case: a deadline during a commit leaves it in doubt, and resolve tells the truth
  cluster: one node
  steps:
    - tx: [let, c, [new.counter, 0]]
    - nodes: pause
    - { tx: [do, [counter.add, $c, 1], [after_commit, done]], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - do: [let, applied, [resolve, $doubt]]
    - { tx: [list, [equal, [counter.get, $c], 1], [notes]], gives: [$applied, []] }
    - { do: [resolve, $doubt], gives: $applied }

- case: an outcome is forgotten some time after its connection has closed
  cluster: reclaiming
  steps:
    - tx: [let, c, [new.counter, 0]]
    - nodes: pause
    - { tx: [counter.add, $c, 1], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - { until: [other_code, [counter.get, $c]], gives: 1 }
    - { do: [resolve, $doubt], gives: true }
    # A handle would keep the session, and so its outcomes, after the connection had closed.
    - do: [do, [forget, c]]
    - do: [do, [close], [connect, <address>]]
    - { until: [try, [resolve, $doubt]], gives: Forgotten }

- case: closing ends every wait
  cluster: one node
  except: { rust: a connection cannot be closed while a call borrows it }
  steps:
    - tx: [let, bag, [new.bag]]
    - { tx: [or_else, [bag.take, $bag], [do, [note, parks], [retry]]], copies: 20, start: takers }
    - { until: [count, [notes]], gives: 20 }
    - do: [do, [close], [close]]
    - { finish: takers, fails: Closed }
    - { tx: [bag.put, $bag, job], fails: Closed }
    - { do: [hosts], fails: Closed }

- case: a backlog of one body does not hold up a call of another
  cluster: one node
  steps:
    - tx: [let, x, [new.var, 0]]
    - nodes: pause
    # The pause keeps every credit in use, so most of these wait before their bodies run.
    - { do: [do, [note, called], [atomically, [do, [var.read, $x], [note, served]]]], copies: 3000, start: backlog }
    - { until: [count, [notes]], gives: 3000 }
    - { do: [do, [note, called], [other_code, [count, [notes]]]], start: urgent }
    - { until: [count, [notes]], gives: 3001 }
    - nodes: resume
    - { finish: urgent, below: 4500 }
    - finish: backlog

- case: a commit is still in doubt if its resolve is cut short before it starts
  cluster: one node
  except: { rust: a connection cannot be used once it is closed }
  steps:
    - tx: [let, c, [new.counter, 0]]
    - nodes: pause
    - { tx: [counter.add, $c, 1], timeout: 0.2, fails: InDoubt }
    - nodes: resume
    - do: [close]
    - { do: [resolve, $doubt], fails: InDoubt }
    - { do: [resolved, $doubt], fails: InDoubt }

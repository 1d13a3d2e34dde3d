# A claim is [lease, tries, job]. A time that may be absent is a list of one or none.

- case: a timer puts its item in each kind of target
  steps:
    - tx: [do, [let, bag, [new.bag]], [let, bounded, [new.bounded_bag, 1]], [let, queue, [new.queue]]]
    - tx:
        - do
        - [let, timer, [bag.put_later, $bag, { in: bag }, [after, 0.05]]]
        - [bounded-bag.put_later, $bounded, bounded, [after, 0]]
        - [queue.put_later, $queue, queue, [at_time, 1]]
    - { tx: [list, [bag.take, $bag], [bounded-bag.take, $bounded], [queue.pop, $queue]], gives: [{ in: bag }, bounded, queue] }
    - { tx: [list, [timer.due, $timer], [timer.cancel, $timer], [timer.reschedule, $timer, [after, 0]]], gives: [[], false, false] }
    - tx: [timer.arm, $timer, $bounded, again, [after, 0]]
    - { tx: [bounded-bag.take, $bounded], gives: again }

- case: a timer is moved and cancelled from another language
  steps:
    - tx: [do, [let, queue, [new.queue]], [name.register, ~/timer, [let, timer, [new.timer]]]]
    - { tx: [timer.due, $timer], gives: [] }
    - tx: [timer.arm, $timer, $queue, first, [at_time, 4102444800.5]]
    - { tx: [timer.due, [let, timer, [name.lookup, ~/timer]]], by: second, gives: [4102444800.5] }
    - { tx: [timer.cancel, $timer], by: second, gives: true }
    - tx: [timer.arm, $timer, $queue, second, [after, 3600]]
    - { tx: [or_else, [queue.pop, $queue], waits], gives: waits }
    - { tx: [timer.reschedule, $timer, [after, 0]], by: second, gives: true }
    - { tx: [queue.pop, $queue], gives: second }

- case: a timer of an abandoned branch or a failed body never fires
  steps:
    - tx: [let, queue, [new.queue]]
    - tx: [or_else, [do, [queue.put_later, $queue, abandoned, [at_time, 1]], [retry]], null]
    - { tx: [do, [queue.put_later, $queue, failed, [at_time, 2]], [fail]], fails: Thrown }
    - tx: [queue.put_later, $queue, kept, [after, 0.05]]
    - { tx: [list, [queue.pop, $queue], [queue.len, $queue]], gives: [kept, 0] }

- case: a timer and its target must be on one host
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, timer, ["on", [item, $hosts, 0], [new.timer]]], [let, bag, ["on", [item, $hosts, 1], [new.bag]]]]
    - { tx: [timer.arm, $timer, $bag, item, [after, 0]], fails: Misuse }

- case: a job is put, claimed and finished across languages, once
  steps:
    - tx: [do, [name.register, ~/jobs, [let, jobs, [new.work_queue, 3]]], [let, stock, [new.counter, 5]]]
    - { tx: [work-queue.claim, $jobs, [seconds, 3600]], start: claimer }
    - { do: [max_tries, [let, jobs, [atomically, [name.lookup, ~/jobs]]]], by: second, gives: 3 }
    - { tx: [work-queue.put, $jobs, first], by: second }
    - finish: claimer
    - tx: [work-queue.put, $jobs, [list, $stock, 2]]
    - { tx: [work-queue.len, $jobs], by: second, gives: 1 }
    - { tx: [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 1], by: second, gives: 1 }
    - { tx: [or_else, [work-queue.claim, $jobs, [seconds, 3600]], waits], gives: waits }
    - { tx: [name.register, ~/lease, [item, $claim, 0]], by: second }
    - { tx: [count, [lease.expires, [let, lease, [name.lookup, ~/lease]]]], gives: 1 }
    - { tx: [do, [lease.finish, [item, $claim, 0]], [counter.take, [item, [item, $claim, 2], 0], [item, [item, $claim, 2], 1]]], by: second }
    - { tx: [do, [counter.take, $stock, 2], [lease.finish, $lease]], fails: LeaseLost }
    - { tx: [list, [counter.get, $stock], [lease.expires, $lease]], gives: [3, []] }

- case: a job comes again when its lease runs out or is put back, until its tries are used
  steps:
    - tx: [work-queue.put_later, [let, jobs, [new.work_queue, 3]], job, [after, 0.05]]
    - tx: [let, lost, [item, [work-queue.claim, $jobs, [seconds, 0.05]], 0]]
    - { tx: [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 1], gives: 2 }
    - { tx: [lease.finish, $lost], fails: LeaseLost }
    - { tx: [lease.extend, $lost, [seconds, 1]], fails: LeaseLost }
    - { tx: [lease.put_back, $lost, [seconds, 1]], fails: LeaseLost }
    - tx: [lease.put_back, [item, $claim, 0], [seconds, 0]]
    - { tx: [item, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], 1], gives: 3 }
    - tx: [lease.extend, [item, $claim, 0], [seconds, 0.05]]
    - { tx: [list, [queue.pop, [dead_letters, $jobs]], [work-queue.len, $jobs]], gives: [job, 0] }
    - { tx: [new.work_queue, 0], fails: Misuse }

- case: a claim in an abandoned branch leaves the job and its tries alone
  steps:
    - tx: [work-queue.put, [let, jobs, [new.work_queue, 1]], job]
    - tx: [or_else, [do, [work-queue.claim, $jobs, [seconds, 0]], [retry]], null]
    - tx: [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]]
    - { do: [list, [item, $claim, 1], [item, $claim, 2]], gives: [1, job] }

- case: a lease and a timer outlive the node that they were made through
  cluster: three nodes
  steps:
    - tx: [do, [let, jobs, [new.work_queue, 2]], [work-queue.put, $jobs, claimed]]
    - tx: [do, [let, claim, [work-queue.claim, $jobs, [seconds, 3600]]], [work-queue.put_later, $jobs, later, [after, 1]]]
    - nodes: kill_first
    - tx: [lease.finish, [item, $claim, 0]]
    - { tx: [item, [work-queue.claim, $jobs, [seconds, 3600]], 2], gives: later }
    - { tx: [work-queue.len, $jobs], gives: 0 }

- case: dead letters outlast their queue, and an element keeps its array
  cluster: reclaiming
  except: [rust]
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, jobs, [new.work_queue, 1]], [let, array, [new.spread_counters, $hosts, 9, 4]], null]
    - tx: [do, [let, dead, [dead_letters, $jobs]], [let, element, [spread-array.at, $array, 3]], null]
    - live_variables: 5
    - do: [do, [forget, jobs], [forget, array]]
    - live_variables: 3
    - { tx: [list, [queue.len, $dead], [counter.get, $element]], gives: [0, 4] }
    - do: [forget, element]
    - live_variables: 1

# The Rust driver decodes the element's handle from the bytes of a reply, so that has a hold of its own.
- case: dead letters and a decoded element are kept after what they were part of
  cluster: reclaiming
  except: [python, go, java, typescript]
  steps:
    - do: [let, hosts, [hosts]]
    - tx: [do, [let, jobs, [new.work_queue, 1]], [let, array, [new.spread_counters, $hosts, 9, 4]], null]
    - tx: [do, [let, dead, [dead_letters, $jobs]], [let, element, [spread-array.at, $array, 3]], null]
    - live_variables: 5
    - do: [do, [forget, jobs], [forget, array]]
    - live_variables: 2
    - { tx: [list, [queue.len, $dead], [counter.get, $element]], gives: [0, 4] }
    - do: [forget, element]
    - live_variables: 1

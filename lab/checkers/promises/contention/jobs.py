"""A worker that uses a work queue and timers, and the checks that each job and item ends once.

Every call signs a receipt, so the checks count exactly the calls that were applied.
"""

import random
from collections import Counter, defaultdict
from time import monotonic, sleep

from load import persist

import tessel

from .load import sign
from .record import RECEIPT

TRIES = 3
#: Delays and leases are no longer than this, in seconds.
LONGEST = 1.0
#: Once nothing has come for this long after the faults, whatever is still missing is lost.
QUIET = 8 * LONGEST
#: The loads of which some call must succeed.
LOADS = {"offer", "claim_job", "settle", "arm", "disarm", "receive"}
VERBS = ["offered", "claimed", "finished", "put off", "withdrawn", "overlapped"]
VERBS += ["armed", "cancelled", "received"]
#: The groups, each of which has one job out at most.
GROUPS = ["a", "b", "c", "d"]


def make(tx, hosts):
    return {
        "queue": tx.work_queue(TRIES, host=hosts[0]),
        # The lease of each group's latest claim.
        "latest": {group: tx.var(None, host=hosts[-1]) for group in GROUPS},
        # The second target is often full, so that its timers have to wait for room.
        "targets": [tx.bag(host=hosts[1 % len(hosts)]), tx.queue(2, host=hosts[2 % len(hosts)])],
    }


def span(rng):
    return rng.choice([0.005, 0.05, LONGEST]) * rng.uniform(0.1, 1)


def claim_next(tx, things, seconds):
    return tx.or_else(lambda tx: things["queue"].claim(tx, seconds), lambda tx: None)


def take_next(tx, things, patience=None):
    bag, queue = things["targets"]
    return tx.or_else(queue.pop, bag.take, patience.wait if patience else lambda tx: None)


def scheduler(worker):
    """Leases and delays are about as long as calls take, so that their ends race with calls."""
    things = worker.world["jobs"]

    def perform(step, *args):
        """The step's result if its call succeeded, and otherwise None."""
        results = []

        def work(tx, world, seen, rng, slot):
            tx.after_commit(results.append, step(tx, seen, rng, *args))
            sign(tx, world, seen, slot)

        work.__name__ = step.__name__
        worker.transact(work)
        return results[0] if results else None

    def offer(tx, seen, rng):
        seen["offered"] = seen["id"]
        if (chance := rng.random()) < 0.2:
            things["queue"].put_later(tx, seen["id"], span(rng))
        elif chance < 0.4:
            things["queue"].put(tx, seen["id"])
        else:
            options = {
                "id": rng.choice([None, seen["id"]]),
                "priority": rng.randint(-1, 1),
                "group": rng.choice([None, *GROUPS]),
                "due": rng.choice([None, span(rng)]),
            }
            return seen["id"], things["queue"].submit(tx, seen["id"], **options)
        return None

    def revise(tx, seen, rng, job, id):
        if (chance := rng.random()) < 0.3:
            things["queue"].set_priority(tx, id, 2)
        elif chance < 0.6:
            things["queue"].reschedule(tx, id, span(rng))
        elif things["queue"].cancel(tx, id):
            seen["withdrawn"] = job

    def claim_job(tx, seen, rng):
        if claim := claim_next(tx, things, span(rng)):
            seen["claimed"] = [claim.job, claim.tries]
            if latest := things["latest"].get(things["queue"].job(tx, claim.id).group):
                if (lease := latest.read(tx)) and lease.expires(tx):
                    seen["overlapped"] = claim.job
                latest.write(tx, claim.lease)
        return claim

    def settle(tx, seen, rng, claim):
        def act(tx):
            if (chance := rng.random()) < 0.6:
                claim.lease.finish(tx)
                seen["finished"] = [claim.job, claim.tries]
            elif chance < 0.7:
                claim.lease.put_back(tx, span(rng))
            elif chance < 0.8:
                claim.lease.fail(tx, "jammed", span(rng) / 2)
            elif chance < 0.87:
                claim.lease.put_off(tx, span(rng))
                seen["put off"] = [claim.job, claim.tries]
            else:
                claim.lease.extend(tx, span(rng))

        tx.catch(act, lambda tx, error: None, tessel.LeaseLost)

    def arm(tx, seen, rng):
        seen["armed"] = seen["id"]
        return seen["id"], rng.choice(things["targets"]).put_later(tx, seen["id"], span(rng))

    def disarm(tx, seen, rng, item, timer):
        if rng.random() < 0.3:
            timer.reschedule(tx, span(rng))
        elif timer.cancel(tx):
            seen["cancelled"] = item

    def receive(tx, seen, rng, patience):
        if item := take_next(tx, things, patience):
            seen["received"] = item

    def work_on_jobs():
        if random.random() < 0.4 and (offered := perform(offer)) and random.random() < 0.3:
            sleep(random.random() / 30)
            perform(revise, *offered)
        if claim := perform(claim_job):
            for _ in range(random.randint(0, 2)):
                sleep(random.random() / 30)
                perform(settle, claim)

    def set_timer():
        if armed := perform(arm):
            sleep(random.random() / 20)
            if random.random() < 0.5:
                perform(disarm, *armed)

    yield from [work_on_jobs] * 3 + [set_timer] * 2
    yield from [lambda: perform(receive, tessel.Delay(0.2))] * 2


def drain(t, things):
    """Takes all that is left or still to come, once the workers have gone."""
    left, last = {"finished": [], "received": [], "dead": []}, monotonic()

    def take_any(tx):
        if claim := claim_next(tx, things, 3600):
            claim.lease.finish(tx)
            return "finished", [claim.job, claim.tries]
        if item := take_next(tx, things):
            return "received", item
        return tx.or_else(
            lambda tx: ("dead", things["queue"].dead_letters.pop(tx)), lambda tx: None
        )

    while True:
        asked = monotonic()
        if found := persist(t.atomically, take_any):
            left[found[0]].append(found[1])
            last = monotonic()
        elif asked - last > QUIET:
            return left
        else:
            sleep(0.1)


def effects(record):
    """What the applied calls did, by verb."""
    done = defaultdict(list)
    for call, receipt in record.final["receipts"].items():
        attempt = record.attempts.get(f"{call}.{receipt - RECEIPT}", {})
        for verb in VERBS:
            if verb in attempt:
                done[verb].append(attempt[verb])
    for verb, left in record.final.get("jobs", {}).items():
        done[verb] += left
        if verb == "finished":
            done["claimed"] += left
    return done


def jobs(record):
    """A job is claimed try after try. Its last claim finishes it, or it ends as a dead letter.

    A claim that is put off does not count, and a job that is cancelled has no other end.
    """
    done, tries, ends = effects(record), defaultdict(list), defaultdict(list)
    claims = Counter(map(tuple, done["claimed"]))
    claims.subtract(map(tuple, done["put off"]))
    for (job, number), count in claims.items():
        tries[job] += [number] * count
        if count < 0:
            yield f"{job} was put off more often than it was claimed"
    for job in done["overlapped"]:
        yield f"{job} was claimed while another of its group was out"
    withdrawn = Counter(done["withdrawn"])
    for job, number in [*done["finished"], *((job, TRIES) for job in done["dead"])]:
        ends[job].append(number)
    offered = set(done["offered"])
    for job in offered | tries.keys() | ends.keys():
        last = len(tries[job])
        if job not in offered:
            yield f"{job} was never put in the work queue"
        elif sorted(tries[job]) != list(range(1, last + 1)) or last > TRIES:
            yield f"{job} was claimed with the tries {sorted(tries[job])}"
        elif ends[job] + [last] * withdrawn[job] != [last]:
            yield f"{job} was claimed {last} times, and ended with the tries {ends[job]}"


def timers(record):
    """A timer's item is either delivered or cancelled, exactly once."""
    done = effects(record)
    counts = Counter(done["received"] + done["cancelled"])
    counts.subtract(done["armed"])
    for item, count in counts.items():
        if count:
            yield f"{item} was received or cancelled {count:+} times more than it was armed"

"""The README's example in Python: claims one job at dock 7, and moves its stock exactly once."""

import tessel

t = tessel.connect()
rush, routine = t.lookup("dock-7/rush"), t.lookup("dock-7/routine")


def claim_one(tx):
    return tx.claim_later(rush, routine, seconds=60)


def pick(tx, claim):
    def move(tx):
        claim.lease.finish(tx)
        claim.job["from"].take(tx, claim.job["count"])
        claim.job["to"].add(tx, claim.job["count"])

    tx.or_else(move, lambda tx: claim.lease.put_off(tx, 60))


claim = t.atomically(claim_one).get()
if claim.error is None:  # An undecodable job ends up as a dead letter.
    t.atomically(pick, claim)

# Woken parks ran a node out of memory

**How it showed.** One connection parked 1,000 calls, each with a prefetch that inspected an array
330 times. One commit woke them all, and the node passed 2 GiB.

**The cause.** A prefetch passes no admission, so the node built all the answers at once. A request
is counted by its asks, but an inspection or a listing is answered with a page of up to 1,024
entries. Other answers share their values with the host's state.

**The fix.** A gateway does not make a prefetch that asks for a page. It wakes the call without
answers, as it does when they are slow.

**What it cost.** A woken call that begins by listing a map takes one more round trip.

**The test.** `a_woken_park_is_not_sent_pages_of_cells`.

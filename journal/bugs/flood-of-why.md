# A flood of `Why` requests stalled a node

**How it showed.** One burst of 32 KB kept a node from serving anyone for 7 s.

**The cause.** A node reads 32 KB from a worker at a time, and answered every request in it at once.
A `Why` is 17 bytes, and searches up to 50,000 variables. A `Status` is smaller still, and looks at
every call.

**The fix.** Those two requests wait in a queue for each connection. The node answers one in each
turn of its event loop, and takes the connections in rotation (`node/inquiries.rs`).

**What it cost.** Their answers may now come after those of later requests. During a flood each turn
is longer by one search, which takes a few milliseconds. A connection may have 8,192 waiting, and
gets an error beyond that.

**The test.** `a_flood_of_inquiries_gets_one_answer_a_turn_and_others_get_theirs_in_between`.

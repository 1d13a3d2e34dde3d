# A worker could act for another session

**How it showed.** A worker sent empty commits under the ids that another worker was about to draw.
That worker's call then succeeded with nothing written. A worker could also attach as another
session and say goodbye, after which the hosts dropped that session's outcomes, and an applied
commit resolved as refused.

**The cause.** A session's id is public, and only `Release` showed the secret behind it. Every other
request was believed about its session.

**The fix.** A connection begins with `Identify`, which shows the secret, and belongs to that
session from then on. `Request::acts_only_for` lists every request, with no wildcard, and the
gateway refuses one that names another session in a commit's id, a priority or a holder. The proof
needs no state outside the connection, so it works on any node after a move, and a forked child has
a secret of its own. `Enrol`, `Holds` and `Goodbye` act for their connection's holder, which is now
proved, and so do enrolments through sponsors. Anyone may still `Resolve` any id. That can fence a
commit that is yet to come, which is then refused and run again. Commands that only look at a
cluster use the default priority, which is no session's.

**What it cost.** The protocol has one more request, of 14 bytes, which leaves with a connection's
first message. Clients from earlier builds are refused. The secret has 64 bits, and without TLS it
crosses the network in the clear.

**The test.** `no_request_acts_for_a_session_whose_secret_was_not_shown`.

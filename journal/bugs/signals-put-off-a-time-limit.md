# Signals could make a command wait for ever for a paused node

**How it showed.** It was found by reading [the fix for interrupted reads](command-takes-a-signal-for-silence.md). With a signal
every millisecond, a read whose limit was a second had not ended after a minute. A tool that limits a process's CPU by stopping
and continuing it has the same effect.

**The cause.** An interrupted read or write was made again, and the socket's timeout began afresh each time.

**The fix.** The blocking stream gives up once a call that began after the limit is interrupted too (`crates/tessel-tls/src/stream.rs`).
That last call finds an answer that came while the process was stopped, however long that was.

**What it cost.** Nothing. A wait that is interrupted can still take up to twice its limit, besides the time that its process is stopped.

**The test.** `signals_do_not_put_off_the_time_limit`, in `crates/tessel-node/src/probe.rs`.

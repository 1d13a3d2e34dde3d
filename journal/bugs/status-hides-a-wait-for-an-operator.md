# A replica that needed an operator said that it was catching up

**Who found it.** The simulator: seed 4003 of `--machines --twins`, at `d80e3ce1`.

**How it showed.** A pair was never served again, and nothing asked for an operator.

**The cause.** One member had joined, and had not caught up, when its leader lost its disk. It rightly stood for no election. But only standing makes a follower forget its leader,
and one that has a leader reported "catching up".

**The fix.** It reports that only while it hears the leader.

**The test.** `a_survivor_that_was_catching_up_says_that_it_needs_an_operator`.

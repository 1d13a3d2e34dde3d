# The README's first command failed in a new clone

**How it showed.** `cargo run --release -- demo` built for minutes, and then said that it needed `tessel-lab`.

**The cause.** The demo is in [a second program](../installing.md#two-programs-in-one-package), and `cargo run` builds only the
program that it runs. The command worked wherever an earlier `cargo build` had left the other, and no test ran it.

**The fix.** The README says `cargo build --release && target/release/tessel demo`.

**What it cost.** `scripts/test` makes a release build too.

**The test.** `scripts/test-readme` removes both programs, and runs the command that it finds in the README with
`--help`, which only the second program can answer.

# `TESSEL_INSECURE=false` did not override the file

**How it showed.** In an outside test of the operator's tools, a node with that variable and with `insecure = true` in its file listened beyond
loopback in plaintext.

**The cause.** A switch was a plain boolean, so "false" could not be told from "not given", and the sources were joined with "or".
`new-address` had the same mistake.

**The fix.** Both are optional, like every other setting, and the first source that gives one decides. A flag can say `--insecure=false`.
It costs nothing.

**The test.** `a_switch_is_turned_off_by_whatever_overrides_it` in `crates/tessel-cli/tests/processes/settings.rs`.

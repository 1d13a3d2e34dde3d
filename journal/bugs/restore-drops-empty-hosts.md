# A restore from a dump or a followed folder leaves out empty hosts (open)

**Who found it.** An outside test of the operator's tools.

**How it showed.** A cluster of six hosts, whose last three had no variable, came back with three. No data is lost, but a program that names host 6 gets `Unreachable`.

**The cause.** Neither form records the hosts, so `Source::hosts` infers their number from the variables.

**Why it is open.** The plain fix is a field in the dump's first line. Release 0.5 refuses a field that it does not know, and a dump is the way back to it after finalising.
So the field must be written only if the last host turns out to be empty, which is known only at the dump's end. That has not been tried.

**The test** is `known_issue_a_dump_keeps_the_hosts_that_have_no_variable_yet`.

# An empty machine name made all machines one

**How it showed.** An outside test of the operator's tools started four nodes with an empty `TESSEL_MACHINE`, as a template with an unset
variable would. One machine was cut off, confirmed a commit alone and lost its disks, and the commit was gone. An `advertise` of
`0.0.0.0:7400` or `a:0` was accepted too, and an empty `TESSEL_PEERS` hid the file's peers.

**The cause.** No rule said what an empty value means, so each setting's parser decided. The empty name replaced the machine's identity.

**The fix.** An empty value never takes effect (`tessel-cli/src/settings.rs`). A blank variable counts as unset, for every flag of `tessel node`
at once, and so does an empty list. An empty name in a flag, the file or `tessel.open` is refused. So is an advertised address that no one can dial.

**The cost.** A node that was given `--machine ""` or `--zone ""` no longer starts until that is removed.

**The tests.** `every_blank_variable_counts_as_unset`, `an_empty_list_does_not_hide_the_files` and
`a_program_and_the_command_refuse_the_same_values` in `crates/tessel-cli/tests/processes/settings.rs`.

# `tessel set` changed what `get` printed

**How it showed.** Setting what `get` had printed turned the key 7 into `"7"`, and an infinity into
text. Doing so with `var:0.0.0` replaced the cluster's map, and every command that changes members
then failed.

**The cause.** The commands had their own JSON, which lost what JSON has no form for. A node let an
operator write any bytes to host 0, as does a cluster without TLS any worker.

**The fix.** The commands use the dump's JSON, and their own is gone. A node refuses a commit that
creates anything on host 0, or writes anything there but a map of this cluster to the map's cell.
`set` refuses host 0 and the tables of names itself, with a plainer message. An integer that is wider
than 64 bits is refused, in a dump and a path too, since the parser would round it to a float.

**The cost.** `get` prints `$map`, `$f32` and `$f64` for some values, and `set` needs a `$map` for a
key that begins with `$`. A gateway decodes the map in each commit that changes it.

**The test.** `setting_what_get_printed_changes_nothing`,
`an_integer_that_is_too_wide_is_not_set_as_a_float` and
`nothing_but_a_map_can_be_written_to_the_directory`, in
`crates/tessel-cli/tests/processes/commands.rs`.

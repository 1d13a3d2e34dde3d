# `tessel set` overwrote a channel's link

**Who found it.** An outside test of the operator's tools.

**How it showed.** Given the id that a dump shows for a channel's second message, `set` succeeded, and the later messages were lost.

**The cause.** The command took "the search from the names did not find it" for "it stands alone". That search stops at a channel's first link, and never reaches a channel with no name.

**The fix.** To follow the links would fail for long channels and unnamed ones. So `may_be_in_channel` goes by form, and fails closed. It refuses a pair that ends in a handle, an array of two
that begins with one, and a nil or a handle at which another variable points. A name that leads to the variable as anything but a channel clears it.

**The cost.** A program's own unnamed linked list cannot be edited by id.

**The test** is `no_part_of_a_channel_is_set_by_its_id`, which tries every variable in the dump of a named channel and an unnamed one.

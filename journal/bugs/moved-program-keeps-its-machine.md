# A moved program kept its old machine's name

**Who found it.** An outside test of small installations.

**How it showed.** A program's folder was opened on another member's machine. That machine then confirmed commits alone, and they were lost with it.

**The cause.** Only `tessel node` recorded its machine at each start.

**The fix.** Programs do too, by the same code (`placement/src/whereabouts.rs`). `open` returns only once the directory has the name.

**The cost.** A program that was given `machine` must be given it at every start. On another machine, `open` needs the directory. As for `tessel node`, the old name counts until the directory has the new one.

**The tests.** `a_programs_folder_takes_its_machine_at_each_start_and_is_permanent_under_tessel_node`.

# One value made `/metrics` exhaust a node's memory

**How it showed.** A worker stored a value of 150 bytes under a name. Each scrape then took the node
that kept the name past 2 GiB, and then the next leader. A long key above many handles did the same.

**The cause.** A scrape searches from the names for queues, and keeps a path for each handle. A
map's key that is itself a map was shown as JSON text, whose quotes doubled at each level. Each
handle also had its own copy of its path, however long that was.

**The fix.** Such a key is now shown as pairs, with no quoting. The search follows no path that
takes more than 2 KiB. It checks its deadline after each page, and a node runs at most two searches
at once.

**What it cost.** A queue behind such a path has no `tessel_queue_depth`, and `status` shows such a
variable by its id.

**The test.** `no_value_gives_its_handles_large_paths`.

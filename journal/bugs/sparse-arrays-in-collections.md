# Collections walked the empty pages of sparse arrays

**How it showed.** A program stored one handle in the last element of each of 40 arrays of the largest length,
and dropped them. The node then served nothing for seconds, in one collection after another.

**The cause.** A scan of an array took one step for each page up to the last that was written, which is two
million steps for such an array. A collector took them 16 to a request, and its requests to its own node
follow each other within one turn of the event loop. Deleting the array, or making it dormant, took all the
steps again.

**The fix.** A scan goes from each page straight to the next that has been written, and passes over an empty
chapter of 256 pages at once. It finds the same references.

**The cost.** None.

**The test.** `a_scan_skips_the_pages_that_were_never_written` in `state/variable.rs` counts the steps: two
million before, and six now.

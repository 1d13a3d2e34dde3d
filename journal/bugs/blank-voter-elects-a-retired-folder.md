# A blank voter elected a retired folder

**Who found it.** The simulator: seed 90340123 of `--twins --machines`, at `d80e3ce1`.

**How it showed.** A bag had an item that a confirmed commit had taken.

**The cause.** A machine with two replicas was destroyed, and the third node's retired folder booted. The host should have waited for an operator. Two mistakes met.

- The simulator kept "this disk is empty" with the node, and not with the disk. The boot of a replaced folder used that mark up, so one empty disk passed for a folder in place.
  A real folder saves the mark before it has a map. A real disk looks like that only if it is rolled back to before it had the replica.
- The rule counted that blank voter as lost when others judged it, but never made it wait itself. It elected the retired folder, caught up, and so let the other empty one in.

**The fix.** A blank voter is lost, in its own eyes too, if the map shows that it has had a log. The simulator keeps the mark with the disk.

**The cost.** Two replicas that lose their logs at once always need an operator, even if the third has kept running.

**The test.** The search has a new fate, `Blank`. `it_finds_a_blank_voter_that_elects_such_a_survivor` finds the loss with the old rule.

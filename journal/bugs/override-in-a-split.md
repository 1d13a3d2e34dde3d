# An override in a split left a copied variable with two values

**Found by** an outside test of the known issues, on five real nodes. The override lost a write, and transactions on the two sides then read 1, 2, 1, 2. The command had said nothing.

**The cause.** A host drops its copies only when it hears of the override, and no host waits for another.

**The fix** is a refusal. `tessel override` names each node that does not answer, and needs `--stopped-nodes` for them.

**The wrong guess** was that this would be enough. In the test the operator's machine reached both sides, so every node answered. The command therefore also has each waiting node read from
every host that is served, and refuses if one cannot. No word overrules that, since those hosts are known to be running.

**What it cost.** Beside stopped nodes, a script needs one more flag. A false word, or a split that begins just after the check, still gives two values, and the promises' small print says so.
Having the overridden host wait for all others would end that, but then two lost machines could keep a cluster from ever recovering.

**What is left** has [no fix](../losses-without-a-fix.md#a-split-during-an-override), and `known_issue_copies_agree_though_the_network_splits_just_as_the_order_is_given` shows it.

**The tests** are `an_override_needs_the_word_that_each_silent_node_has_stopped`, and the fault `override_in_a_split` of the outside check's scenario `five`.

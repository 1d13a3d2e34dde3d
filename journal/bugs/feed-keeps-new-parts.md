# A feed of everything never ended a spread's new parts

**Found by** an outside test of the feed.

**How it showed.** `tessel feed` printed the copy as variables of their own. After the switch their changes came under the collection's name, so a mirror kept stale twins.

**The cause.** A reader took a chosen collection's switch for itself, and told the consumer nothing.

**The fix.** It gives the switch as a `reclaim` of each new part. A feed that has chosen nothing still has the switch as it was stored.

**The test** is `a_feed_of_everything_ends_the_new_parts_of_a_chosen_collection_at_its_switch`.

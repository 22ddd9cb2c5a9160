# One waiting range kept an emptied disk from all its others

**Found by** the second independent test of the core, on real processes.

**How it showed.** A cluster had split from one range to 32. A first voter of that range got a new disk while another was down, and none of its 17 copies was refilled.

**Cause.** A new disk makes a whole, empty copy of each of its ranges of the genesis, with the keys that the range had then. That copy could not recover without the silent voter, and no other copy may take keys that one still owns.

**Fix.** Such a copy has no entry, so it has nothing to lose. If the disk is known to have been emptied, and the copy still has none after five seconds, it gives way to any copy that needs some of its keys, and becomes an ordinary empty one (`make_way_for` in `placement.rs`).

**Tests.** `refills::a_first_copy_that_waits_holds_up_no_range_that_has_split_from_it`, among the node's scenarios, and the script of this name.

**Cost.** That range takes an image, where a young cluster might have replayed its log. Our first version gave way at once, and the simulator showed how often that was needless. Its check that no sound copy is given up now passes over one that has applied nothing.

**What is left.** A copy that has entries from before a split, as on an old disk, still holds up the children's images while it waits. It may yet be the second source of all those keys.

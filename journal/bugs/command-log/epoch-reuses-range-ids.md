# An epoch gave out range ids again, and nodes erased saved keys

**Found by** the independent test of the control plane, on real processes, with honest members only.

**How it showed.** Operators signed an epoch, the log went on, and ranges split three times. After the epoch another range split. Six of 24 keys then read nil, their rows were gone from all three nodes, and `status` called every range whole.

**Cause.** The epoch took the map back to before the splits, so the next split's child got the id of a range that existed. `Executor::adopt` took the copy of that id for an empty placeholder, and threw its keys away.
Six other places believed the map about a bare id: dropping a replaced range, making way for an image, a copy's removal, its open order, its receipts, and the voters that it asks after a start.

**Fix.** There are two layers, since nodes' notes name a range by id alone.

- Under version 4 of the rules, an epoch skips 4,096 ids for each number by which it raises the charter's. A second epoch on the same block has a higher number, so it also passes the first one's ids. `draft epoch` asks the nodes how many ids they know, and raises the number to fit.
- A node believes the map about a copy only if the first key matches too (`Partners::is_namesake`). A merged range leaves a hash of its first key in the map for that. A copy refuses a split whose child has the id of another copy on its node, and `adopt` never drops a copy that owns keys.

**Tests.** `the_map_regains_every_discarded_split_and_gives_out_none_of_their_ids` and `under_the_third_rules_no_split_takes_the_id_of_a_copy_that_holds_data` in the node's scenarios; `an_epoch_passes_the_ids_of_the_discarded_branch_and_of_an_earlier_epoch_on_its_block` in the rules.

**Cost.** A new version of the rules, which `draft epoch` puts in force by itself: a cluster that needs an epoch cannot sign an upgrade first. About 400 KB in every process for each 4,096 ids skipped, and 26 MB at most for one epoch.

**What was not built.** Ids with the epoch in their high bits could never collide, but ids index a vector and a Merkle tree, and charter numbers do not fit in a few bits. Skipping by the split budget and the time that has passed needs 1.7 million ids for one day.

**What is left.** In a true fork, the branch that is kept may have given an id to another range than the discarded one did, before the epoch's block. Both keep their data, but the map can list only one.

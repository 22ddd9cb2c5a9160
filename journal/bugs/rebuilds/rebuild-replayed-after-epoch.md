# A whole range was rebuilt again after an epoch, and lost writes

**Found by** the second independent test of operators' tools (`rebuild-replayed-after-epoch`).

**How it showed.** A range was rebuilt and became whole. An epoch then discarded the block with the rebuild, so the map showed the range as lost until nodes had outlined it. The operator repeated `submit`, which is said to be safe. The survivor began yet another range, while the other two copies went on acknowledging writes, and 242 to 434 of those were lost.

**Cause.** Two things took the map's word that a range was lost. A signed rebuild named only ranges and survivors, so it was valid on any branch. And the survey of survivors took a copy of a range that the map had never heard of for a good one, though such a copy shows that the map is behind.

**Fix.** Under version 4 of the rules, operators sign a rebuild for the one charter under which it may be logged, so an epoch voids it. `draft` and `submit` stop, as `alive`, when any node has the keys in a later state than the map's whose voters are mostly not retired. Once a cluster has had an epoch they ask every node, since a range may have gone anywhere, and stop if two or more are silent.

**Wrong guess.** Binding the signature looked like the whole fix. The finder showed that a fresh draft does the same.

**What we did not do.** The survivor could refuse too. But by then the map has replaced the range, and could never adopt the live one again, so its keys would go unrepaired for good.

**Tests.** `a_rebuild_that_an_epoch_has_discarded_cannot_be_logged_again` and `a_range_that_lives_on_beyond_the_map_stops_the_rebuild`.

**Cost.** A change of rules. A rebuild must be drafted again if another amendment is logged first. Approvers cannot tell a forged rebuild from an outdated one, so either raises `late-decision`, where the first raised `unendorsed`.

# An empty copy on a full disk erased another range's rows

**Found by** the independent test of the core (`full-empty-copy-erases-neighbour`), from reading the last changes to [full disks](full-node-never-purges.md). Those had caused it, and it was never released.

**How it showed.** A node was being refilled, and its disk filled again between the two halves of a range that had split. It lost every row of the upper half, whose copy still counted as whole and checked. With another voter down, those keys could not be read.

**Cause.** An empty copy keeps the span that its range had when it was made. It weighed that span, counted its neighbour's rows as its own, found the image smaller, and erased the span to make room. A guard against that had been lost in a rewrite of the condition, and no test had needed it.

**Fix.** A copy that owns no keys weighs nothing and erases nothing. On a full disk it waits for room. The node's other deletions of a span go by a copy that owns it, or spare what other copies own.

**Test.** `an_empty_copy_on_a_full_disk_erases_no_range_that_has_split_from_it`. **Cost.** None.

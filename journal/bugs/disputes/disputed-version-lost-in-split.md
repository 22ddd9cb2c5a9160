# An image past a split deleted a version of a disputed row

**Found by** the second independent test of the core. A node with the right version was away while its range split below the row. It took two images on its return,
and the upper half's deleted the row.

**Cause.** Nothing recorded that a row was a version. Each place guessed it from the copy: an image spared the row if the copy owned its keys and had applied past the
dispute's index. The upper half was a new, empty copy, so it spared nothing, though its parent had left the row in the store. The trash would have deleted the row too.
The same guess failed for a copy that starts over, and for a node that is repaired around and then returns.

| Option | Result |
|---|---|
| Do not split a range that has a dispute | A split may be under way when it opens, and the other two cases stay |
| The parent hands its spared rows to the child | The child may come minutes later, or after a restart |
| Copy each value aside when the dispute opens | Up to 256 reads of 1 MiB. In the turn they stall the node, and in the background a crash can lose them |
| **The node marks the row when a copy applies the opening** | Kept. It reads nothing, and the mark goes into the same checkpoint as the copy's state |

**Fix.** `storage/versions.rs` keeps the marks. Images and the trash leave a marked row alone. A mark ends when a copy applies the settlement, takes an image from after it,
or finds the row's part of the store damaged. If the node has no copy left, it [asks the range](settled-version-blocks-erasure.md).

**Tests.** `versions::a_version_outlasts_an_image_from_past_a_split` and `a_node_that_was_repaired_around_keeps_its_version_until_the_settlement` in the node's
scenarios, and the script `disputed-version-lost-in-split`.

At first each mark was a stored row. Seed 77 of `promises` then opened 209 disputes in one entry, and failed the bound on a turn's rows. All marks now go into one row, at a checkpoint.

**Cost.** A new stored row. A folder from before it gets marks at its first start for the disputed rows that it has. Its versions "absent" get none, since the
old state cannot tell them from [invented ones](split-shows-absent-version.md); `--delete` still chooses that.

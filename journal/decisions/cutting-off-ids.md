# Ending ids by a date

> **Storage.** One entry ends all of a range's expired `ONCE` ids. The store hides them, and merges drop them.

**Problem.** Once ids began to expire, the nodes' CPU for a posting rose from 129 µs to between 154 and 188. A cluster is in that state from its fourth day.
The leader listed each id in the log, every copy looked it up again in a cold block, and each wrote a tombstone.

| Option | Verdict |
|---|---|
| Remember the last block between those lookups | A pass finds about four ids in a block, so a quarter of the lookups stays, and all the tombstones |
| Tables by time, dropped whole | A lookup would ask many more filters. Each range has its own clock, so no table of a node has one age |
| A cut-off in the range's summary | Digests, comparisons, images, backups, surveys and snapshots would each have to apply it, and splits, merges and rebuilds to carry it. One that forgot would make copies differ |
| **A cut-off in the store** | **Chosen.** `delete_older` means exactly "delete these rows now", so nothing above the store can tell it from tombstones |

Only the last was built. The simulator's store deletes the rows one by one, and is the model that the real one is tested against.

**Later rows must survive.** An image, or a neighbour with another clock, can bring an id whose date lies before an earlier cut-off. So a cut-off hides only what was written before it. Each table notes the last cut-off that was applied to its rows.
A first design compared the tables' numbers, but a merge that runs beside a checkpoint gets a higher number without having seen that checkpoint's cut-offs.

**A snapshot's old value** is only noted at a write, and read from the runs at the checkpoint. That would have brought an expired id back, on some copies only. While the buffer holds a cut-off, an id's old value is read at once.

**A lying leader** gains nothing. The entry carries the same permit of two voters, and every copy takes the earlier of the permit's time and the leader's. The leader could already list any id that the permit covered.

**A bug that a second reader found.** The entry does nothing while keys are closed, and at first each copy judged that by what it had applied. A follower that got a split and this entry together still saw the closed keys that the split gave away, and kept ids that the others deleted.
Opening a snapshot had the same flaw. Both now go by the range's bounds at the entry. It was found by reading. A scenario for the ids ends in `copy-diverged` without the fix. So does one for the snapshot.

**What stays.** The leader still makes its passes, which date a restore's ids and show when anything is due. A range with keys that a restore has closed still lists its ids. Space comes back when samples show enough of the ids to be hidden, even in a store that takes no writes.

## Results

`scripts/aged-data expiry`: 15,000 postings a second, in eight parts of 30 s, with ids expiring from the fifth. One run each, one after the other, beside four other clusters on the same disk.

| | Nodes' µs for a posting | Write p99, ms |
|---|---|---|
| `5afc9e75` | 171, 177, 181, 175, then 192, 207, 195, 218 | 13 to 36, then 362 to 4,063 |
| Now | 130, 142, 142, 146, then 151, 155, 152, 152 | 24 to 29, then 32 to 38 |

Against the fourth part, expiry adds 3 to 6%, from 10 to 25%. The target was 5%. Some of that is the store's growth, and no control was run to say how much. [A later run with one](the-tenth-minute.md#expiry) found that the passes themselves added 9%, and shortened them.

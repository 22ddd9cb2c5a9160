# Checking the aged store, expiry by cut-off, and streamed images

> **Checking.** Reading found no lost data and no id that ends early. It found one way for honest copies to differ: a split during an unfinished restore. Nothing was run.

Someone who wrote none of this code read it as of `9e612154`, for lost data, wrong answers and copies that differ.

## What was run

Nothing. The full checks had the machine, so no program was built and no cluster started. "None found" below is only a reader's opinion.

## A follower that lags across a split works out a different result

Two entries ask whether a restore has closed *any* of the range's keys: `EndIds` (`cutoff` in `range/expiry.rs`) and `OpenBy` (`opened_by` in `range/opening.rs`).
Both look at the applied summary. A split clips that list when it is applied, but `range/check.rs` works out the entries after a split without waiting for it.
Other entries ask about their own keys, which a split does not change.

1. An unfinished restore closes only the upper keys of a range.
2. A follower is paused, and the range splits below those keys.
3. The lower half, which now has no closed key, ends its expired ids or opens a snapshot.
4. The follower gets both entries together. It still sees closed keys, so it does nothing, while the other two act.

With `OpenBy` the follower dissents at once. `EndIds` has no claim to compare, so the follower keeps the ids unnoticed until a comparison, a later cut-off, or a write under one of them.
Ids end late there, never early, and two copies stay right. The cost is a false alarm, a repair, and the range's margin for one fault.

How sure: certain for `EndIds`. The code's author then wrote a scenario, and reports that it ends in `copy-diverged`.
Less so for `OpenBy`, which has no test. A cluster refuses snapshots during a restore, and we did not follow whether an open range logs the entry first.

The author's fix asks whether a closed span overlaps the range's bounds *as of the entry*. We read it and found it right for both entries, but did not run it.

## Smaller points

| Point | How sure |
|---|---|
| A cut-off advances the buffer's count of deleted spans, which `should_hurry` reads. So each brings on a checkpoint within 10 s. With many ranges on a node that could mean many small runs | Sure of the mechanism. The cost was not measured |
| Scenarios and the simulator use the store in memory, which has its own `delete_older`. Only `store_ledger.rs` calls the real one directly | Sure |
| `unpack` ignores the length that LZ4 returns. A short block would end in zeros, but its checksum would have to be right | Sure, and harmless without another fault |

## What was read, with none found

| Part | What we looked for |
|---|---|
| Cut-offs in the store | A new id hidden or an old one revived by a checkpoint, spill, merge, sink, trim, salvage, frozen view or image. Old values for snapshots that depend on when a copy took its checkpoint. Tables of older formats |
| Cut-offs in the node | A cut-off beyond its permit, or across a merge of ranges. Restored ids that have no date yet. Ids among unapplied entries |
| Tails | A write, deleted span, image or checkpoint between a job's read and its arrival. A full tail, and a listing that stops early |
| Filters and manifest | A key that a folded filter refuses, a tag across two sections, tables without tags, and the bounds that the manifest leaves out. The new order of merged sources |
| Locks written behind | A lock that a checkpoint, background read or image lacks, or a deleted one that returns |
| Shares, and several transactions in one entry | A share that depends on the clock or on a row that the router lacks. A transaction that is sent again by itself after it took effect |
| Replay | A spill that outlasts a crash, a stale row cached by reading ahead, and a second reading that differs from the first |
| Streamed images | A holder that vouches for its own piece, and a hash that takes the place of the manifest's |

Not read: reads across tags, the brake on writers, most of catching up, the router's batching, and the LZ4 library itself.
That it unpacks earlier releases' blocks rests on the stored samples' tests.

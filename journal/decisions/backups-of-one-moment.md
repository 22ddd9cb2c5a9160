# Backups of one moment

> **The data path.** A plan with receipts, and fingerprints to find what changed.

**Problem.** [The first backups](backups.md) were exact for each range, and we wrote that resending `ONCE` ids repairs the rest. It does not: no
one knows which transfers to resend, and a credit whose debit is missing has no note to find it by. `verify` passed a backup that invented
money. A backup was also whole or nothing, in the clear, and taken by one process, none of which suits 40 TB.

**Choice.** A backup reads a [snapshot](the-cut.md). That removed the catch-up from each range's log, and made the rest simple: a range reads the
same whenever and by whomever it is read, so sharing and resuming are one mechanism, a signed plan and a receipt for each range.

## Finding what changed

| Option | Why not, or what it costs |
|---|---|
| Ship each range's log | Logs are trimmed within minutes, and splits and moves break them up |
| Keep the base's snapshot open, and store the rows that have old values | Every write pays for an open snapshot all the time, and a full disk breaks the chain |
| A write position in every row | A new format for all stored data, and deletes would need tombstones that outlive the base |
| **Fingerprints of the base's items, beside the backup** | The whole cluster is read each time, and each item adds 16 bytes |

Only the last was built. It asks nothing of nodes, and a restore takes exactly the items in the newest set, so it never overwrites or deletes.
That is also what lets one span come back into a running cluster. Fingerprints are keyed and stored in the clear, so that the machine that takes an
encrypted chain needs no key that opens it.

**A wrong assumption.** The reader of a chain gave each part the union of all the base's sets that it had loaded, which is right only if ranges never
merge. After a merge, an item that one part had removed would have come back through its neighbour. Reading the code for merges found it. A part now begins from
just the parts that it overlaps. For the same reason, a range lets go of the snapshot only if all of it has been read.

## Sound copies outvoted

The example ledger ran with 100,000 accounts while a node and a router were killed 126 times. All 100 trial balances and both restores were exact, but five copies had been reported as
diverged and rebuilt. We suspected splits, and then the deletion of old copies. A run with both and no backups was clean, one with frequent backups failed within 90 s, and
`countersign kept` showed that the rebuild had replaced no row. So the data agreed and a read did not: a full piece named the next row as its cursor, even if that was a
tombstone, which only some copies have. That was harmless while a leader answered alone. The tests had missed it because it takes a range of several pieces, a delete just at a
piece's end, and a copy that came by a move.

## Encryption

Each piece of about 512 KiB is an age file, and not each part. So the frames, their hashes and their readers are the same with and without
encryption. The price is a key exchange for each piece and recipient.

## Speed

[The manual](../measurements/past-runs.md#backups) has the figures. A backup is well within two hours for 40 TB. A restore needs 12.3 MB/s for each node, and missed that twice before it was met.

| Restore of 2.47 GB into six nodes | Seconds in all | Of which writing, to the nearest 2 |
|---|---|---|
| Each batch is an ordinary write, logged as the command and again as its effects (`75a84ef`) | 37.9; 38.7; 37.6 | 26 to 30 |
| The entry holds only the effects, and followers make the command from them (`376f78b`) | 39.1; 41.2; 39.0 | 22 to 28 |
| One listing checks a batch, and the store takes it whole (`7b56a1f`; 2.37 GB) | 24.5; 23.5; 22.3 | |

The second ran on other machines, whose S3 server was slower, so its gain is uncertain. We kept it because it halves the bytes that are sent and logged. We had
guessed that those bytes were the limit. A profile of the first is flat, at about 5 µs for each item on each copy's event loop: the lookup that keeps a restore from overwriting a
live key, the overlay of unapplied writes, and the write buffer.

The third removes the first and the last of those. A backup's items ascend, so a copy lists the keys that it has between a batch's ends, and looks up only those. It then
hands the store the batch as a move's pieces are handed. On one eight-vCPU machine, three nodes took 45 MiB/s before and 90 after, in one run each.

Two further ways were not built. Whole tables could go to the nodes as a move's do, but then the copies would not each have worked out what they store, and
one span could not come back into a range that serves. Writing could begin while later parts are verified, which would save about a fifth, but a damaged backup would then leave
a cluster half restored.

These are the runs behind the manual's figures. The projection is for 40 TB on 450 nodes.

| | Commit | Seconds | MB/s for each node | **Projected**, against 2 hours |
|---|---|---|---|---|
| Full backup, under 10,000 operations a second | `75a84ef` | 14.9; 12.3; 14.3 | 28 to 34 | 45 to 55 minutes |
| The same on other machines | `376f78b` | 21.1 | 20 | 76 minutes |
| Incremental, which stored 5 MB | `75a84ef` | 6.8; 7.9; 6.6 | 52 to 62 | 25 to 30 minutes |
| Full backup of 2.37 GB, with no other load | `7b56a1f` | 18.0 | 22 | 68 minutes |
| Restore of that from S3 | `7b56a1f` | 24.5; 23.5; 22.3 | 16 to 18 | 84 to 92 minutes |

The S3 server's four cores limited the full backups, during which clients' p99 was 23 to 61 ms, against 8 to 21 before.
These stores fitted in memory, and ones of 267 GB would compact more, so take the projections as the best case.

A backup of 180,000 nearly empty ranges on 450 nodes, by one process with `--parallel 128` to a folder in memory, took 46 s in one run at `239497e`.

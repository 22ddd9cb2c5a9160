# Backups and restores in bulk

> **Speed and scale.** Items stay in their encoding from a node's scan to the backup and back, and a restore's batch is one effect and one sorted run. It still goes through the log.

**Problem.** A backup cost the nodes 15 ms of CPU for each MB, and a restore put 44 MB/s into a node. The targets were 5 ms and 200 MB/s. [Repair's count](staged-and-streamed.md#the-limit) gives the limits: about 2 ms for two scans and one send, and 440 MB/s.

A ledger has 5,300 items in each MB. The profiles were flat, because every stop allocated, hashed and freed each item. Beyond that they showed:

| Found | Cure |
|---|---|
| Routers left too little room for most pieces, so both copies read them, refused, and read them again | A router foresees a piece's size |
| Each piece began a new scan of every run, through the page cache | A queue of their own, which reads in windows as images do |
| Each piece read up to 64 KiB of a snapshot's old values ahead, mostly in vain | That begins at 2 KiB, and doubles |
| One backup cost **168 ms** for each MB, mostly in going through the write buffer row by row | See below |
| A restore's batches did not adjoin as an image's pieces do. So their tables never sank, and merges wrote nearly all again | A gap counts only if some run has a key in it |
| The command read files 8 KiB at a time, each in another thread | 1 MiB |

The 168 ms came in one run on a crowded machine, and we could not make it recur. A scan uses the buffer's sorted arrays only if they end within its own view. A later scan moved an array's end on whenever new chunks had no row of its space, which left earlier views with none.
That fits the profile, and a test shows it. That it was the whole cause is inferred.

## What the changes gain

`scripts/cold-restore --megabytes 900 --memory-mib 1024`, with and without `--ledger`: three nodes on five quiet cores and one disk, eight cold ranges, and the command on eight cores of its own. Builds were thin LTO, and the runs alternated.
A restore's rate includes its verifying pass. The CPU is all three nodes', in ms for each MB.

| | Ledger: backup's MB/s | CPU | Restore's MB/s | CPU | Plain rows: backup's MB/s | CPU | Restore's MB/s | CPU |
|---|---|---|---|---|---|---|---|---|
| Before | 140, 142, 144 | 22.9, 14.0, 13.8 | 63, 59, 57 | 43, 47, 47 | 149, 145, 153 | 15.0, 11.9, 11.1 | 90, 84, 86 | 31, 31, 32 |
| Encoded items, and rows one by one in the buffer | 311, 324 | 9.6, 8.3 | 103, 104 | 25, 24 | 497, 476 | 6.9, 7.0 | 163, 146 | 16, 19 |
| Before, on a host that often kept the cores waiting | 133, 122, 106 | 22.4, 18.0, 20.2 | 61, 41, 45 | 42, 59, 54 | | | | |
| **Batches kept whole too, on that host** | 143, 206, 237 | 19.7, 12.8, 11.7 | 116, 119, 123 | 22, 21, 21 | 266, 289, 323 | 10.0, 10.0, 9.3 | 155, 165, 163 | 17, 16, 17 |

**Both targets are missed.** The last row has not run on a quiet host. Its backups differ little in code from the second row's, but were slower, and we have not shown that the host alone explains that.
The first backups met merges that the load had left. A third run of the second row, under a profiler, gave 234 and 74 MB/s. The ledger's backup shrank from 1,096 MB to 580, and the plain rows' from 966 to 404.
The changes within a row were not timed apart. By threads, sinking took a ledger's merges from 11 ms to 0.9, the log from 2.9 to 1.5, and the loops from 21 to 12. Whole batches took checkpoints from 8.5 to 5.6, and showed no gain in the loops.

On the busy host, with 3,000 operations a second of which 70% were payments, and the restore going under a prefix. No request failed.

| | Seconds | Write p99 before, ms | During | In the worst second |
|---|---|---|---|---|
| Backup, before | 13.3 | 2.3 | 47 | 74 |
| Backup, now | 7.3, 6.8 | 10.8, 8.8 | 35, 38 | 45, 61 |
| Restore, before | 21.6 | 4.7 | 47 | 58 |
| Restore, now | 8.1, 6.8 | 9.5, 8.6 | **75, 69** | 95, 146 |

So a restore now slows clients more, for a third as long. Nothing paces either by clients' waits. An incremental backup with nothing changed still costs about what a full one does.

**40 TB, by calculation.** Each of 450 nodes takes in 267 GB, which is 37 minutes at 120 MB/s. The commands then need 330 cores, and read the compressed backup twice at 21 GB/s in all.

## A restore stays in the log

| Option | Verdict |
|---|---|
| Each copy stages tables that the command sends, and one entry links them | Not built. A copy that missed the tables could not apply that entry, so crashes, splits and moves would each need a new case. It would spare the log's 0.5 MB for each MB |
| Stage each entry's rows in the background before it is applied | Not built. A table for each 512 KiB is too small, and a replay would have to wait for it |
| Compressed batches, one effect for each, and rows one by one in the buffer | Built first. It is the second row above |
| **The same, and the buffer keeps each batch whole. Its checkpoint writes them straight into tables** | Chosen |

So nothing changes in why a restore is right. The router seals each batch, every copy works it out and compares, it is durable on a quorum before it is acknowledged, and its stage makes a repeat harmless.
One effect is enough because clients are refused those keys, and a change of stage holds up later entries until it is applied. Watches, snapshots, the feed and a follower's exports still see each row.

A batch stays whole only if the buffer has none of its keys, so a single row there is always newer. We first overlooked old values that the buffer has only noted, which a checkpoint would have stored over the batch.

## Compression

The command compresses, with LZ4, which the archive uses too. If the nodes did, both copies would pay for it, and would have to agree on the compressor's every byte.
A piece's encoding on the wire is unchanged, so the nodes' gain does not wait for the upgrade's signing. Compressed parts and batches do. A part's name says how it is packed, so one chain can have both kinds.

**The price.** An encrypted part's size now shows how well it compresses. Someone who can both write keys and watch backups' sizes could test guesses at neighbouring values, one for each backup.

## Unchanged ranges are still read

A range's summary has the hash of its last change, so an incremental backup could skip one whose hash it had seen before. We did not build that. The design has 1.7 writes a second for each range, and ids expire in all of them, so hardly any would be skipped even after a minute.
Hashes of pieces would do no better, with 147,000 writes a day among a range's 600 pieces, and would not spare the scans. What has changed is in the [feed](restoring-to-a-moment.md), which is the cheap way to a later moment.

## What stands in the way

| | |
|---|---|
| A backup's CPU | Two scans take 6.4 ms of a ledger's 8.3, as they do in repair. Copying memory is a seventh of all, and no other function has over 6%. Sending stored blocks is ruled out, since copies differ in those and could not be compared |
| A restore's rate | Each loop still takes 4 ms for each MB of a ledger, which allows 240 MB/s if it never waits, and a range has only one batch on its way. We have no profile of the last build. The command reads the backup twice, and hashes each item both times |

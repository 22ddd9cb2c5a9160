# Deposits at size

> **The data path.** A depot without an index takes a lost site's deposits on one thread. Beside a lost rack write p99 is 1.75 to 2.2 times the usual, so "at most double" is **not quite met**.

**Problem.** A lost site makes 600,000 deposits a second, and [one desk](the-desk.md#a-lost-site) took half of that. Half of a deposit's cost was waiting for memory: the depot kept an index from each range to its latest parcel, and dropped the one before at once. And no one had measured the tail on a quiet machine.

## A cheaper deposit

| Option | Verdict |
|---|---|
| **No index. A parcel goes at the end of its pair's shelf, which is tidied once it has grown by half** | Chosen. Tidying reads the shelf in order. The log's record is encoded into a kept buffer, and a message's receipts wait as one. Those two were not measured by themselves |
| Keep a shelf as encoded bytes, with the ranks beside it | It would spare tidying a pointer for each parcel. Not built |
| Divide the depot between threads by pair of nodes | Not built. The depot's own functions are now about a quarter of the desk's time, and a message's packets stay with the thread that has the sockets |
| Envelopes through forwarders | Not built. They would add a hop to each write, and are not needed to carry the load |

`cargo run --profile counted -p countersign-approver --example deposits [cells]` has 300 nodes send one desk all that it takes, over TLS and into a real log. Without cells each deposit has a parcel to itself. In cells a node has only ten lost peers, so its deposits share parcels. These are thousands of deposits a second, in three alternating runs on a quiet machine of 32 cores.

| Deposits in a message | 1 | 16 | 32 | 64 |
|---|---|---|---|---|
| Before | 37; 52; 48 | 297; 342; 243 | 339; 399; 338 | 305; 441; 402 |
| After | 61; 65; 54 | 443; 470; 460 | 573; 613; 607 | 733; 774; 772 |
| In cells, before | 48; 47; 41 | 294; 271; 312 | 494; 445; 472 | 587; 797; 707 |
| In cells, after | 66; 56; 74 | 492; 513; 541 | 783; 728; 780 | 1,314; 1,055; 1,379 |

A message now costs about 16 µs, and a deposit 1.1 µs, or 0.5 in cells. The longest turn fell from 110 ms to 24.

So one desk carries 600,000 a second once nodes send 32 in a message, or about 24 in cells. At 2,000 a second from each node, that is a message every 12 to 16 ms, which [the pace](the-desk.md#the-pace) should find by itself. **Writes beside a lost site at peak therefore wait that long more.** What stands in the way is the 16 µs of a message: one from each node in 2 ms would take 2.4 cores, and so needs the links divided between threads. This is one desk under synthetic load on loopback. No cluster has lost a site at that rate.

**Cost.** A depot is up to half as large again, and so is what a returning node collects. The log takes about 110 MB a second at that load, by calculation. A parcel that is repeated is logged again.

## The tail

`tests/bugs/measure_deposits.py` runs six nodes on six cores. Each cell has three runs' write p99 in ms. The first run's were all 7 ms or more, also with all well, for a reason that was not traced.

| Syncs, and writes a second | All well | A rack out | An approver down too | And another's syncs take 20 ms |
|---|---|---|---|---|
| In memory, 3,000 | 7.2; 1.8; 1.7 | 7.6; 3.3; 3.7 | 8.2; 3.3; 3.1 | 7.4; 3.3; 3.2 |
| One real disk, 3,000 | 8.8; 2.6; 2.6 | 8.3; 5.6; 5.2 | 8.8; 4.8; 5.1 | 8.3; 5.0; 5.0 |
| 1 ms, 3,000 | 9.3; 4.1; 4.0 | 10.3; 7.4; 7.0 | 9.7; 7.2; 7.0 | 11.5; 7.3; 7.2 |
| 1 ms, 12,000 | 19.3; 6.5; 6.1 | 17.7; 11.8; 12.0 | 15.0; 12.0; 11.8 | 12.9; 11.6; 12.2 |

No request failed. An approver that is down adds nothing, and a write waits for none of the slow one's syncs.
In the two calm runs a rack's loss multiplied p99 by 1.75 to 2.2, and by over 2 in three of eight cases. That is the design's limit: a usual write has one sync in its path, and this one has two in a row, each with its round trip.

To go below it, the approvers would have to sync a deposit while its entries are still being synced. A power cut at all of them could then leave a debt for entries that no disk has, and the range would wait for operators. We did not try that.

## Power cuts

The simulator's `blackouts` mode runs a liar, pauses one node so that others make deposits, and stops the syncs of some approvers. Then all approvers lose their power and their unsynced writes, together with a node, and the paused one returns. 48 seeds had 549 such cuts and 147,550 answered operations, and none failed.
We have not shown that the mode would catch a receipt before its sync. `no_crash_takes_a_deposit_that_has_a_receipt_and_the_log_stays_short` does.

# A router serves its nodes between its clients

> **Speed and scale.** Under mixed traffic it takes about 0.7 ms off the median write, and about 1 ms off the p99 of an ordinary moment. Stalls still set the p99 of a whole run, so no higher rate within 10 ms is shown.

## The problem

Mixed traffic kept 10 ms only up to [0.7 of the last release's rate](a-leaner-write.md). A router's thread read its nodes once in a turn, then read 64 clients, and then wrote to them all, which takes over a millisecond.
The slowest requests are [chains of round trips](resting-sockets.md), and each link waited for such a turn.

Shorter turns had failed twice, since each sends a smaller batch to every node. So here the turn stays whole, and new commands still leave once in it. But the thread reads its nodes again before every 16 writes to clients, and sends only what their answers have set going.

A turn with 16 clients or fewer is as it was. So is the rest of one that has lasted 5 ms, since under a flood results and the commands behind them could keep it going. That bound was reasoned, and not timed.

## Method

An idle 32-vCPU AMD guest ran two clusters side by side, one on its disk and one in memory. Each had three nodes and a router on six cores, and a million keys, freshly loaded. One program with thin LTO served for every variant. [The patch](nodes-between-clients.patch) has its switches and scripts.
No answer was wrong, and no request failed. The *usual p99* is the median over tenths of a second, which leaves out stalls.

## Whole runs

These are fresh clusters in turns, with only 4 s for each load. Times are of writes, in ms.

| Load | | On the disk, before | After | In memory, before | After |
|---|---|---|---|---|---|
| Mixed, 140,000 a second | Median | 5.4; 5.2; 5.1 | 4.9; 4.5; 4.4 | 4.7; 4.4; 4.6 | 4.1; 3.3; 3.9 |
| | Usual p99 | 10.1; 9.1; 9.1 | 9.7; 8.1; 8.4 | 8.8; 7.6; 8.3 | 7.8; 6.9; 7.2 |
| | p99 | 26; 10.8; 15 | 32; 9.2; 19 | 26; 8.3; 23 | 25; 7.6; 18 |
| 180,000 | Median | 8.0; 6.7; 7.3 | 7.5; 6.0; 5.0 | 6.0; 5.9; 5.9 | 7.1; 4.6; 5.0 |
| | Usual p99 | 16.0; 11.6; 13.1 | 15.2; 11.6; 9.7 | 11.5; 10.0; 12.3 | 12.7; 9.9; 10.4 |
| | p99 | 59; 33; 100 | 44; 13; 42 | 53; 31; 34 | 56; 12; 29 |
| Its peak, thousands a second | | 267; 267; 259 | 251; 274; 356 | 272; 289; 276 | 270; 293; 297 |
| Payments, 40,000 | Median | 5.4; 4.5; 4.5 | 4.9; 4.4; 4.3 | 4.5; 3.6; 3.8 | 4.0; 3.6; 3.3 |
| | p99 | 24; 36; 21 | 35; 11; 14 | 25; 22; 17 | 32; 11; 8.3 |

The peak has 16 connections for each thread, so no turn is divided, and that row shows only the noise.
The price is up to 6% more CPU for mixed traffic, mostly about 1%, and 0 to 10% more for payments. Larger clusters and the peak of payments were not measured.

## Each change by itself

The clock picked a variant for each 0.4 s, in three runs of 20 s at each rate. The first 0.1 s of each slot is left out. Cells have the median write and the usual p99, in ms. Differences under 0.4 ms in the first, or 2 ms in the second, mean little.

| | Disk, 140,000 | 180,000 | Memory, 140,000 | 180,000 |
|---|---|---|---|---|
| As it was | 6.1, 11.7 | 8.4, 18.3 | 5.3, 10.2 | 7.3, 15.5 |
| The router reads its nodes before every 16 writes | 5.4, 11.8 | 6.8, 16.9 | 4.2, 8.5 | 5.9, 14.8 |
| It also sends second requests and further rounds then | 5.6, 10.8 | 7.3, 17.0 | 4.4, 9.0 | 6.8, 15.0 |
| **And the next command of a lane** (kept) | 5.1, 10.6 | 7.6, 15.2 | 4.3, 7.4 | 6.2, 11.8 |
| All that only once, before the first write | 5.3, 10.2 | 7.5, 16.3 | 4.2, 8.4 | 6.4, 12.9 |
| Or before every 8 writes | 5.4, 10.7 | 7.5, 15.6 | 4.9, 9.2 | 6.4, 12.5 |
| As kept, and after every 16 reads of clients too | 5.6, 10.0 | 7.5, 13.2 | 5.4, 9.9 | 7.0, 13.2 |
| As kept, and a node submits to its log at the start of its flush | 4.9, 9.2 | 6.9, 13.9 | 4.4, 8.3 | 5.9, 11.7 |
| As kept, with syncs at most 0.5 ms apart | 5.3, 10.6 | 6.7, 13.8 | 4.5, 7.9 | 6.0, 10.9 |
| As kept, with nodes' turns at least 0.2 ms apart | 5.9, 10.9 | 7.3, 13.5 | 4.8, 9.2 | 6.5, 11.6 |
| Only the early submission to the log | 5.4, 9.9 | 8.4, 19.1 | 5.4, 11.2 | 7.1, 15.0 |
| Only this: a node that its disk wakes sends the released promises before it reads its links | 6.1, 11.1 | 8.0, 18.6 | 5.2, 9.5 | 7.3, 15.9 |

Reading the nodes gains the median, since a reply then leaves a turn sooner. The lanes' commands seem to gain the tail. One extra look gets most of both.
**We expected finer divisions to gain more, and they lost,** probably by the nodes' smaller batches again. Neither change to the node's turn is beyond the noise, so neither is kept. The early submission is the one to try again.

## What bounds the rate now

Stalls do. The p99 of a variant's slots together was 15 to 186 ms, in no order of the variants, and no better in memory than on the disk. So they are not the disk's, and no order of work within a turn reaches them.
We did not trace them. Every run was in the first minute after loading, when ranges split and nodes first touch their memory, and the guest also waited for its host's cores, for 2 to 10 s in each run.
Without stalls, the usual p99 would pass 10 ms between 140,000 and 180,000 a second.

Trials on a crowded machine showed nothing: there the median write took 10 ms or more at 40,000 a second, and 110,000 overloaded every variant.

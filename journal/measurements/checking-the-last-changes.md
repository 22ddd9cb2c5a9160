# Checking the last changes

> **Checking.** Five short runs of `c8314abe` showed no loss, wrong answer or crash in 2.3 million replies. One changed check is looser than it needs to be. The last build, `ecb0a14a`, was not run.

A model that wrote none of this code read the manual's promises and most of the changes from `e1d06905` to `be0900ec`. It also read three changes before they landed: the lines of wide transactions, short passes over ids, and the wait before a disclaimer. It saw no way in them to lose data or answer wrongly. It did not read later commits.

## What it found

The simulator's check that no copy leaves a lost site now excuses any balance move that is ordered within 2 s of the loss (`d36a33d9`). The old check was wrong for five copies, where such a move can be legal. But the new one also excuses a move of a site's only copy, which R5 forbids at any time. To be as strict, it should excuse a move only if the range has two voters in the lost site. The rules' own tests still guard R5. This was read, and not run.

The other changed tests that it read are as strict as before. Four planted bugs were no longer caught by the scenario, drill or fault test that they named, and now name a narrower test.

## What held

The programs were CI's optimised build of `c8314abe`, on one crowded machine. That build lacks the three changes named above.

| Load | Seconds | Replies | Faults |
|---|---|---|---|
| Pipelines of up to 400 overlapping payments, beside reads, `WATCH`, snapshots and plain commands | 35 | 82,692, with 20,373 payments | Killed nodes, cut links, a node and a router cut off together, an old disk, 6 splits and 98 moves |
| Shorter pipelines, after 18 starts of a router with 16 threads and its date a day ahead | 30 | 75,422, with 3,104 payments | Power cuts, killed nodes, a paused node, cut links and an old disk |
| Up to 300 connections that stream to one router thread, and end by half-close, `QUIT` or an abrupt close | 12 | 480,391 | None |
| The same | 15 | 453,886 | Five clean stops of the router |
| The same | 20 | 1,190,910 | Killed nodes and cut links |

In the first two, redis-py recorded every command and reply. No acknowledged payment was lost, torn or made twice, and no refused one was made. Balances added up, and one order that kept to real time explained the replies. The only alert was the true `disk-old`.

The last three used plain sockets and hiredis. Replies came in order, every counter was right, and no connection hung. Without faults, every command before a half-close or `QUIT` was answered. A router that stopped cleanly made no write that it left unanswered on a connection that it closed. The slowest reply took 1.8 s.

No counter confirmed that sockets rested, or that writes were disclaimed.

## What was not tried

- **Anything on the last build.** Time ran out.
- The earlier checks of upgrades, the store with little memory, dropped replies, renumbered writes and the feed.
- A standby's promotion short of a damaged beat. The script failed in its own set-up, and was not run again.
- Lent scans, folded filters and expiry on data that outgrows memory.
- Killed or paused approvers, and routers that are killed or paused amid payments.
- Merges, since none finished. Congested links, which need over 128 peers. Lying nodes and coordinators, five copies, sites and full disks.

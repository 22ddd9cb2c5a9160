# Reading the newest code, and staging what it suggested

> **Checking.** No acknowledged write was lost and no value was wrong in 97,752 payments and 302 snapshots under 52 faults. A payment could get another client's `TAGFULL`, which is fixed. A resent `SNAPSHOT CREATE` leaves a snapshot open.

A model that wrote none of this code read the changes to the data path from `d1de75ed` to `6079bb0d`, `dd21720a`, and the standby's promotion and replay. It then wrote the fix below.
The programs were CI's optimised build of `0dae5f2e`, on one crowded machine. The client was redis-py 8.2.1 with its default timeouts and retries. The scripts are not kept here.

## What it found

**A payment got `TAGFULL` though none of its tags was full.** Overlapping commands run as one transaction, at the first one's home. When that failed they were divided, but every part kept the home. A home that was down would have failed them likewise. Nothing was written, so the books stayed right.
Beside nine clients that wrote to a full tag, 3 of 76 other payments were refused so on a build from before `949492b3`, and 4 of 73 on a later one. Since `0dae5f2e` a part that names no key of the home gets its own, and none of 312 was refused. A test in `data/transactions/tests/driver.rs` fails without that.

**A resent `SNAPSHOT CREATE` leaves a snapshot open for its hour.** A large cluster with slow nodes can take over 5 s, after which redis-py sends the command again. Three of seven were resent in one run, and three snapshots were left. Sixteen would block clients' snapshots. This is in the known issues.

## What it suspected

| Change | Suspicion | Result |
|---|---|---|
| `949492b3` | A claim outlives its line and crashes the router, or gathered payments get each other's replies or apply twice | Staged, and held |
| `e2bbec95` | A snapshot that opens early tears a payment or disagrees with reads. Dropping lost attempts drops the good one | Staged, and held. Routers logged seven lost attempts in the large clusters |
| `e2bbec95` | The pong that nobody asked for renews a lease or revives a node | Read only. It does neither |
| `ac7838f7`, `59a27abe` | A command that leaves within a turn passes an earlier one of its tag | Staged, and held |
| `dd21720a`, `6024898e` | Many copies that catch up share too little memory for any to reach its next link, and their ranges stop | Staged. All served again |
| `78f74704` | A removed copy goes too soon, or keeps its range from moving back | Staged, and held |
| `354d448d` | A write that was made is reported as refused | Read only. It makes the router less sure, never more |
| `f0e50147` | The shared check omits a condition of one of the two that it replaces | Read only. It has them all |
| The standby | `promote --after` does not wait, or a split amid a replay adds a delta twice | Staged, and held |

## Payments under faults

Eighty clients sent `ONCE ATOMIC` payments over 2 to 8 of 120 skewed accounts, alone and in pipelines. Each raised a version in all its accounts, and 24 more clients read the versions. One order that kept to real time had to explain every payment, read, snapshot and restore. In each run the checker also had to report a planted stale read.
Another 24 clients pipelined writes, reads and listings of their own keys. Three quarters of all clients used one of the two routers. Observers' keys brought the charter to 400 members where the table says so.

| Cluster | Faults | Payments | Refused, and not made | Reads | Pipelines | Snapshots |
|---|---|---|---|---|---|---|
| 4 nodes and a standby | 11 | 22,983 | All were resent | 3,462 | 32,782 | 104 |
| The same, 400 members | 11 | 55,538 | All were resent | 7,683 | 53,859 | 106 |
| 4 nodes, 400 members | 9 | 18,194 | 1,856 | 3,287 | 20,978 | 78 |
| 8 nodes, three with round trips of 300 ms, 400 members | 10 | 580 | 3,336 | 517 | 2,281 | 7 |
| The same | 11 | 457 | 2,812 | 489 | 1,788 | 7 |

The first three had a kill, a pause, a cut link, a node cut off, an empty disk, an old disk, two nodes paused, all nodes killed, and ranges moved off a dead node and back. The first two also had routers killed and stopped. The last two had only kills and pauses, and refused most payments.

After each fault the standby's follower and one of its nodes were killed, and its 2 ranges split into 13 and 26. Both promotions waited for a paused feeder, and then had exactly the first cluster's keys and values. Eight restores to a moment balanced, had nothing that was sent later, and had all that was acknowledged 10 s earlier.

In the runs with routers' faults, 28 calls took over 5 s. The one that was traced had reconnected. One more run with slow links was not judged, since the script's last listing did not go on after `PARTIAL`.

## Catching up beside a lost voter

One of three nodes missed the writes. Soon after it came back, another was killed. Each range's last key was read back, and up to 1,000 others, and all were right.

| Ranges | Missed | Memory | Until the kill | Until all served |
|---|---|---|---|---|
| 300 | 300 MB | 128 MiB | 0.2 s | 8 s |
| 300 | 300 MB | 128 MiB | 1 s | 8 s, as on a build from before `6024898e` |
| 300 | 450 MB | 128 MiB | 1 s | 35 s, at a load of about 120 on 32 cores |
| 1,000 | 300 MB | 256 MiB | 0.3 s | 7 s |
| 8 | 320 MB | 128 MiB | 0.3 s | 17 s |
| 60 | 600,000 values of 16 bytes | 128 MiB | 0.8 s | 2 s |

## What was not tried

No counter confirmed that a preview ran, that a router divided a turn, that slow nodes held in a round of their own, or that a removed copy counted its node's newer seat.
Lying nodes, full disks, lost unsynced writes, five copies, TLS and the access log were not tried, and nor was any build after `0dae5f2e`. The changes to `audit`, `status`, backups' turns and the drills were not read.

# Checking with power cuts

> **Checking.** The promises listed again, a record in cells under cuts that lose unsynced writes, and attempts to keep a cluster down. Nothing was lost, and no cluster stayed down. The 4 s limit and the 5 s of recovery were missed. Two records on a later build kept every promise that they judge, the 4 s included.

The checker was a model that had written none of the product. The build was `4485502a`, and so was the manual, apart from the README.

## The promises

A star marks what the record below tests. The others were only read.

| Subject | Promised |
|---|---|
| The brief | \* An acknowledged write is on a majority's disks, and outlasts one failed copy. \* Each key is linearizable. \* Three voters at least, and one change at a time. \* Unapproved commands, replays and forks are refused, and reported within 10 s. \* A bad coordinator only delays. \* No harmful move hides in a repair. 6,000 moves a minute. No slow funnel. 40 TB on 450 nodes |
| Restarts | \* After any outage a range serves unaided once its disks are back. \* A torn write is never taken for damage. \* An empty disk is reported and refilled. An old one makes no majority with a lagging copy. A failed sync ends the process. Two processes with one key lose nothing |
| Lying nodes | One liar loses no write, forges none and misleads no client. A dispute stops only its rows. Differences are reported within 2 s |
| Commands | \* Retries apply once. \* `TRYAGAINLATER` wrote nothing. \* `ONCE` repeats its first reply. \* Pipelines keep a tag's order. \* `ATOMIC`, `ADJUST`, `WATCH`, `RANGE`, `SCAN` and `DELRANGE` do as documented. \* An answer comes within 4 s. Ids last 72 hours. Stock clients work |
| Transactions | \* Strictly serializable across tags, \* with exact floors, \* whole in snapshots and backups, \* and whole or absent after a router's death |
| Snapshots, backups | \* A snapshot is one moment, in the order of real time, \* and always reads the same. \* A backup is one moment with its ids, \* outlasts a rack's loss, \* and restores into another size. Increments, shares, resumption and signatures |
| The feed | \* Each write once, in a serial order, \* before any later mark, \* under ids that never change. Restores to a moment. A standby |
| Repair | \* A lost rack is repaired unaided. \* No copy enters another cell on a coordinator's word. Service within 2 s of a loss. Sites, drains, splits and merges |
| The log | \* Three approvers sign every command. \* Faults raise no accusation. A fork stops all moves until an epoch |
| Users, tools, limits | Logins, rights, TLS, encrypted disks, the audit, `roll`, `health`, and the bounds on memory and sizes |
| New since `99e6cc69` | \* A deposit outlasts its approvers' crash. \* A forwarder only delays. \* A background user's transactions stay atomic. \* Backups and the archive are encrypted by default. An upgrade stops nothing. A command is atomic or refused. A repeat with its steps reordered gets `IDREUSED`. A fence. Overload is refused before any lock is taken |

### Weaker than at `99e6cc69`

| Subject | Then | Now |
|---|---|---|
| Failover | Went on without approvers | Needs three, or one named pair. Otherwise a failed or emptied node stops its ranges. With two in each of two sites, the loss of one particular site does too |
| Nine chosen nodes | A majority of 309 ranges | 4,097, in cells. Two nodes of a cell share 171 ranges, and not 6 |
| The patient attacker | 1.72 times chance | 1.78; 2.07 with sites; 2.5 in a move into cells; 3.1 among 60 nodes |
| A repair at full size, by calculation | 2 to 6 minutes | 4 to 12. The model repairs a node in 102 s, and not 10. A streamed copy needs both sources for 20 s |
| A payment that cannot begin | Waited 3 s | Is refused after 1 s, or 330 ms in an overload. The manual still says that contention ends a command only after 4 s |
| Commands over the limits | `MGET`, `EXISTS` and `DEL` ran in parts | `ERR` |
| Late replies | Were sent | A large one becomes `UNKNOWN`. A router that stood still for 5 s refuses what lay in its sockets |
| `ONCE` | A payee's ids did not matter | One from before the upgrade can give a payer `IDREUSED` |
| Snapshots | Paused writes, for 250 ms in a small cluster | Pause reads too, for 1 s in a second attempt. One slow router costs an attempt. A liar or a reader's key can stop them until an amendment. A router killed amid one can leave it open. A rebuild with a date that is behind can let later payments in |
| Other routers | Had no part in a request | A forwarder can watch it, and delay it by 0.3 to 2 s |
| A node that is cut off | Stopped before its death | May be declared dead 2.5 s before it stops. After 7 s without approvers it leaves some reads to others |
| A dispute | Stopped one row | Stops the tag, if that row holds its locks |
| An emptied voter | Got an image | May get none, beside an altered and a lagging one |
| Encrypted copies | Showed times, first keys and counts | Also compressed sizes, and nodes' addresses and public keys |
| A promotion | | Takes 3 s more without `--after`. With shares, a damaged beat blocks more of them |
| Wide reads and jobs | | Wide `MGET`s share 50,000 keys a second beside payments. A background job can starve, or stall payments for 2.5 s |
| Beside a restore | | Write p99 is about 72 ms, and was 47 in a build between |

## A cut that loses writes

Killing a process loses nothing. The earlier method on one machine stopped a loop file system without flushing it, and **that keeps every unsynced write of the log**: those use `O_DIRECT`, and so have reached the device.

`tests/promises/power.py` gives each process a drive that is itself a file in a second file system. That one's page cache plays the drive's cache, and a cut stops it first. Each sync waits 2 ms before it begins, so that cuts find some unfinished. The process stays frozen while it is dark, and so closes no connection. Every run first proves the method:

| Write | One file system | Two |
|---|---|---|
| Direct, and synced | Kept | Kept |
| Direct, and not synced | **Kept** | Lost |
| Cached, and not synced | Lost | Lost |

With `--ignore-syncs`, `fdatasync` does nothing. One cut of a rack and one of everything then took writes from 381 files. Nodes reported old and damaged disks, the cluster refused its clients, and the judges failed the record.
A cut does not tear a sector.

## The record

`python3 -m tests.promises.blackouts` runs 24 nodes in two cells, 8 routers that forward, and a feeder. Beside the usual clients, thirteen payers pay through three banks, one of them in wide background transactions. Each counts its payments in a key, so every wide read and snapshot names an exact set of them. The feed is replayed against each payment's reply. Those judges caught all of 12 doctored records, after one was made stricter for two that it had missed.

Its 19 faults kill, pause, wipe and cut off nodes, racks, routers, approvers and coordinators. Thirteen cuts of power take a leader, a rack, a range's three voters, the approvers with two voters, half the routers with the feeder, or everything: at rest, in a repair, and again as it starts. Five drills follow. The backup and the archive lose power too, and the backup is restored at the end.

| Build, seed | Commands | Payments; wide reads; reads of snapshots | Moves | Files, and logs among them, that lost writes | Result |
|---|---|---|---|---|---|
| `4485502a`, 1 | 93,152 | 2,017; 38; 2,911 | 219 | 32, 22 | All held, but four refusals took 4.002 to 4.004 s |
| A working copy after `7b8d1659`, with unfinished changes to payments; 2 | 78,238 | 1,247; 19; 1,585 | 150 | 15, 10 | 19 answers took up to 4.8 s, and **15 tags were left undecided**. All else held |

The slowest report of an attack took 1.2 s. Other work left the cluster one to three cores, so it served one or two hundred commands a second, and the runs took 10 and 14 minutes.
In the second, one purge of those tags went unanswered about 80 times, and the judge's search for an order did not end in three minutes. It does not treat equal attempts as one.
That starvation spoiled two earlier tries. In a short one, a background payment got no answer for two minutes. In the other, which was not judged, **no snapshot was made for three minutes**, since eight starved routers never paused in time, and so the backup never began.

Not tried: a lying node, a drill at the same time as a cut, cut links between routers, sites, five copies, a standby, old disks, and an upgrade.

### Answers after 4 s

- **A reply of 16 KiB or more lifts the limit.** For 3.75 s after one, the connection's failed reads are sent again. Beside a lost majority, pipelines with values of 24,000 bytes took 3.9 to 4.65 s, and those with 4,000 bytes or less at most 3.8. The two slow pipelines of [the last check](checking-snapshots-and-batches.md) had such values. The manual excepts "pipelined reads of large values", and the judge does not.
- A router gives up after 3.5 or 3.75 s, so one that is starved for the rest is late. That fits the first run's four, six of the second's, and the last check's two jobs, but was not traced. The second's other 13 are those of the clients that read large values.

## Trying to keep it down

Each trial measured a fresh cluster's peak for 3 s, and offered 60% of it in an open loop, mostly as payments between busy customers on 8,000 connections. A trigger lasted 12 s, and the load 28 s more. A surge brings the whole to three times the peak, on 4,000 to 16,000 more connections. Clusters had six nodes and two routers, or 24 and eight in cells, on three to seven cores.

*Normal* is the first of three seconds with no failure, and p99 within three times the lower of that before the trigger and that at the end. **These are single runs, on a host that at times took a quarter of the cores:** one workload's peak ranged from 444 to 4,784. Two runs with no trigger were "normal" after 3 and 5 s, and one after 14.

| Trigger | Served during it | Seconds to the last failure | To normal |
|---|---|---|---|
| Surge | 113% of the peak | 0 | 4 |
| Surge, 200 customers | 232% | 0 | 0 |
| Surge, seven hot counters | 257% | 0 | 0 |
| Surge, a paused rack, snapshots | 200% | 5 | 9 |
| Surge, two banks, wide jobs | 139% | 4 | 10 |
| Surge, wide jobs, a stuttering node | 119% | 1 | 5 |
| Surge, in cells, every router pausing | 147% | 2 | 3 |
| Surge, mixed load, three nodes pausing | 100% | 2 | **Never:** p99 28 to 307 ms, and 13 before |
| The same pauses; the surge never logged in | All that was offered | | 3 |
| A rack of three killed | All | 5 | 8 |
| The same at 80%, 16,000 connections | All | 2 | 8 |
| A rack killed and repaired, two banks, 90%; twice | All | 21; 0 | 3; 14 |
| A rack killed and repaired, another's syncs of 600 ms | 18% | 5 | 12 |
| Every node's syncs 600 ms | None | 1 | 2 |
| A rack killed, every approver's syncs 600 ms, snapshots, 80% | None | 5 | 6 |
| Background jobs, a stuttering node, snapshots | 86% | 0 | 3 |
| Every process frozen, 80% | None | 1 | 16 |
| Every node frozen, 200 customers, 90% | None | 3 | 5 |
| Every node killed | None | 4 | 4 |
| In cells, half the routers frozen, 70% | All | 0 | 0 |
| 10,000 logins at once, which took up to 7.4 s | All | 0 | 0 |
| In cells, mixed load, a rack paused and repaired, snapshots | All | 0 | 4 |
| The same at 85%; twice | All | 22; 10 | **Not settled:** p99 up to 2 or 3 s |

The full rate came back in every trial, and no answer was wrong. But about half missed the 5 s. A surge's share can pass 100% since the peak was measured with only 512 requests in flight, so surges were less than three times the true peak.
At 85% the mixed load is at its knee: p99 was 2 s before any trigger in two further runs. So the last row shows no lasting harm from the trigger, nor rules it out.
Five more surges never began. In three the generator's logins got no reply for 10 s, and in one no operation succeeded, neither of which was traced. The fifth met the limit of 20,000 open files, so at most 24,000 connections were tried.

Small clusters cannot show what needs hundreds of machines. A clearing day on 450 nodes, with this build, failed more and more payments after a rack's loss until its load ended.

## On the last build

Another checker, which had also written none of the product, made [the record](#the-record) twice on `6fc6804c`, with the same faults, drills and judges. Each run took five and a half minutes on twelve shared cores. There were no other tries.

| Seed | Commands | Payments; wide reads; reads of snapshots | Moves | Files, and logs among them, that lost writes | Slowest answer | Slowest report |
|---|---|---|---|---|---|---|
| 3 | 222,681 | 7,422; 350; 3,123 | 433 | 42, 39 | 3.84 s | 0.64 s |
| 4 | 211,010 | 6,124; 330; 3,159 | 374 | 26, 22 | 3.79 s | 0.64 s |

**Every judge passed both, and no tag was left undecided.** No acknowledged write was lost, no answer was wrong, and the feed had each payment once. Each backup was restored as one moment. Every drill was refused, and faults raised no accusation.
Five requests waited over 4 s and then lost their connections. Each had gone to a router whose power was cut, which the judge excuses.

Not tried: the promises with no star, the cases that the first record left out, torn sectors, overload, and the 5 s of recovery. Clients sent under 1,000 commands a second. Nothing here tests the rate of moves, the slow funnel or the full size, and nothing checks that the backup is encrypted.
A later change to how copies are sent, `da7d6eb2`, was not in this build.

# One moment of the whole cluster

> **The data path.** Nodes pause for one round trip, ranges open a snapshot later, and checkpoints read the old values.

Once rules 7 are signed, [routers pause in place of nodes](snapshots-by-epochs.md). The moment is kept as this page says.

**Problem.** A transfer is a debit in one range and then a credit in another. With 100,000 accounts and payments running, five trial balances
out of five were wrong, and a restored backup held 104 half transfers and 43,928 cents that never existed. No clock may be trusted, and the
order of a transfer's legs lives in the client, so markers in the cluster's own messages cannot carry it. Some writes have to wait.
The target was a pause under 250 ms at 450 nodes, with reads going on.

## Fixing the moment

All three designs ran on 450 nodes with 180,000 ranges, on 45 four-vCPU machines, under 30,000 operations a second.

| Design | Made | The command took | Slowest write | Slowest read |
|---|---|---|---|---|
| Freeze and release each range through its log (`d721946`) | 0 of 3 | Over 3.8 s | 1.3 to 3.5 s | 0.4 to 3.6 s |
| Hold and resume each node; then ask the ranges in the map's order (`1fe1d5d`) | 4 of 6 | 2.7 to 3.4 s, or too long | 0.3 to 1.8 s | 0.3 to 2.1 s |
| The same, asking each node about all its ranges together (`239497e`) | 5 of 6 | 3.0 to 3.2 s, or too long | 81 to 211 ms | 89 to 258 ms |

**The first** was the obvious one. A freeze was an entry, a release was another, and a release held only with no write between them, which every
copy could check. But the pause covered two commits in every range. At 64 ranges no one noticed. When the sum was done for 180,000, we let the
pause grow with the cluster, to 1.2 s, and still did not measure. Measured, one router gets through about 60,000 logged steps a second, so the
pause would have needed about 6 s, and a busy cluster of that size could not have been backed up at all.

Sharing the ranges among routers was considered. It divides the router's work, but not the million entries that nodes would have to
log while their clients wait.

**The second** came from asking what the log entries proved. Exactness needs only that whatever precedes a range's opening entry was *sent*
before some instant, and that the entry is *appended* after it. Neither has to be committed, or even done, while writes wait. So a node marks its
copies in memory, and a leader logs the opening when its range is next written. The pause became one message to each node and one back.

We first meant to let only a copy that had led throughout open the snapshot. Among 180,000 ranges some leader is always changing. A mark that
says "no change has reached this copy since the hold" is as true of a follower, and is simpler, since leadership drops out of the argument.

**A wrong guess.** We took the last round for harmless, since no write waits for it. It was worse than any pause. The driver kept 3,700 requests
in flight and sent one more for each reply, so every range's entry had its own packets and syncs, and the network's queues held clients up for a second. In the
**third** version a node gets its 400 requests in one message, and they share their packets to each partner. The round is no faster: the
router keeps half as many in flight, and its core is 45% busy. That is close to the deadline, which the first snapshot after a start missed.
We then let the allowance grow as the deadline neared (`9d3d5f5`). Its only trial was with all 450 nodes on one machine, where every attempt was refused and clients waited for
seconds. We have no run there without it, but sending faster to a cluster that is slow is the wrong way round, so we took it out.

**Reliable at that size.** A fixed limit that a healthy cluster nearly fills is the fault, so the limit now grows with the ranges, and a range that fails is asked
again by itself. Two runs on 30 machines, with 15 nodes on each, corrected us twice:

| Version | Made | Why not |
|---|---|---|
| The longer limit, and more requests at once while replies take under 50 ms (`664cee7`) | 0 of 5 | The router's session had a limit of its own, which no test reached. And links that gather their writes made every reply late, so a round took over 7 s |
| The session's limit grows too, and 150 ms counts as prompt | 5 of 6, in 2.8 to 4.6 s | A node held half a second late, twice. Finding that out from the ranges, and dropping what they had opened, took 6 s each time |

The driver can see a late hold for itself, and before any resume no range can have opened anything. So while a large cluster has time left, it now forgets such an attempt and
pauses again. A scenario with 6,000 ranges tests that; no run at full size has.

Answering before the last round would have made the command quick. But a snapshot would then rest on marks in memory for its first seconds, and
a crash could end one that a client had been given.

**The price.** In the first design every copy checked that no write lay between freeze and release. Now the timing is the leader's word. That is
safe against crashes and altered data, and a leader that runs a hostile program can forge writes anyway. Holding that against a liar would need
followers to refuse an opening entry for which they have no mark, at the cost of more failed attempts. [A later design](an-id-that-proves-its-moment.md) needs neither.

**Checks.** In the simulator, a client steps round a ring of counters in different ranges through different routers, and every snapshot must hold a
whole number of steps. The planted bug `open-after-change` shows that it would notice, in the mode `unsigned`. `scenarios/cuts.rs` takes a range through
a failover, a split and a late resume between the moment and its entry.

## Keeping the moment

| Option | For | Against |
|---|---|---|
| Pin a view of each node's store | Writes cost nothing more | It is lost at a restart, does not follow a move, and keeps a whole node's old tables on disk |
| Keep every version, with a write's position | No lookup before a write | A hot account keeps every balance, and every read pays for versions with no snapshot open |
| **Keep a row's old value at its first change, in the same range** | Failovers, splits, moves and comparisons need nothing new | A blind write becomes two lookups and two rows, on every copy |

The last was built in two ways, against a target of a tenth of the peak rate. Each pair of runs shared a machine.

| Cost of an open snapshot | `values` | `realistic` |
|---|---|---|
| Working out a write reads the old value, and the entry carries it (`7e4a9e1`) | 14%; 18%; 10% | 26%; 27%; 29% |
| **Storing a write notes which row it replaces, and the checkpoint reads that** (`664cee7`) | Disturbed; 18%; 7% | 15%; 9%; 9% |

The first made a blind write two lookups on every copy, one of them perhaps cold, and doubled its entry. Trimming its allocations (`b8e3757`) had changed nothing that we could measure.

The second takes the good half of a pinned view. What lies beneath a write buffer never changes, so the buffer need only note which row is meant, and a small table
of hashes spares most writes even that. To everything above the store the old value is a row at once, so moves and comparisons still need nothing. A snapshot also no longer ends when
a write's old values would not fit in an entry. In a profile the event loop's part is 3 or 4%, and most of the rest is checkpoints and merges that write twice the rows on the
same cores. Only keeping no old values would remove that. Nine shorter runs, made before the nodes had taken their memory, gave 6 to 18%.

**What it cost in care.** An entry no longer says all that it stores. A copy that replays its log over a snapshot's pieces takes the epoch from the range's summary, since the
list's row may be newer. And a purge must leave out the keys of unapplied writes. We argued that pieces are read in order of time, and the simulator found a source
that restarts between two of them.

## The runs behind the manual's figures

### The pause

450 nodes with 180,000 ranges on four-vCPU [separate machines](../measurements/past-performance.md), under 6,000 writes and 24,000 reads a second through
four routers. Six snapshots in a row, as seen by the half of the clients that share a machine with the router that made them:

| 45 machines, at `239497e` | Target | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| First hold sent to last resume confirmed, ms | 250 | 43 | 44 | 46 | 40 | 39 | 38 |
| Slowest write during the whole command, ms | | 211 | 87 | 112 | 81 | 104 | 100 |
| Slowest read, ms | | 258 | 104 | 111 | 101 | 101 | 89 |
| Slowest of either in the 2 s before, ms | | 16 | 60 | 22 | 26 | 34 | 23 |
| `SNAPSHOT CREATE` took, s | | **Refused** at 3.6, its limit then | 3.2 | 3.0 | 3.1 | 3.1 | 3.2 |

| 30 crowded machines, with the longer limit | Target | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| First hold sent to last resume confirmed, ms | 250 | 142 | 237 | 78 | **714; 731** | 206 | 199 |
| Slowest write during the whole command, ms | | 664 | 483 | 375 | 815 | 383 | 557 |
| Slowest read, ms | | 823 | 803 | 619 | 573 | 383 | 520 |
| Slowest of either in the second before, ms | | 185 | 311 | 299 | 195 | 332 | 223 |
| `SNAPSHOT CREATE` took, s | | 4.6 | 3.2 | 2.8 | **Refused** at 10.2 | 3.2 | 3.3 |

Reads are not held, but they share the machines with the last round. No request failed. In the refused command, some node held too late for both attempts, and
the others had ended their pauses. Such an attempt is now given up after 150 ms and made again.

With that change (`6dc6e72`), all 450 nodes ran on one 32-core machine under 5,000 operations a second. Six snapshots of six were made, in 4.1 to 6.7 s. The slowest write during each took
229 to 328 ms and the slowest read 239 to 309, against 3 to 6 ms before it. The change has not been run on separate machines.

### The cost to other clients

`scripts/snapshot-cost WORKLOAD` gives the peak rate of three nodes on six cores, in thousands a second, with a million keys. Each state lasts 20 s.

| Three eight-vCPU machines, one run each, at `664cee7` | No snapshot | One that is new | The same, later | After its drop | Cost |
|---|---|---|---|---|---|
| `values` | 127; 254; 295 | 157; 224; 273 | 189; 191; 273 | 203; 251; 294 | Disturbed; 18%; 7% |
| `realistic` | 150; 158; 167 | 127; 142; 145 | 140; 136; 150 | 164; 149; 156 | 15%; 9%; 9% |

**An open snapshot costs about a tenth, and in some runs nearly twice that, so the target of at most a tenth is missed.** With none open, a write does not look for one.

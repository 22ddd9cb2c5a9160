# Deposits on a loop of their own, and on two disks

> **The data path.** An approver's desk answers deposits whatever its votes do, and syncs them first. Why a write needs three receipts and two disks, and what paces the messages.

**Problem.** While a rack of 450 nodes is out, 30,000 writes a second make 60,000 [deposits](deposits.md). Three things were wrong.

- Nodes shared 24,000 messages a second, so each sent one in 20 ms. With a charter that long, write p99 beside a lost node was 44 ms, where a short one had 3.
- Approvers took deposits on the loop that syncs votes, orders repairs and answers `status`. With one approver down, 100 ms syncs at a second made p99 360 ms. Killing that one cured it.
- They saved the whole depot in the background, less often as it grew: every 4.6 s after a rack's loss, and 37 s after a site's. A power cut took all that they had acknowledged since.

**The limit.** A write must be known to a party that outlasts its depositor, so it costs one round trip, and one sync at the far end.

## Where the depot runs

| Option | Verdict |
|---|---|
| A port of its own | It changes the charter, every firewall and the upgrade |
| One loop, with every sync of votes and blocks made asynchronous | It rewrites voting, and `status` and replays would still hold the loop |
| The depot on a second thread, behind the loop that has the sockets | The sockets' loop is the one that stalls |
| **The sockets stay with the depot, and all else moves to a second thread** | Chosen. No address or message changes |

The two talk only by `Errand` and `News`, so the simulator runs both in one thread, and a scenario can hold one of them up. Each key has a queue of its own at the second loop, of 8 MB at most, since TCP no longer pushes back.

The depot has the same write-ahead log as a node, which syncs once for all that has come. The approver's lists would take two syncs for a record, and share a lock with the votes. To trim the log, the desk logs every parcel again, a thousand deposits at each tick.
Shelving a deposit is two lookups in hash tables. It was some ten in trees, and a copy of the parcel.

Until operators sign the upgrade, the log stays empty and the old file is saved as before, so that an approver can go back.

## How few synced receipts

A later claim by the peer is granted by some [quorum](quorums-that-meet.md). It must be refused, so that quorum must hold an approver that is honest and remembers.

| Against | It takes |
|---|---|
| One lying approver | Three receipts. A quorum of three then has two of them |
| A power cut at all approvers | A disk in every quorum. One is too few, since the other three are a quorum. Two do, unless the other two may go on by themselves |
| Both at once | Three disks |

Three disks would put the slowest of them in every write while one approver is down, and with a shared sync a write can wait for two of its syncs. So an approver answers once, after its sync, and all three receipts are usually from disks.
Only when a sync takes over 4 ms does it first say `Held`, and the node then goes on with two disks and that word.

**What that leaves.** A write can be lost if a node lies, an approver lies, the depositor fails, and a second approver crashes within a slow sync. The last alone used to take up to 37 s.
And if one site has two approvers, and one of the other two is down and the last is slow, writes wait for that disk: one and a half syncs on average, and two at most.

## One sync and one round trip

A node used to sync its own record of a deposit before that could leave, so the approvers' sync would have been a second one.
The record is now synced while the deposit is on its way, and both must be there before the write passes. A deposit still waits if its *entries* are not synced, since it would [outrank the next start's](speaking-ahead-of-the-disk.md).

**A wrong guess.** A follower may keep its acknowledgment for 10 ms, so by reading the leader's deposit waited for the follower's. We changed that, and then saw its test pass without the change: an acknowledgment that comes with a deposit was never kept.

The disk's mark that goes with a deposit now covers its entries, and not that record. So a disk that goes back to the instant between the two, at its node's very last deposit, is not found old. It has lost no entry.

## The pace

| Option | Verdict |
|---|---|
| A share of a fixed rate | It was the fault. A larger one would fill the approvers |
| A fixed number in flight | Over a long round trip they all leave at once, and the next deposit waits for the whole of it |
| **Gather for as long as receipts take beyond their best,** and never while nothing is in flight | Chosen. With room to spare that is no time at all |

Only the last was built. We first capped the gap at the old ration's 20 ms. But one desk takes no more messages than 450 nodes then send, so a slower one would have had an ever longer queue. The cap is now 200 ms. In the scenario, 40 writes take 30 messages while receipts are prompt, and 2 once they take 40 ms.

## Figures

Six nodes on four cores, with data in memory, on a machine whose 32 cores had a load of 60 to 150. So only large differences mean anything. Each cell has two runs' write p50/p99, in ms.

| `tests/bugs/deposits-are-rationed.py` | All well | A node out | An approver down too |
|---|---|---|---|
| Before, 30 members | 1.1/6.6; 1.3/5.6 | 1.5/13; 1.8/6.0 | 1.6/14; 1.7/6.0 |
| Before, 490 members | 1.0/10; 1.1/4.7 | 4.1/47; 22/46 | 2.8/45; 21/47 |
| After, 30 members | 1.6/20; 1.0/5.6 | 5.2/39; 2.2/9.9 | 4.9/55; 2.1/12 |
| After, 490 members | 1.0/7.0; 1.4/6.5 | 2.7/35; 2.8/26 | 2.0/23; 2.3/9.7 |

The ration is gone from the medians. **That p99 at most doubles is not shown:** that held in three of these eight cases, and the script's own test failed in the second run. [A quiet machine](deposits-at-size.md) has since measured it.
In a small cluster the approvers' sync costs about half a millisecond.

| `tests/bugs/slow-approver-beside-lost-rack.py` | A rack lost | And an approver's syncs take 100 ms |
|---|---|---|
| Before | 1.2/4.7; 1.6/6.1 | 1.2/305; 1.7/365 |
| After | 1.7/23; 1.9/6.3 | 1.8/9.4; 2.1/8.3 |

## A lost site

`cargo run --release -p countersign-approver --example deposits` has 300 nodes send one desk all that it can take, over TLS and into a real log. The depot holds 360,000 deposits, and each has a parcel to itself. These are µs of the desk's CPU, on the same crowded machine.

| Deposits in a message | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| For each message, in five runs | 32 to 46 | 45 to 52 | 84 to 108 | 212 to 322 |
| With the message's memory asked for at once, in two | 38, 41 | 36, 47 | 85, 89 | 207, 252 |
| Deposits a second, in those two | 20,000; 24,000 | 72,000; 102,000 | 155,000; 168,000 | 231,000; 293,000 |

So a message with its receipt costs about 35 µs, most of it in the kernel, and a deposit about 3 µs. The log's thread adds 0.1 µs. Half of a deposit's cost is waiting for memory in `Depot::shelve`.

- **A rack's 60,000 deposits a second fit.** They take a fifth of the desk, which leaves room for 23,000 messages: one from each node in 19 ms. With less load, or a quicker core, the gaps shrink by themselves. At that load on such a core, they are about what the ration was.
- **A site's 600,000 do not.** They would take two such cores, and their 15,000 messages half of another. Writes to one range share a deposit while they wait, so it would slow them and not stop them.

What stands in the way is one thread with a packet for each node. Envelopes through one forwarder for each cell would cut the messages fifteenfold and fill the parcels. Dividing the depot between threads by pair of nodes would do the rest. Neither is built, but [a cheaper deposit](deposits-at-size.md) lets one thread carry a site.

# Starved, stuttering and slow-disked nodes

> **Speed and scale.** A starved node beside a lost rack stopped their ranges for as long as the load lasted. In the simulator it now fails no request. **Not met:** 2 s for the slowest, a node with a twentieth of a core, and no failure beside a slow disk.

## The problem

[On 450 nodes](../measurements/450-nodes-in-cells.md), requests failed in bursts with no fault, and 738 failed as the most starved machine was last to leave a lost rack out. On one machine, a node that paused for 50 ms in every 250 set everyone's p99 for good, and syncs of 600 ms beside a lost rack failed 7% of all requests.

The simulator's mode `slow` stages these under 500 requests a second. Its starved node runs a third of the time, in slices of 30 or 80 ms, and would need two thirds. Messages that it has no time for wait in order.

## Causes, from traces

| Cause | Change |
|---|---|
| A mean over 10 s is blind to short stalls, and took 2 s to notice a queue, which by then held 2 s | A node is also judged by the wait of one request in fifty, and by its last four round trips. That must last from 0.4 to 3 s, so that trouble which peers share raises the limit first |
| Peers learnt that it sits out from a ping, which waited in that queue | It says so unasked. That counts as no sign of life |
| It still got every range's entries and promises | A leader sends it none while it is 150 ms behind, or for 3 s after a partner fails, unless the range needs it |
| Each attempt of a router's search asked it for an opinion. Routers took it for down, and their reads then took the log | A search asks it only once a leader has answered. Routers wait 1 s for it, and 1.5 s for an opinion that they cannot get elsewhere |
| A lost rack's repairs all began together | Those that need it begin at random within 4 s |
| **Approvers streamed it every deposit of the peers that went on without it.** Signatures took a third of its time, its links to them were seconds behind, and the grant against the lost peer waited there | A node that is held up a tenth of the time gets only the parcels of peers that it claims, or that no longer claim it |
| [One packet in flight](one-packet-in-flight.md) needed 128 links, which no node has in a cell | It needs 128 members. This is from reading, and was not measured |
| A slow disk's writes outlasted the leader's patience, elections, handovers and the limit for health | Each allows for the syncs that a voter's cost implies. Its range's clock ticks only once a minute, since writes wait for a tick |

Only real processes showed the deposits, since the simulator charges nothing for a signature. A node with a twentieth of a core had not left its lost peer out after 20 s. Afterwards one with a fortieth did so in 3.2 s, under a fifth of the load. That may be [the node that took 60 s](../measurements/everyone-talks-to-everyone.md), whose own records we did not trace.

## What they gained

A build took up to eight minutes, so changes were tried in groups, and **most were not measured by themselves.** Failures are from the loss to the end of the repair, or for 25 s. Seeds drew other clusters from row to row.

| Build | A starved node and a lost rack: failed | The slowest as it begins, s | A slow disk and a lost rack: failed |
|---|---|---|---|
| Before, where pings cost as much as requests, in 90 s | 12,536; 11,024; 4,629; 10,172 | 1.9 to 3.3 | 2,842; 5,798 |
| Tails, sparing, and allowances for disks | 1,231; 889; 0; 323 | 0.7 to 2.2 | 263; 253 |
| The routers' part and rarer ticks, with at least six racks | 0 in five seeds, and 14 in one | 1.0 to 1.9 | 206; 196 |
| Saying so unasked, spread repairs, and waiting for opinions | 0 in eight seeds, whose slowest took 1.5 to 2.2 s | 0.5 to 1.8 | 61; 19 |

The first row is no fair baseline, since its model was harsher. From the third, a lost rack leaves most of the node's ranges another majority, as in a cell. With four racks it cannot carry those that need it. In the last build, the slowest of a few seeds took up to 2.7 s.

| Real processes, on crowded cores, one run each | Before | After |
|---|---|---|
| Pauses of 50 ms in 250: p99 before them and 10 s later, ms | 2 to 8, and 49 | 11 and 19. `health` names the node |
| Syncs of 600 ms and a lost rack: failed, and copies left | 7.0%, and 3 | 2.7%, and none |
| A twentieth of a core, 40,000 a second and a lost rack: failed | 63,609 | 65,184, before the change to deposits. A later run was void, as requests failed before the fault |

## What failed

- **Keeping searches away from a node on probation** ([the patch](starved-nodes.patch)). In six seeds it saved no failure, and it failed requests beside a distant voter. We guessed that the voter missed a hint, and sending that did not help.
- **Sparing any voter that is 150 ms away.** A distant one then never got entries. The limit is now above its own shortest round trip, which creeps up.
- **Letting that creep quickly.** A standing queue then passed for distance, and two of six seeds failed over 200 requests. It creeps slowly while a partner is lost.
- **Sparing beside a voter that is not ready.** The range then had no majority.
- **Having any node on probation stand last.** One that keeps pausing missed its waking moment. Only a slow disk does so now.
- **Holding back every node's parcels.** A failover beside a voter with round trips of 1 s missed its bound, for a reason that we did not trace.

## What stands in the way

- A peer's claim against the starved node lasts 1.25 s after that peer is lost. Only then can the node collect, be granted, and deposit.
- Beside a lost rack, a write takes a slow follower's disk twice, for the entry and for its deposit. An election there takes two more syncs, each of which waits for the one before. That is more than a request's 3.5 s.
- A node that cannot carry the ranges which need it fails their requests until they are repaired.

## A slow disk that was named only now and then

Seed 5 found a node whose syncs had taken 600 ms for 14 s, and which `status` did not call slow. Its figure was the greater of its present wait and a mean over syncs. A slow disk ends few syncs, so the quick ones from before outweighed them: the mean was at most 38 ms after 8 s, and 77 after 14 s, where the limit is 100.
So the figure followed the present wait, and the node was called well for the first 100 ms of each sync. Earlier runs had looked at other moments.

The figure is now at least what both of the last two syncs took, which peers already went by. One slow sync still counts only while it lasts. We did not weigh the mean by time, since peers' limits rest on it too.

## A logged read that no follower would confirm

That failure hid one of seed 6, where all syncs take 400 ms. A leader logged a read, and a snapshot armed the nodes before the entry reached the followers. They got the same result, but rightly gave no confirmation for an unmarked read.
The leader held the reply for 2.7 s. The router asked again after 1.8 s, and the second entry took 1.4 s, which was too late.

A leader now hands a read back once a quorum has matched its entry, with every follower that it hears, and it still lacks confirmations. One liar cannot bring that about beside a sound follower. Our first form waited for silent followers too, and left out the reads that copies compare by digests. Seeds 13 and 18 of `outages` then showed the same fault. Seed 10 showed it for a write, which a follower had worked out in its replay, so writes are handed back too.
Handing all logged reads back at the arming would be sooner, but would also repeat those that are about to be confirmed. That was not built.

## A freeze of the whole cluster

After every process had stood still for 5 s, all 64 writes that already lay in a router's sockets were refused, and none of 64 that came 0.2 s later. The router cannot date that input. Its client may have sent it 5 s ago, and be about to send it again. So this is [the guard against resent writes](timers-of-clients.md), and stays.

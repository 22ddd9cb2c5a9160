# When a node may go on without a peer

> **The data path.** Decided once for each pair of nodes, on the node's own evidence. Also a flooding liar, and a slow voter beside a lost one.

**Problem.** A copy backs no answer until the third copy has promised the same history. So it needs a rule for when to stop waiting.
A rule that is too slow makes every failure an outage. One that a liar can trigger lets it fork the range, since two honest
copies that have left each other out each take the liar's word. The code is `data/liveness/src/alone.rs`.

All figures are from debug builds on one crowded 32-core machine, so only the differences mean much.

## What puts a peer out

| Option | Verdict |
|---|---|
| The existing `hears` | No. A pre-vote or a router's hint cuts its wait to 150 ms, one closed link ends it at once, and so does shunning. A liar can cause all of them |
| Pings unanswered for 400 ms, or two links failing in a row | Chosen. The 200 ms of listing to routers run inside the 400, not after them |
| No listing after a refused connection, since the process is dead | It would keep a kill at its old cost. But a firewall or a proxy refuses too, while the peer still answers reads |
| A peer that sits out consents, marks itself unmet, and is left out at once | The first design. It needs a state in every copy, and a meeting that lists ranges. Listing it for 200 ms like a silent peer needs neither, and a node that is stopping can afford the wait |
| A stalled disk sits out | Built, and taken out again. A liar's entries can stall a disk, and such a node can still note. Routers then had to take leases from nodes that they count as down, or every read took the log |
| Probation sits out | Only its part for the event loop and the network. Any node can start probation with `Unreached` |

Two nodes that are both slow wait for each other. If each ignores the other's questions, only the lower id goes on.

**After its own failure** a node waits until two approvers miss the peer, or for 5 s. The design counted a failure until the two next met.
With 450 nodes a pair pings every 45 s, so one 200 ms hitch would have slowed every failover for that long. It now lapses after 5 s,
by when a peer that had left the node out would have said so.

**Being cut off from everyone is the node's own failure.** The design missed that. Such a node would have put all its peers out, and a liar that reached it
first after the cut would have had both failures from one. So a node that lists a peer also pings the last three that answered, and
counts nothing against anyone while none does. Our first test of this was "no answer from anyone for 400 ms", which is true of
a large idle cluster for most of its first minute.

## Failover

`countersign-faults failover --faults kill,pause,isolate --runs 6`: the time until each of 600 ranges has acknowledged a write, as the median and the worst in ms.

| One node of 6 | Before | With promises and this rule |
|---|---|---|
| Killed | 89, 118 | 288, 310 |
| Paused | 387, 396 | 557, 583 |
| Cut off | 393, 573 | 538, 748 |

A kill costs the 200 ms of listing. A pause costs the full 400 ms, where a router's hint used to shorten it. Both now stall all the node's ranges, and not only those that it led.
A clean stop takes about half a second longer, since the node waits until its peers have left it out.

## A liar must not cause the second failure

We gave a test a node's key, and had it flood one peer in a cluster of six, beside 64 KiB writes. **It worked.** Pings on twelve links made the victim's turns 10 ms long,
its round trips 40 ms, and its mean wait 25 ms. It sat out within 5 s, and three peers went on without it. Requests for the map and 19 MiB batches did the same.
With three nodes nothing showed, since the one honest peer's cost rose too, and slowness is judged against peers. No tactic made a node *silent*.

| Under the flood of pings, for 8 s | Peers that left the victim out | Its round trip, ms | Writes, of 9,600 with no flood |
|---|---|---|---|
| As it was | 3 | 41 | 3,300 |
| Only: waits do not count while a peer takes over 15% of the loop | 0 | 33 | 4,100 |
| Only: a peer's share of a turn is 2.5 ms, not 10 | 0 | 6 | 9,300 |
| Only: a link between nodes reads a burst for each ms of the last turn | 3 | 22 | 6,900 |
| All three | 0 | 9 | 8,500 |

Each row is one run. The shorter share is not enough by itself, since one huge message takes 60 ms however small the share is. Charging such a message
several times over was rejected: an honest peer's pings would wait behind the debt. When links hold too much memory, the fullest *key* now loses a link, which we did not manage to provoke.

**What a liar can still do.** False `Witnessed` messages make the victim recover without end, which stops the ranges that the two share, but parts no one. Filling a network card is beyond what a node can ration.
`verify/faults/tests/faults/floods.rs` keeps nine tactics. It once failed at a load of 100 on 32 cores, where a node that no one flooded was put out too, so it raises the priority of the nodes' loops.

## A slow voter beside a lost one

With one rack lost, a node that runs for 60 ms between pauses failed hundreds of requests. We guessed that sending it entries while it was silent would be the cure. With that
and a longer wait at the leader, a scenario failed 124 of 600 requests, against 104 before. Each waking moment was being wasted in four more ways:

- Its peers had shut it out, and dropped its acknowledgments until witnesses had recorded its return. This was the largest.
- It never found the lost node silent, since each of its pauses restarted that wait.
- Its peer did not stand for election while it heard no majority.
- The router looked for leaders only at its next tick, and would not seal an old write for a leader that had lately been slow.

A peer is now *expected* through a silence of up to 2 s, if it came back from another in the last 10 s without a closed link. Waiting for every first silence instead would
turn the first 2 s of a real loss of two copies from refusals into unknown outcomes.

| 12 nodes, 150 clients, 12 s: failed requests | Before | After | Slowest after |
|---|---|---|---|
| Pauses of 0.5 s | 344, 384, 265 | 0, 0, 0 | 2.2 s |
| Pauses of 0.9 s | 331, 381, 144 | 0, 0, 4 | 3.5 s |

The four came with the machine's load at 90. All that is slow is the first three seconds, in which the pausing node waits for approvers to miss the lost one.
A node that runs for only 20 ms in every 900 still fails requests for several seconds.

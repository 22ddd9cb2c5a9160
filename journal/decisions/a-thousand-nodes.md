# Toward a thousand nodes

> **Speed and scale.** What reading found for 1,000 nodes and a million ranges, a rack's loss among 210 nodes, and the questions that only separate machines can answer.

## 210 nodes on one machine

One history had never run at this size. `NODES=210 scripts/rack-loss` ran on a quiet 32-core AMD EPYC guest, with 84,000 ranges and 20,000 operations a second. No answer was wrong.

| Build, and where its data lay | Failed | Slowest request | p99 before, and in the repair | 8,400 repairs |
|---|---|---|---|---|
| `e75b8b9b`, on one disk | 0 | 1.44 s | 9 and 733 ms | 18.7 s |
| `e75b8b9b`, in memory | 0 | 1.34 s | 7 and 187 ms | 12.3 s |
| `da730e4e`, with [a window of moves](a-window-of-moves.md), in memory | 0 | 1.37 s | 7 and 313 ms | 5.9 s |
| `da730e4e`, on one disk | **6,558** | 11.7 s | 2,015 and 9,372 ms | 28.5 s |

In the last run the host was crowded: its guest waited 842 s for cores, and p99 was 2 s before any fault. In the repair everything stood still for about 10 s, and we infer that the one disk stalled. One run cannot say how much of that is the faster repair's doing.

**The start has about 38,000 elections beyond one for each range.** We took that for a fault of size, but the share barely grows: 25% with 6 nodes, 42% with 36, and 44 to 47% with 210. Two nodes work together only once each has recorded the other's start, and pairs do so in no particular order.
A range elects a leader as soon as any two of its voters have met. One time in three those lack the voter that should lead, which then takes over. All but a few hundred of these elections are over within seconds, and none followed under load. Waiting for the third voter would slow every start, so we left it.

Both runs on disk ended with an alert against the honest coordinator. [That is partly mended](../bugs/command-log/stalled-log-blames-coordinator.md).

## What reading found

A lost node now holds up every range with a copy on it, until both other voters have missed it. So the time that this takes matters more than it did.

| Found | Done |
|---|---|
| Timeouts grow by the peers' lag times the cluster's size. At 1,000 nodes a lag of 60 ms made each wait 2.1 s, and a failover has two in a row | They stopped growing at about 450 nodes, and [now do so sooner](a-full-network.md) |
| A router told one voter that its leader was lost. In a large cluster the other began to miss it only at the election | **Left.** Telling both (`db1b416f`) made a scenario too slow, in which a voter restarts beside a lost one. We took it back, and have not traced why |
| "Two racks" of silent nodes was the number 32, beyond which timeouts stretch. At 1,000 nodes that is under one rack | It grows with the cluster |
| A router took 16 steps of handshakes in a turn. Under load its turns take 50 ms, so 450 links would take about 4 s, and it would complain of nodes that it had yet to dial. That may be why cold routers failed requests | Handshakes get a share of a long turn |

The two changes of timeouts have tests. No change has been timed by itself, and the last row has no test and was not reproduced.
We also thought of dialling every node at a router's start. But a node that starts later would then be taken for down and complained of, and go on probation.

Left as they are: a range remembers 256 routers' threads, which is enough for 3 million a second at 25,000 each. A snapshot of a million ranges may take 87 s. Routine pings reach each peer every 200 s, so only traffic and the approvers find a failure.

## Questions for separate machines

[`scripts/full-size`](../../scripts/full-size/README.md) runs them. It was rehearsed with 16 nodes on one host, all but its profile and its count of packets. Its probe of the bare network is now in Python, so it may read a little higher than before.

1. **Does a rack's loss fail no request, and take under 2 s, at 1.5 million a second?** Each wait stretches by 16 round trips and 12 times the nodes' usual cost. One machine has no such round trips.
2. **Are there under 100 elections in 20 s?** [The cause](leaders-stay-put.md) is inferred, and needs hosts of unequal speed. Compare the count of slow nodes with the elections.
3. **Do routers that restart under 800,000 a second fail nothing?** Run `step restart`, and a load at once.
4. **What do promises and leases add?** [We expect](cold-links.md) 0.4 to 0.7 packets an operation. A lease lasts 150 ms and is renewed at 75, so with longer round trips reads will wait for leases. Look at `reads_asked_again` and `reads_through_log`.
5. **Does a gap on each link help where tunnels are the limit?** One trial there said yes, and ours on one machine said no. Switch between no gap and a gap of one round trip, on routers alone and on nodes too, every few seconds under one load.
6. **How often does a slow host sit out?** Each time counts as a failure of its copies, and tells all its peers.
7. **Do 18,000 repairs take under 20 s?** The window's pace depends on round trips.
8. **Does a snapshot take under 5 s?** On one machine the nodes' cores limit it. With 450 nodes the driver's window should.
9. **Can 100,000 transfers a second be a part of the load?** Each holds its locks for three writes, which take a hundred times as long here as on one machine.

Two runs on three-core machines answered none of these cleanly, since some machines could not carry their packets. So we asked them again with five cores for each three nodes, and 48 routers. [The answers](../measurements/450-nodes-again.md) are mostly no.

## Questions for 1,000 nodes

One machine holds about 450 nodes at a hundredth of the load, and has no network. So these need separate machines: 200 of eight cores with five nodes each, 54 for routers and two for control. More than 256 machines would delay the first packet on each idle path.

1. **Do 1,000 nodes and a million ranges start, and serve?** Half a million links have never been opened at once.
2. **Does a rack's loss fail no request, if the machines have packets to spare?** We expect about 19,000 packets a second on each at 600,000 operations and 20,000 transfers, and the last machines were full at 25,000.
3. **Do its 75,000 repairs all end, with no notice against a sound node?** The fix for the 17 that stood still has not run at size.
4. **Is a snapshot made under that load,** now that [the pause may be longer](reads-and-snapshots-in-one-order.md#what-the-records-showed)?
5. **Do routers that restart on a healthy cluster fail nothing?** All earlier restarts came after a rack's loss.
6. **How near to 3 million a second does it get, and what stops it?** We expect packets to, at about half of that. With [one packet in flight](one-packet-in-flight.md), bare round trips should stay under a second even then.

Each router has one thread. A second would double its links, and so nearly its packets. [The answers](../measurements/1000-nodes.md) are yes to the first, and mostly no to the rest.

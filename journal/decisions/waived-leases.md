# Going on at once without a killed node

> **The data path.** A router waives its leases for a node whose link closes, and nodes act on that without waiting for a tick. A kill costs a few round trips again, and not 0.75 s.

**Problem.** With `kill -9` of one node under load, the slowest requests took 0.6 to 0.8 s. On `5afc9e75` they took a few milliseconds. [The design](going-on-alone.md) explained only 200 ms of that.

**Where the time went.** `scripts/node-loss` showed two waves, of 240 and 750 ms.

| Wait | Cause |
|---|---|
| 200 ms | The dead node's peers list it until routers' leases have run out |
| Up to 120 ms, partly within those | They notice at a tick, ping at most every 100 ms, and stand for election at another tick |
| Up to 600 ms | A read waits for the lease of a node that is down but has lately given one, which was meant for a stalled disk. Its timeout is three times the leader's slowest answer, and the first wave had just raised that |

The earlier measure missed the last one, since it timed only writes, on connections of their own. We had also blamed writes, which only stood behind those reads in their pipelines.

## Options for the 200 ms

| Option | Verdict |
|---|---|
| Take a refused connection for death | Unsafe. A firewall refuses too, while the peer goes on answering routers |
| Shorter leases | More packets all the time, and reads would wait for leases on slow links |
| The node recalls its leases, and routers confirm | Safe, but a round trip more, and two new messages |
| **Routers waive them unasked** | Chosen. A router sees the link close as soon as the nodes do |

A lease exists so that a router knows when the third copy may have gone on without an answerer. A router that *waives* its leases for a node assumes that it has, and asks the third copy if that node should answer after all. It says so in its next requests for leases, which it sends at once.
A node goes on as soon as every session that may hold a lease has waived it. One that is silent, or still hears the peer, costs the old 200 ms.

**What the 200 ms also did** was to ride out a reset link between two healthy nodes, which must not leave each other out. So a node still needs its own evidence, which is two failed links and an answer from someone else. And at least one router must have lost its link too. No node's word counts.

**Not by ticks.** For 200 ms after a link closes, a node looks at every turn. A liar can close its link at will, so that is rationed.

A pause or a power cut closes no link, and still costs 400 ms.

## Results

`scripts/node-loss`: six nodes, 20,000 operations a second with Zipf keys, four fifths reads, every answer checked. The builds took turns on eight cores of a crowded machine, with their data in memory. The quiet benchmark machine was not free. No request failed.

| Build | Slowest request in each of three runs, ms |
|---|---|
| `5afc9e75` | 199, 91, 93 |
| `da730e4e` | 754, 774, 680 |
| With waivers, and that day's other changes | 117, 92, 45 |

The three changes were not timed one by one.

**A mistake in measuring.** We first used the realistic workload, and saw 15 to 34 ms. But then the unmended build did as well in some runs, which it cannot if the lost node has any traffic. That workload does not spread its keys over all the first ranges, so we discarded those runs.

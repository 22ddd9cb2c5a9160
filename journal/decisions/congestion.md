# Congestion that feeds itself

> **Speed and scale.** Retries that do not feed on themselves.

**Problem.** On one machine, 450 nodes were ready in under half a minute. On ten separate machines with 45 nodes each and no
clients, they were still not healthy after three and a half minutes (`b13893a`). Late heartbeats had nodes declared dead and
revived, which ordered 65,000 moves. Nobody was accused, but nothing suggested that it would end.

Our machines' tunnels drop packets beyond some tens of thousands a second, and loopback never does. Every repeat that the
system made on a fixed timer therefore became part of the load that had caused it. One node per machine would have far more room,
but any network can be full for a moment, and a cluster must come out of that by itself.

## What we tried

Each row is one cold start, and includes the changes above it.

| Change | Nodes on a machine | Result |
|---|---|---|
| A minute before a death, so that no move is ordered (`ac8fccb`) | 45 | Not healthy after 115 s. 2,600 dials a second and 51,000 orphaned sockets on one machine |
| A budget for pings (`7cea29f`) | 45 | Not healthy after 100 s |
| A budget for redials, and silent links are reset (`691eccc`) | 45 | Not healthy after 100 s. The orphans were gone, and a machine still sent 60,000 packets a second |
| Fifteen machines, started 4 s apart | 30 | The same traffic built up as they joined |
| Recovery and elections repeat later (`8efa1b0`) | 30 | Quiet after 25 s |

We guessed moves, then pings, then handshakes, and each was real but not the cause. Only then did we count one node's messages
by kind: 1,900 a second were notes between copies, against 200 pings and pongs. After a start each of its 1,200 copies asks
the other voters what it may have forgotten, and it asked again every 300 ms. We should have counted first.

We did not run the last change without the others, so we do not know that the redial budget is needed.

## Why these rules

| Rule | Instead of | Because |
|---|---|---|
| A link that opens earns two redials | A longer back-off for each peer | After a partition the rate doubles with each round of handshakes, so healing stays quick |
| Repeats wait 20 ms longer for each silent peer beyond 32 | Doubling each copy's own delay | A node knows within a second that hundreds are silent. A lost rack or two slows no failover |
| With over 128 partners, a silent node is asked more rarely (`7c950c1`) | The sender's budget alone | One swamped machine looks to everyone else like 30 silent nodes, and 420 of them kept it swamped |

The last rule also mended a failover. A paused rack's kernel acknowledged 60,000 pings a second, which slowed the rack that
shared its machine, and the slowest request took 3.1 s. With the rule it took 1.2 s.

## The repair flood

| 450 nodes on 15 machines, 15,000 operations a second, one run each | Repaired after | Clients meanwhile |
|---|---|---|
| All 18,000 moves start at once | 66 were left after 29 s | p99 of 2 to 4.5 s; 2,291 errors |
| 1,500 start each second (`2568f02`) | 14 s | p99 near 60 ms, and 570 ms in the worst second; no errors |

With 150 nodes the unpaced flood ended in 5 s, at a p99 of about 1 s. We gave up that speed. Copies of a real size take a
minute or more anyway.

## What is left

With 30 nodes on a machine, one machine stayed swamped for over 70 s in one of two starts after the last change. We did not
find what sustained it. It did not happen in any start with 15 nodes on a machine, or fewer.

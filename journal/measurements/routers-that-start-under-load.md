# Routers that start under load

> **Speed and scale.** No request failed in 16 starts on one machine. The failures at 450 nodes came while warm routers failed requests too, so they show no fault of a start.

On 450 nodes, all routers were restarted and given 800,000 requests a second. [Three such trials](450-nodes-again.md) failed 290, 459 and 2,045 requests.

## What the records of those trials show

| | A | B | C |
|---|---|---|---|
| Requests that failed after the restart | 0.004% | 0.009% | 0.04% |
| With warm routers and no fault, at 1.5 million a second | 1.2% | 0.5% | |
| Ranges that were short of a healthy copy | 2,242 | 3,912 | 3,763 |
| Nodes that a peer left out | 5 | 50 | 53 |
| Elections | 125 | 1,412 | 3,352 |
| The bare network's slowest round trip between nodes, s | 0.4 | 1.9 | 2.9 |

Each restart came after a rack's loss. In A, 86 ranges had no majority at one point. No warm router was given the same load on the same cluster, so the trials cannot tell a start's failures from the cluster's.

## On one machine

A router was killed and started again, every second time with its folder emptied. The generator began as soon as the port took a connection, with no warm-up, and ran for 4 s. Everything shared eight cores, with data in memory.

| Nodes | Ranges | Offered, thousands a second | Trouble | Starts | Failed | The slowest write, s | The same with a warm router |
|---|---|---|---|---|---|---|---|
| 60 | 24,000 | 20, 60 and 120 | The cores were full from 60 on | 6 | 0 | 1.4 | 1.0 |
| 150 | 30,000 | 30 | | 2 | 0 | 0.4 | 0.7 |
| 150 | 30,000 | 30 | Ten nodes paused | 2 | 0 | 0.9 | 1.3 |
| 12 | 6,000 | 100 | Ranges were splitting | 2 | 0 | 0.2 | 0.2 |
| 12 | 6,000 | 100 | A rack paused past `dead_after` | 2 | 0 | 0.7 | 4.0, during the repair |
| 12 | 6,000 | 100 | And every approver killed | 2 | 0 | 0.4 | 0.3 |

**So nothing was changed.** We had guessed that a router with an old map would park requests until it ran out of room. It refused up to 14,000 redirects that its map did not allow, but got the map in time.

## Not tested

This machine's kernel cannot delay or drop packets. A new link takes about four round trips to its first answer, and a router counts those as the node's silence. After 1.3 s it complains, which can make a sound node hand over its ranges. One lost `SYN` on a slow network would be enough, and 48 routers dial over 20,000 links.
The next trial at size should restart the routers before any fault, just after a warm run at the same rate, and count elections in both.

# Where requests wait, on 450 nodes

> **Speed and scale.** Busy keys set the peak, and then the slowest machines. It rose from 2.25 to 2.9 million a second. A rack's loss fails 309 requests, where it failed 6,024. Snapshots are made. **Transfers through 32 banks overload one node from 30,000 a second.**

## The questions

They are about the few starved machines among 186, and about packets between machines.

1. The peak fell from 3.15 to 2.33 million a second. Do requests wait for slow nodes, for slow forwarders, or for leases?
2. Why do routers that start into the full load fail requests?
3. Do failures during a rack's repair come of the build or of the machines?
4. What do 100,000 transfers a second cost there, and is a snapshot made beside them?

## Method

It is that of [the last run](450-nodes-forwarded.md#method), on three sets of machines, for 71, 70 and 71 core-hours. Trials lasted 5 or 6 s and ran in sequence, so a twofold difference in p99 is noise. Times are p50/p99 in ms.
[A patch](where-requests-wait.patch) has the switches, and has each router count, once a second, what its requests wait for and at which node. No answer was wrong, and all 479,960 recorded writes read back right.

| Set | Build |
|---|---|
| A | `899da59d` |
| B | And [convoys](../decisions/convoys.md), a first pace for [moves' steps](../decisions/a-racks-repair.md), and the first changes for busy banks |
| C | And snapshots by epochs, steps that fall with the square of a loop's lateness, and longer rounds on full machines |

## Steady load

| | A | B | C | C, with longer rounds | The limit |
|---|---|---|---|---|---|
| Single requests at 1.5 million | 40/148; 44/163; 40/171 | 53/253; 56/198 | 44/180; 46/155 | 46/230; 48/279 | The skeleton: 18/71 on A, 21/68 on B, 20/68 on C |
| Packets; µs | 1.3; 122 | 1.3; about 125 | 1.35; 121 to 124 | 1.26; 116 to 118 | 1.2; 27 |
| The peak, millions a second | 2.25 | 2.55; 2.56 | 2.71 | 2.93 | Over 5 |
| Failed there | 1,726 | 586; 1,359 | 332 | 1,006 | |
| With one thread in each router | 2.86 | 2.99 | | | |
| On direct links | 2.10 | | | | |

On C, a read at 1.5 million spent 36.5 ms on the network, which includes forwarders and each loop's wait to read its socket. It spent 3.8 waiting for the second copy, and 1.0 in its router's queue. A write spent 35 on the network, and 29 being replicated and synced.

**What old requests wait for.** On A it was [busy keys](../decisions/convoys.md). On B and C it was nodes on the few machines that have under a tenth of their time idle. Their loops run for 0.3 of the time and wait for a core for 0.6, as the tunnels come first. A starved forwarder held up to a quarter, or three quarters with one thread, and leases a tenth at most.

**Longer rounds.** A loop that waits for a core for two fifths of its time now lengthens its rounds, up to 16 ms. In one pair of starts that gave 8% more at the peak and 4% less CPU, for 2 ms of the median. p99 was worse. Two machines lost over half of their time to their host in the later trials, so we cannot tell why. We kept it, since the one rack's loss that went well had it.

**One thread still peaks higher.** Each thread has its own session, messages and leases, and hardly any message carries two requests. With three threads a node gets 2.1 messages for each operation. But with one, a single request takes 219 ms at the peak, against 75.

**Rejected: [routes in levels of sixteen](routes-in-levels.patch).** Finding a key's range took 11 to 26% of a router's own instructions' time with them, and 14 to 24% without. The share is highest just after a start, so the cost may be the host's paging, and not the cache.

**Routers that start into the load** failed nothing in the one trial, so question 2 is still open.

## A rack is cut off at 1.5 million a second

One run on each set. Triples are seconds from the cut, for half, 90% and the last.

| | A | B | **C** | The limit |
|---|---|---|---|---|
| Lost peers left out, by machine | 0.9, 1.0, 1.3 | 0.9, 1.0, 1.7 | 0.9, 1.0, 1.7 | About 0.5 |
| The last death | 11.1 | 11.0 | 11.2 | 10 |
| **18,000 repairs are in the log** | 17.6, 19.2, 28.3 | 17.4, 18.7, 25.2 | 21.7, 23.9, **25.8** | **10.5** |
| Failed until the deaths; in the repair | 0; 6,024 | 0; 4,076 | **162; 147** | 0 |
| The slowest request, s | 4.7 | 4.5 | 4.1 | |
| Single, in the repair | 51/857 | 61/777 | 65/412 | 20/68 |
| *Nodes' machines, up to the 90%:* computing | 22% | 23% | 22% | |
| Sending: the product's kernel time; tunnels, kernel threads and what no process shows | 12%; 40% | 12%; 39% | 11%; 39% | |
| On disk; taken by the host; idle | 2%; 6%; 19% | 2%; 7%; 18% | 1%; 5%; 21% | |

A's load ended 2 s before its repair did.

**It was the build.** On A and B every failure came in the repair, at three or four slow machines. Their loops went from 0.29 of a core to 0.42, which they did not have. A floor of four steps a tick was that much. On C the floor was one.

**Why the last were last.** On C, one slow machine was in 18 of the last 30 moves. The early failures came beside two machines of which the host took 57%.

## Transfers

They go between 4 million customers and 32 banks, beside plain requests that make up 1.5 million. The busiest bank has a sixth of them.

| Set; transfers a second | Transfers' time | All failures | In |
|---|---|---|---|
| A; 100,000 | 1,539/3,528 | 196,507 | 6 s |
| B; 100,000 | 1,206/3,360 | 176,596 | 6 s |
| B; 50,000 | 501/3,200 | 48,311 | 5 s |
| C; 30,000, with two snapshots | 279/2,764 | 57,508 | 24 s |

Each time, most old requests were at one or two nodes, whose loops ran for 0.5 to 0.63 of the time and waited for a core for the rest. We take those for the busiest banks' leaders. If so, 5,000 payments a second cost one 0.27 of a core, or 54 µs each, and it has no more to give. Routers then take it for down, so its other ranges fail too.

## Snapshots

Both were made on C, beside those transfers, at the first attempt. The pause is the routers'.

| Seconds | Inviting, arming, the pause and proving | Plain requests that failed meanwhile | Transfers that did |
|---|---|---|---|
| 5.2 | 0.33, 0.37, 0.11 and 4.1 | 0 | 1,301 |
| 13.4 | 0.32, 0.56, 0.12 and 12.2 | 4,248 | 33,314 |

Transfers also failed between the two, so we cannot say what the snapshots added.

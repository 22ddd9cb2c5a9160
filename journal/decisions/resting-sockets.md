# Letting streaming clients' sockets rest

> **Speed and scale.** A router served a quarter of its streaming sockets in each turn. That cost the nodes' loops a tenth more CPU, and did not raise the rate within 10 ms. So it was taken out.

## The problem

Mixed traffic, sent one by one on 128 connections, kept 10 ms only up to 0.7 of the last release's rate. The router's two threads were over 90% busy, half of that in the kernel.

**The first guess was that fewer system calls would mend it. That was wrong.** These are percents of a core at 220,000 a second, from one profile each, with data in memory.

| | Sending | Receiving | TCP's acknowledgments | The router's own code | Writes' median, ms |
|---|---|---|---|---|---|
| Every ready socket in each turn, as it was | 86 | 15 | 20 | 56 | 3.5 |
| A socket is written just before it is read | 81 | 16 | 16 | 65 | 4.5 |
| Turns 2 ms apart | 52 | 13 | 24 | 57 | 6.3 |
| Turns 0.5 ms apart, and each socket written and read every 1.9 ms | 62 | 13 | 7 | 56 | 5.6 |

Half of the calls cost two thirds as much, since each request is still a packet that the kernel must take in and free. On loopback a third of sending is for waking the client. So 0.4 of a core costs 2 ms, of only ten.

The time goes elsewhere. A turn served all 64 of its thread's sockets, at some 15 µs each, and a node's answer waited for the end of that. A read that [waits for an owed write](answering-again.md) takes two trips, a [read across tags](reads-across-tags.md) may take several, and a connection's commands for one account go one after another. The slowest requests are such chains, and paid a long turn for each link. In a calm 2 s of one thread, 1,400 commands took 12 to 20 ms from their arrival, but only 170 took that long from when they left the router.

## Options

[A trial build](resting-sockets-trial.patch) changed its switches every 0.4 s, in a random order, under one load. Each figure is the median over those slots of writes' p99, in ms, so it leaves out rare stalls. Three nodes and a router had six cores. The first column is of a crowded machine with data in memory. The others are of an idle guest with a disk, whose host was slow and withheld CPU, so both rates were beyond its limit.

| A socket's rest, ms | Turns in it | 240,000 a second | 180,000 | 230,000 | Nodes' loops then, % of a core |
|---|---|---|---|---|---|
| None, as it was | | 11.7 | 76 | 29 | 228 |
| None, but written before it is read | | | 110 | 29 | 236 |
| 0.9 | 3, each with all that are due | 10.0 | 186 | 33 | 238 |
| 0.9 | 2 | 11.6 | | | |
| 0.9 | 4 | 9.4 | 50 | 17 | 249 |
| 1.2 | 4 | | 66 | 21 | 252 |
| **1.4 or 1.6** | **4** | 9.0 | 148 | 18 | 251 |
| 2.2 | 6 | | 136 | 30 | 246 |
| 2.2, or 1.4 in the first column, and replies over 6 ms old leave at once | 6 or 4 | 9.5 | 35 | 20 | 248 |
| 1.2, and all replies leave at once | 4 | | 77 | 19 | 241 |
| 1.2 or 0.9, with nodes' turns 0.3 ms apart | 4 | 9.0 | 65 | 20 | 244 |

The middle column is noise. A rest alone gains little, because a busy thread then finds every socket due in each turn. The bound on each turn's share is what counts.
[An earlier trial](the-tail.md) bounded a turn at a fixed count, and collapsed near the limit. A quarter grows with the number of clients, and a resting connection's commands still go on in every turn.

## What it costs elsewhere

The trial build let every socket rest, for 1.2 ms.

| | Without | With | So |
|---|---|---|---|
| 30 nodes at 20,000 a second: median and p99, ms | 3.3, 6.7 | 4.9, 9.7 | Rests need twelve streaming clients for each node |
| Three nodes at 50,000 | 2.4, 4.7 | 2.4, 5.1 | The same |
| Payments from 2,000 connections at 45,000 | 6.9, 15.8 | 6.5, 14.0 | A client that waits for each reply never rests |
| Mixed traffic in pipelines, thousands of writes a second | 77 | 75 | Its 32 connections are too few to rest |

## What else was tried

| At 200,000 a second | Every ready socket | With rests |
|---|---|---|
| Writes' p99, ms | 33 | 25 |
| If one tag's commands did not wait for each other, which is unsafe | 23 | 18 |
| If reads ignored owed writes, which is unsafe | 45 | 21 |
| Both | | 24 |

That run was disturbed too. Neither promise looks like the main cost, so we built nothing to get round them.

A third thread gave 10.2 ms at 180,000 without rests and 9.9 with them, but served only 220,000 of 230,000. Two served them all, though they were up to 2.6 s behind. Those were separate runs on a host that varied, so the default stays.
Batched system calls were not tried. Entering the kernel is under a twentieth of its time here, and the rest is TCP's own work.

## The finished version, and why it went

[The patch](resting-sockets.patch) has it, with its tests: rests of 1.5 ms in four turns. An idle 32-vCPU AMD guest, whose host was quiet this time, ran three builds in turns, three times. Each had a fresh cluster on six cores and a disk, and then 5 s at each rate. The last two rows are one program, with a switch.

| Writes' p99, ms | 140,000 a second | 180,000 | 220,000 | The busiest node's loop at 180,000, % |
|---|---|---|---|---|
| `5afc9e75` | 11.0; 8.8; 9.3 | 10.0; 9.6; 8.3 | 15; 11; 12 | 58 to 64 |
| **Without rests** (kept) | 10.3; 11.2; 12.8 | 14; 12; 20 | 26; 13; 19 | 73 to 76 |
| With them | 8.8; 8.3; 11.4 | 90; 87; 45 | 13; 44; 17 | 82 to 84 |

| By slots: the median p99, and that of all together | 100,000 | 140,000 | 190,000 |
|---|---|---|---|
| Without rests | 7.0, 7 | 7.9, 9 | 13.6, 22 |
| Rests of 1.5 ms | 8.1, 8 | 9.0, 14 | 12.0, 33 |
| Of 1 ms | 7.3, 8 | 8.3, 10 | 11.6, 13 |
| Of 1.5 ms, and replies leave at once | 7.8, 8 | 8.6, 11 | 13.3, 21 |

**The median over slots had misled us.** Rests help in an ordinary moment, but only at rates where 10 ms is lost anyway. And nodes get smaller batches, which leaves them less time to spare. That is the likely reason for the three bad runs at 180,000, which we did not trace. Rests of 1 ms look better, but had no whole runs.

## What bounds it

At 180,000 a second an operation takes 26 µs on that guest, against the release's 24. The router's threads are about 95% busy in both, so they do not explain the difference. The busiest node's loop does a quarter more work than the release's.
Twice the release's rate would leave 17 µs with all six cores full, and the router alone takes 9 to 10. Rests are worth another trial once the nodes' cost for a small batch has fallen.

# A router's threads follow its load

> **Speed and scale.** A router takes another thread while one is full and has long turns, and gives it up afterwards. Connections change threads between two requests. The spare threads are gone.

## The problem

The number of connections [chose the threads](spare-threads.md), since a connection stayed with its thread. So 1,000 busy clients got two threads on a router's own six cores, and at most four on 32. And eight light ones woke two threads, which costs them an eighth once [links are shared](shared-links.md).

## The rule

A thread's share of a core cannot choose, since it fills its core with short turns at any high rate. The length of its turns can, since requests wait for those.

| | |
|---|---|
| Before any load | A thread for each 16 clients, up to a third of the cores and at most four. A pool can become busy at once, and growing takes 0.2 s a thread |
| One more | A thread has run for 85% of 0.2 s, with turns of 1 ms. Beyond a third of the cores, the turns must take 4 ms if under 2.25 cores are idle, and one core must be |
| One fewer | For 3 s the others would have been under 70% busy, or all turns took under 0.2 ms. Beyond a third of the cores, 2 ms is short enough if no core is idle |
| At most | Two thirds of the cores, and 16 |

Times are those for which the thread ran. So a router that gets no core takes no further thread.

**The first rule ignored idle cores, and failed.** Beside three nodes on six cores, it took four threads for 128 connections at 110,000 a second. The median write then took 11.1 and 10.5 ms, against 6.8 and 6.6 with two, on a crowded machine.

## Measurements

A 32-vCPU AMD guest ran one program three times, with [switches](shared-links.patch) for the old router: its own links, two or four threads as before, and neither prefetching nor [first touches](first-touches.md). Three nodes had six cores and a disk, the traffic was `realistic`, and most trials took 1 s. The host withheld 7 to 10% of the CPU time. No request failed.

| Thousands a second | Before | After | Threads after |
|---|---|---|---|
| Eight clients | 11; 9; 10 | 12; 13; 13 | 1 |
| One client's median write, ms | 1.4; 1.7; 1.9 | 1.4; 1.2; 1.5 | 1 |
| 128 connections at 160,000: p99, ms | 26; 20; 19 | 15; 90; 11 | 2 |
| The peak of 16 pipelines | 207; 198; 220 | 185; 216; 211 | 1 |
| The peak of 2,048 connections | 129; 127; 146 | **122; 122; 121** | 4 |
| The same from three generator threads, for ten | 144; 118; 172 | 139; 124; 100 | 4 |
| 512 connections, and the router on 12 cores of its own | 138; 148; 147 | 184; 176; 96 | 5 to 7 |

So a few clients gain a quarter, and a router with free cores mostly a fifth or more. The peak of 2,048 connections is lower by 4 to 17%. An earlier and quieter comparison of the links alone had it higher, and we did not find which is right.

**The second rule failed too.** It still grew on turns of 4 ms with no core idle, and went to eight threads in a cell on 12 cores. Under `realistic` the router then took 35 to 39 µs an operation, for 29 or 30. The host withheld a fifth of the time there, so those trials' p99 of 16 to 1,000 ms shows nothing, for either router or for a lower `CROWDED_SHARE`. The last rule, which also lets the first threads come sooner, was not timed.

**Prefetching** the next two connections took the router's own time from 0.53, 0.44 and 0.50 of its kernel time to 0.42, 0.41 and 0.45, with 2,048 connections on a crowded machine. That is about 1 µs an operation.

## What a move must keep

| Promise | How |
|---|---|
| A pipeline's order, and its replies | A connection moves only while it is owed nothing. One that streams is left unread until then, for 0.2 s at most, and that counts toward its requests' time |
| A write that got `UNKNOWN` never lands after the connection's next | That rests on one session's floor, so such a connection never moves again |
| The change feed has its writes in their order | It carries its router's highest stamp along |
| A removed user, and a stop | It goes by way of the gateway's thread, and is checked when it arrives |

Logins, watches and open transactions are part of the connection. Cursors were shared already.

**A fault on the way.** Each node's window kept the share that it had when its thread began, so spare threads never divided it. It now follows the threads in use.

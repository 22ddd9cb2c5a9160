# A router's threads follow its load

> **Speed and scale.** A router takes another thread while one is full and has long turns, and gives it up afterwards. Connections change threads between two requests. The spare threads are gone.

## The problem

The number of connections [chose the threads](spare-threads.md), since a connection stayed with its thread. So 1,000 busy clients got two threads on a router's own six cores, and at most four on 32. And eight light ones woke two threads, which costs them an eighth once [links are shared](shared-links.md).

## The rule

A thread's share of a core cannot choose, since it fills its core with short turns at any high rate. The length of its turns can, since requests wait for those.

| | |
|---|---|
| Before any load | A thread for each 16 clients, up to a third of the cores and at most four. A pool can become busy at once, and growing takes 0.2 s a thread |
| One more | A thread has run for 85% of 0.2 s, with turns of 1 ms. With under 2.25 cores idle, the turns must take 4 ms |
| One fewer | For 3 s the others would have been under 70% busy, or all turns took under 0.2 ms. With under 1.25 cores idle, 1.5 ms is short enough |
| At most | Two thirds of the cores, and 16 |

Times are those for which the thread ran. So a router that gets no core takes no further thread.

**The first rule ignored idle cores, and failed.** Beside three nodes on six cores, it took four threads for 128 connections at 110,000 a second. The median write then took 11.1 and 10.5 ms, against 6.8 and 6.6 with two, on a crowded machine.

## What a move must keep

| Promise | How |
|---|---|
| A pipeline's order, and its replies | A connection moves only while it is owed nothing. One that streams is left unread until then, for 0.2 s at most, and that counts toward its requests' time |
| A write that got `UNKNOWN` never lands after the connection's next | That rests on one session's floor, so such a connection never moves again |
| The change feed has its writes in their order | It carries its router's highest stamp along |
| A removed user, and a stop | It goes by way of the gateway's thread, and is checked when it arrives |

Logins, watches and open transactions are part of the connection. Cursors were shared already.

**A fault on the way.** Each node's window kept the share that it had when its thread began, so spare threads never divided it. It now follows the threads in use.

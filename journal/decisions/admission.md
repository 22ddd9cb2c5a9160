# Admitting payments by measured delay

> **Routers and commands.** A command across tags waits in its router, with no lock, until its nodes have room.

## The problem

With no fault, 16,000 connections with one payment each got 38 to 465 payments a second, where 1,024 got 10,400 to 13,100. After a rack had been away for 12 s at 60 to 80% of the peak, 0.02 to 4% was served half a minute later. Only stopping the load ended it.

A lone small command skips the router's [line of connections](router-overload.md), and a thread could begin 65,536 transactions. They queued at the nodes with their locks held. The router then refused their later steps as if those were new work, leaders named their locks, and they began again. One router restarted 3,100 a second and recovered 1,300, for 2,200 commands.

**The limit** is the uncontended peak, less the cost of refusing. A refusal needs no node: the router reads the command, plans it and writes an error.

## Options

Six nodes and two routers shared four to six cores. The first four rows are from a trial with switches, in two runs each.

| | 16,000 connections, a second | Verdict |
|---|---|---|
| Unchanged | 89; 23 | |
| Later steps are never refused, and `Finish` is sent again | 468; 435 | Right, and far from enough. Kept |
| A thread begins at most 512 | 10,302; 11,926 | Dead ranges fill it: the others' p50 went from 12 ms to 1,753 |
| The same, with those queued apart | Their p50 was 6 and 10 ms | One slow node still fills it, and 512 is too few for long links and too many for 100 threads |
| One window for all nodes, by delay | Simulated only | A starved node's own payments fall by half, and their refusals take 3.5 s in place of 0.9 |
| **A window for each node, by delay** | 8,320 beside a peak of 10,325; 7,034 beside 7,355 | Chosen |

## The design

**Steps are counted, and not transactions.** A payment that waits for a slow node would otherwise take room at its healthy nodes too. A step that will only be sent in a later round is counted as *expected*, or a full home would let its whole queue go at once.

**The window follows the delay.** Each answer changes it by `target / time taken - 1`, between -0.5 and 1. The target is twice the least recent time, and 20 ms. We first meant to use Little's law, with the window as the answers of the last target's length. That grows without bound when a router takes all its answers in one turn.

**The least time must not drift.** Under a standing queue it would follow that queue up. So after a period in which most steps were late, the window aims at a quarter of the target for a moment. Periods go by the date, so all routers drain together. At first every period began so, and over 160 ms links p99 was 720 ms at 60% of the peak, against 340.

**A step that later ones have passed no longer counts.** It waits for a lock or a dead range. A full lane lets one command through every 20 ms, to find that out.

**A command for a range that is down only probes,** as before, which costs nothing. It now goes back to the gate when the range answers. At first a doubted range had no lane, and the probed commands passed the gate all at once.

**How long to wait.** A closed loop that needs under a second is never refused. Past that the limit falls with the share that is served, to 330 ms at three times the peak. Then it rises again, to 1.75 s. By arithmetic, 50,000 clients that resend at once would be refused over a million times a second under a limit of 40 ms. With counts for each lane, refusals took 860 to 1,760 ms in simulation, since a command passes several lanes. With one count for the thread they take 420 to 780.

Serving the newest first would end a backlog's effect at once. But it refuses some clients of a closed loop that first-come would all serve, so it was not built.

## What fed on itself next

**Hints.** With steps queued, leaders named locks just as they were freed, and the router checked each: 13,363 recoveries beside 40,000 payments. It now heeds a hint of its own ended transaction only if that comes again 400 ms later. A like run with busy customers went from 10,416 to 1,007. Over long links about half remain.

**Waits for locks.** In simulation, with four legs and a third of them among 50 customers, the windows were quiet and 300 to 400 attempts of each router waited for each other. Few restarted: they stood in chains. The [lines](a-backlog-of-payments.md) did not catch them, since a home is no claim, and a head drops its claims after 100 ms.

Now the keys of a blocked attempt are *jammed* for 600 ms, and all commands that name one share a line. Cells give payments served in 3 s at three times the load. The nodes could do about 1,400. Some have two seeds.

| | Served | Normal again afterwards |
|---|---|---|
| Windows alone, queuing 40 ms | 47 to 420 | No |
| Windows alone, 20 ms | 620 | No |
| One line, whose head leaves after 100 ms as others do | 688 | No |
| It stays, but keys are jammed only while an attempt is blocked | 585 | No |
| They stay jammed, queuing 40 ms | 647; 481 | Nearly |
| **The same, 20 ms** | 1,150; 953 | Yes |
| The head stays for 1 s in place of 500 ms | 992; 1,396 | Yes. But a stuck key holds its line for as long |

An attempt is blocked only if its node has answered later steps. By time alone, a slow node would jam every bank that it leads. Commands for a tag that has been stuck for 450 ms have a second line. A line's head also takes no more tags than the windows hold together. Half of that, or their median or least for each node, gave 973 to 1,305, which is no clear gain.

On real processes with Zipf customers, built for debugging and on a crowded machine, the peak was 3,508 without those lines and 4,053 with them. In deep pipelines it was 1,549 and 3,464. Those are single runs.

**Watches.** Such commands cannot run together, and so had no line. With two of 20 busy keys each, 128 clients got 425 a second, and 8,000 got 52, beside 794 `UNKNOWN`s. They now take turns for each jammed key: 599 and 633, with no `UNKNOWN`.

## Other shapes

Closed loops that resend at once, in single runs of a debugging build on a crowded machine. The last two rows are after the change for watches.

| Served a second | 128 clients | 8,000 |
|---|---|---|
| `MGET` of 100 keys | 2,835 | 1,311 |
| `MSET` of 20 keys; of 100 | 273; 91 | 642; 80 |
| `EXEC` with two of 50 busy keys | 509 | 1,899 |
| `ADD`s to 20 accounts that stand at their floors | 505 | 1,662 |
| `MGET` and `MSET` of 50 busy keys | 342 | 967 |
| `WATCH` of a busy key, then `EXEC` | 3,228 | 6,331 |
| `EXEC` with two of 20 busy keys and a watch | 599 | 633 |

## A full node and its bystanders

One full node made a router stop reading all its clients. Unread input does not show where it will go, but a connection's last commands do. So one that has sent nothing to a half-full node for 2 s now skips the line. While such connections are served, each other kind of reading gets 0.3 ms of a turn in place of 50.

One user flooded a tag whose nodes shared a core, and wrote pipelines to other nodes through the same thread. Their p99 went from 7.5 ms to failures before, and from 19.6 ms to 31.3 after, in a debugging build. The two parts were not timed apart.

## The result, and its price

The same commit ran without and with all of this, in turns, on a quiet 32-vCPU guest. Six nodes and three routers shared six cores. Each load ran for 2 s.

| Thousands a second | Before | After |
|---|---|---|
| A lone payment's p50, in ms | 2.2; 2.5; 2.3 | 2.5; 2.6; 2.1 |
| Even customers, 1,024 connections | 10.5; 13.0; 15.4 | 10.6; 11.7; 14.7 |
| Its p99, in ms | 187; 141; 132 | 243; 272; 207 |
| **Busy customers** | 10.6; 10.9; 11.7 | **8.4; 7.9; 10.3** |
| Its p50, and p99, in ms | 42 to 46, and 485 to 598 | 28 to 31, and 397 to 494 |
| **Those through one bank** | 23.4; 22.2; 23.6 | **16.6; 17.3; 21.3** |
| Busy customers in deep pipelines | 5.4; 4.8; 5.9 | 6.4; 5.7; 5.8 |
| Plain reads and writes | 154; 187; 214 | 168; 174; 213 |

So closed loops of busy customers lost 10 to 29% of their peak. The likely causes are the bound on a head's tags, and the one line for jammed keys: wide transactions run one after another, so their width is their rate. Neither was timed alone on a quiet machine. Without that bound the scenario above serves 463 and is slow to recover, so it stays.

Then 49,800 connections offered three times the new peak for 8 s, and 16,600 went on at 60% of it.

| | Served, of the peak | 5 to 9 s afterwards |
|---|---|---|
| Even customers | 81% | No failure. p99 of 389 and then 156 ms |
| Busy customers | 70% | No failure. p99 of 1,589 and then 1,270 ms |
| Busy customers again | 50% | **A fifth to a quarter were still refused,** with a p99 of 3 s |

**A jam can therefore outlast its overload.** A wide head is itself blocked by other threads' heads, which keeps its keys jammed, and the line may serve less than is offered. It no longer collapses, but this is the next thing to mend. That load was not run without the overload, so it may be slow at that rate anyway.

## Tests

The scenarios in `transactions/overload.rs` have real nodes that take a fixed number of writes in each tick. Without the gate and the lines for jams, four were seen to fail. The one with ranges down passes without them, and guards against a plain cap.

## Left open

- Wide transactions of different threads still meet at their busiest keys. With busy customers, the slowest 1% of served payments take 2 to 3 s during an overload, and so do some refusals.
- Deep pipelines of busy customers got 72% of their peak at three times the load.
- A wide `MGET` is decoded and divided before it is refused, which is likely why that load halves.
- A node that can serve only 200 steps a second still gets a queue of a second or more, since each thread may have eight.
- Commands of one tag are still bounded by bytes and not by delay. A connection that sends to a full node and to others waits for both.
- A closed loop whose commands wait for over a second is now refused. It used to wait for up to three.

# The stalls under payments were the generator's

> **Speed and scale.** `bench` began its schedule before its 2,000 connections had logged in, and a busy router took seconds to work that backlog off. It now connects first. Processes also enlarge their table of descriptors at their start.

**Problem.** From 45,000 payments a second, p99 was 60 to 350 ms in this build and in `5afc9e75`, though both peak above 70,000.

## Wrong guesses

We suspected a checkpoint, a new segment of the log, or a lock. On a shared machine `perf` recorded each system call and switch of three nodes and a router for 25 s.
It found no turn of a loop over 14 ms, and one stall of 220 ms in which all three logs waited 60 to 70 ms for `fdatasync`, twice running. That looked like the answer. But other programs were writing to that disk.

A quiet machine said otherwise. Each cluster served 5 s at each rate, after 0.5 s of warm-up. The first row was traced at its last two rates.

| Writes' p99, ms | 20,000 | 30,000 | 45,000 | 60,000 |
|---|---|---|---|---|
| On a disk | 25; 6.0; 5.0 | 104; 8.3; 227 | 281; 897; 424 | 963; 1,065; 844 |
| With merges in the idle class | 4.6; 4.6; 4.5 | 6.5; 5.6; 5.1 | 299; 377; 228 | 705; 363; 432 |
| With all data in memory | 93; 4.5; 4.1 | 24; 6.4; 5.1 | 324; 301; 235 | 383; 639; 291 |

No request to the disk took over 2 ms in the worst moments. The trials served *more* than they offered, and the slow requests came first. So the backlog was older than the measurement.

## The cause

The last of 2,000 logins came 0.3 to 0.8 s after the schedule had begun, on the shared machine.

- **Linux doubles a process's table of descriptors as it fills.** Once there is a second thread, each doubling waits for an RCU grace period, and so does every thread that needs a new descriptor. `perf trace` showed all of the generator's threads in `socket` for 15 to 60 ms, again and again.
- A router gives logins 1 ms of each turn, so that strangers cannot slow its users. The first connections brought the backlog, turns grew to 10 to 20 ms, and by our reading the other logins crawled.
- The router's threads are about 90% busy at that rate, so half a second's backlog lasts for seconds.

## What changed

| Change | Why |
|---|---|
| `bench` makes its connections, and waits up to 5 s for their logins, before its schedule begins | A trial is about a steady load. A longer warm-up would only have hidden most of it |
| Nodes, routers, approvers and `bench` enlarge the table to 32,768 before their second thread | A node met the same wait when its 64th, 128th or 256th file or link was opened, and its log needs a descriptor for each segment. It costs 256 KiB |

**This makes the servers no faster.** It corrects the measurement, for the last release as much as for this build. Earlier figures from short trials at a fixed rate with a thousand connections or more are too low.
The second change was not timed by itself.

**Not shown.** The table above was not measured again with the mended generator, so other stalls may lie beneath these. The stalls of 280 to 420 ms on aged data, at a low rate, have [a page of their own](../measurements/tracing-the-stalls.md).

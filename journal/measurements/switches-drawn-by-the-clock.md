# Each change to the write path, by itself

> **Speed and scale.** Separate runs differ by 20%, which hid every change. Switches that flip every 50 ms inside one run show them to within a few percent.

## Separate builds showed little

Twelve builds, each with one more change, ran only writes for 3 s, three times. Four clusters ran side by side on a quiet 32-vCPU AMD guest, with data in memory. These are the first and the last.

| Thousands a second | Before | With early entries, and all changes below but `Clock` and the promise to the leader |
|---|---|---|
| Peak, 64 ranges | 228; 180; 209 | 209; 215; 223 |
| Peak, 1,200 ranges | 139; 114; 163 | 204; 122; 147 |
| 512 in flight, 64 ranges | 112; 108; 109 | 122; 129; 128 |

The builds in between gave 183 to 286 in the first row, in no order.

## Switches

[A trial build](switches-drawn-by-the-clock.patch) has 21 switches. Every process sets them from a hash of the wall clock's present 50 ms, so all agree. Each node logs its loop's CPU, its writes and their time to commit for each such slot.
We took out slow drift by the three slots on each side, and fitted the logarithms by least squares. An effect that outlasts a slot, such as that of a bundle's room, is understated.

The table has the percent more CPU for a write when the change is **undone**. These runs were on a crowded machine. `costs` is a router and three nodes in one thread.

| Change | Real, 512 in flight | Real, peak | The same, 1,200 ranges | `costs`, 64 ranges | 1,200 | 15,000 |
|---|---|---|---|---|---|---|
| Standard error | 1.8 | 0.9 | 3.3 | 1.4 | 1.1 | 2.6 |
| Prefetch copies (against none) | 11.3 | 5.0 | 25.4 | 6.9 | 28.3 | 24.8 |
| Ask for a copy twice | 2.1 | 0.9 | 4.2 | 0.6 | 4.8 | 6.0 |
| Prefetch while applying | 2.7 | 8.1 | 5.4 | 1.7 | 0.6 | 2.1 |
| Prefetch a write's cached row | −2.6 | 1.8 | 1.3 | 0.2 | −0.6 | −0.1 |
| Read cached rows, and not prefetch them | −2.6 | −1.0 | 0.7 | −1.1 | −0.9 | 1.9 |
| Calls that do not settle | −1.3 | 0.2 | 5.8 | 3.1 | 2.4 | 2.2 |
| One call for a sync | −3.0 | 0.6 | 3.7 | −1.7 | 0.7 | −6.8 |
| One record for a turn | −3.7 | 0.3 | 4.3 | 0.1 | −0.3 | 4.1 |
| Bundles with room | −3.4 | 1.9 | −4.3 | 2.1 | −1.8 | 1.8 |
| Values' buffers used again | 4.8 | 0.2 | 1.8 | 2.9 | 1.5 | −3.0 |
| Applied rows swept together | 0.6 | 2.2 | 3.3 | 1.8 | 2.0 | −4.9 |
| `Clock`: not read to ask for a stall | 5.1 | −0.6 | 0.7 | 2.1 | 2.7 | 3.3 |
| POLYVAL | 1.3 | −0.1 | 1.7 | −1.0 | 0.6 | 2.3 |
| Early entries | 2.4 | −1.5 | −7.4 | −6.8 | −5.7 | −6.8 |
| The promise to the leader | 2.1 | −2.6 | −3.1 | −0.7 | −0.2 | 0.9 |

Only the prefetches are well beyond the error. The last two cost CPU and buy time: in `costs`, where a sync takes one turn, a commit takes 16% and 19% longer without them.
The real runs leave out the router and the log's thread, where the seal and the one record should also save.

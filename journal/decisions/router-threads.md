# A router's threads

> **Routers and commands.** Workers for sockets, and one thread for the cluster. **Later reversed.** [Identical threads](identical-threads.md).

## The problem

A default cluster has one router, and its one thread was the limit: 94 to 98% busy under pipelined clients, and 100% under
unpipelined ones while the nodes idled at a third of a core. Benchmarks hid that by starting two or three routers, but a stock
client is given one address. Unpipelined, 74% of the thread's time was in the kernel, mostly on clients' sockets.

## Options

- **Less work for each command** (`3527ec0`): no queue for a lone command, one buffer for a read's keys and values, no copy of
  a large reply. It was kept, but on a busy machine its gain was within the noise. It cannot help with system calls.
- **More routers by default.** It costs no code and is a little faster, but helps only clients that spread themselves over ports.
- **Several whole routers behind one port.** Not built. Each would keep and verify its own map, and send nodes smaller batches.
- **Threads for clients only** (`dbe694f`, chosen). One thread keeps the map and the links, and trades batches with the others.
  `--threads 1` is the old design.

Three nodes and the routers on six cores, thousands a second. One run each, on a machine that was busy elsewhere:

| Routers x threads | 32 connections, 128 deep | 512 connections, 1 deep | 16 connections, 1 deep |
|---|---|---|---|
| 1 x 1 | 276 | 49 | 23.9 |
| 1 x 2 | 325 | 68 | 22.1 |
| 1 x 3 | 288 | 113 | 22.5 |
| 2 x 1 | 362 | 103 | 23.1 |
| 3 x 1 | 352 | 139 | 24.9 |
| 2 x 3 | 332 | 130 | 20.9 |

## Result

`dev`'s one router on six cores, in three alternating runs of 2 s on an idle 32-vCPU AMD EPYC guest. Thousands a second, and in
brackets the median for each second of the router's CPU time. The second commit also has faster nodes.

| `countersign bench` | `25dac75` | `92fca88` |
|---|---|---|
| `--pipeline 128` | 433 / 514 / 431 (463) | 563 / 571 / 581 (369) |
| `--connections 512 --pipeline 1` | 80 / 80 / 78 (80) | 154 / 129 / 145 (60) |
| `--connections 5000 --pipeline 1` | 57 / 56 / 59 (57) | 118 / 105 / 105 (43) |
| `--value-bytes 1048576 --keys 200 --pipeline 1` | 0.61 / 0.77 / 0.77 (0.83) | 0.78 / 0.89 / 0.89 (0.77) |

So threads are not free: a command costs the router a quarter to a third more CPU time. The hop also adds two wake-ups, which is
why the first four connections stay on the router's own thread.

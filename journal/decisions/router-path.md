# What a request costs its router

> **Routers and commands.** Workers read in rounds; no shards, and no `io_uring`. **Later reversed in part.** Shards, [after all](identical-threads.md).

**Problem.** At 100,000 realistic operations a second, sent one by one over 128 connections, the router took 18 µs of CPU for each: as much as
the three nodes' loops together. The aim was 5 µs, with no one thread as the limit.

Half of it was the kernel, on clients' sockets: a read, a write and often a wake-up for every request. The rest was flat, and made of misses in the
processor's caches. The same traffic in deep pipelines costs 5 to 7 µs on the same machine, which is about what is left if system calls are free.

## Designs

The losers are in `b930ec2`, behind `TRIAL_` variables. Three nodes and the router shared six cores of an 8-vCPU guest, whose host withheld up to a tenth of its time.
Clusters stayed up and took turns for 3 s each. Compare only within a block. The latencies there are mostly the host's, so they rank little.

| At 100,000 a second | Router's CPU, µs an operation | Reads' p50, ms | Their p99 |
|---|---|---|---|
| Two workers that read whenever a client has sent | 18.0 / 17.3 / 17.2 | 4.3 / 5.7 / 3.9 | 16 / 23 / 13 |
| The same, in rounds up to 2 ms apart | 15.3 / 15.6 / 15.2 | 6.5 / 8.1 / 6.2 | 23 / 23 / 17 |
| *On a second machine, all with such rounds* | | | |
| Two workers | 16.0 / 14.6 / 15.5 | 4.5 / 3.4 / 4.7 | 27 / 9 / 11 |
| One worker | 13.7 / 14.3 / 13.9 | 6.4 / 7.5 / 6.9 | 13 / 36 / 15 |
| One thread for everything | 9.9 / 9.6 / 9.8 | 26 / 9.6 / 32 | 146 / 47 / 97 |
| Two shards, each with its own sockets, map and links | 13.0 / 13.8 / 12.4 | 3.5 / 4.4 / 2.6 | 12 / 17 / 6 |
| Two workers, with `io_uring` for each round's reads and writes | 15.6 / 13.8 / 13.8 | 4.7 / 2.7 / 2.0 | 21 / 12 / 11 |
| *At 110,000* | | | |
| No rounds | 17.7 / 17.8 / 17.6 | 4.0 / 4.5 / 6.1 | 42 / 72 / 27 |
| **Rounds up to 1 ms apart** (close to what was kept) | 16.5 / 16.3 / 15.8 | 7.0 / 5.1 / 6.5 | 19 / 13 / 14 |

**Rounds** wait only where waiting saves calls. The gap is 20 µs for each read of the last rounds that found its client still owed a reply, which is
1.3 ms at most for 64 connections. Clients that wait for each reply, or for each pipeline, cause none. Replies do not wait for a round once their
connection has them all. We began with 50 µs, which saved a little more and added 2 ms to the median.

**Shards won on three nodes, and were not kept.** They took a tenth to a sixth less of the router's CPU, which is a twentieth of the whole, and no thread of
theirs is a limit. But each has its own link to every node. In a large cluster packets on nearly idle links are [the limit](gathering.md), and four shards would send up to four times as
many. We did not measure that. Each would also keep and verify its own map. A small cluster can have the same design by running more routers with `--threads 1`.

**`io_uring` did not pay.** It replaced up to 64 calls by one. In a later run of five turns it took 13.4 to 15.0 µs against 13.7 to 14.6, and at 60,000 a second it took more.
Entering the kernel is under a twentieth of the kernel's part. The rest is TCP, which over loopback also runs the receiver's half. It would have needed unsafe code.

These changed nothing that we could measure:

- Giving the router's own thread no clients.
- Passing values to workers in one buffer, so that no thread frees another's memory.
- Sleeping through a round's gap.
- Not holding a link's writes for a round trip.
- Reno in place of BBR.

## Less work for each request

`d486e18` made these changes together, so none has a figure of its own.

- Requests lie in a slab, whose last freed place is still cached. They used to lie in a ring as large as the worst burst, where every new place was cold. A session's queues start
  again from their first place when they are empty.
- A request that can start at once is not queued first, and a lone result is not listed first.
- `MGET` sends one command for each run of keys that share a tag. It used to make one for each key, which the lane then put together again.

**Reads that race writes** were not worth a design. They are under 0.5% of operations while the cluster keeps up, 1 to 2% at its peak, and up to 10% only once requests queue for
hundreds of milliseconds.

## What is left

The 5 µs were missed. In the same hours the router began to seal writes and to key its fingerprints, and that used up the gain. At peak `e05b21a` with thin LTO took 4.2, 8.2 and 8.1 µs
as the host grew busier, and a build from before all this, with full LTO, took 4.5, 8.2 and 8.0.

With requests that come one by one, every one is a packet, and the kernel's part stays near 8 µs at these rates. Only a longer gap lowers it, and that
spends the same 10 ms that the nodes need. The thread that talks to nodes takes 3 to 5 µs an operation on that guest, so one router ends at 200,000 to 300,000 a second there.

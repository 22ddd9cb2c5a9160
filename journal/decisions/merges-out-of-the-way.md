# Keeping merges out of the way

> **Speed and scale.** Tables are freed in small steps, and a small store's oldest run is rewritten less often. The idle class gained most, but starved I/O, and was taken out.

**Problem.** Stalls, and not CPU, set the rate that keeps p99 within 10 ms. An earlier study found that most of the slowest writes overlapped a slow sync, and that loops lost their cores for 3 to 7 ms. Its trial of `SCHED_IDLE` gained 1.3 times, but could starve a checkpoint.
It gained nothing from `nice` 19, short slices, direct writes, or deleting no tables.

## What each change gains

Three nodes with 1 GiB and a router shared six cores of a quiet machine. Clients sent 180,000 operations a second one by one, 40% of them writes, on a million skewed keys. Each trial took 12 s on a fresh cluster, and the variants took turns for three rounds.
[A patch](merges-out-of-the-way.patch) has the switches and the scripts. Each row below the second adds one change to the second.

| | Writes' p99, ms | p99.9 | Kept |
|---|---|---|---|
| Before | 16.5, 15.9, 18.9 | 25, 23, 27 | |
| The idle class | 12.5, 12.9, 14.5 | 22, 19, 57 | No |
| Tables are freed 2 MiB at a time | 12.0, 11.7, 10.5 | 17, 17, 15 | Yes |
| The oldest run is merged once the others equal it, not at a half | 12.8, 10.2, 9.9 | 20, 13, 13 | Within a minute of the last such merge |
| All tables bypass the page cache | 13.0, 13.8, 13.4 | 19, 21, 21 | No |
| No table is ever deleted | 21.0, 19.6, 12.5 | 57, 50, 20 | No |

**The earlier study's test of deletion misled us.** Deleting nothing is worse than deleting at once, probably because every table then needs memory and blocks that the guest has never touched. So it could not show what deleting costs.
The file system is mounted with `discard`, and removing one table took up to 9 ms.

Part of the fourth row's gain is work put off beyond the trial's end: merges took 0.1 to 0.2 µs of an operation, against 0.5. By arithmetic a third of the writes into the oldest run is saved for good. The price is space. A small store under writes that come flat out may take twice its live data for a minute, where it took one and a half times.

## The idle class

| Option | Verdict |
|---|---|
| The threads stay in the class | They get 0.3% of a busy core. Writers then stall, and so does a loop that needs a lock which they hold |
| A new thread for each step, idle or not | It needs no privilege, but a step that starves halfway cannot be helped |
| They yield often | An earlier trial gained less. The kernel still takes their core for busy when it wakes a loop |
| **They enter for each 512 KiB of work, and a watcher takes them out** | **Chosen** |

A thread commits, and looks at the loop's lock, outside the class. It stays out once something waits for its work. The watcher looks every 15 ms, and only while a thread is in. If one starves, the class is closed for 60 ms, doubling to 4 s, so a saturated machine behaves as it did before.
Leaving the class takes a privilege, which a systemd unit grants by `LimitNICE=+0`. A process that lacks it never enters.

## Why the idle class is off

**We had thought only of cores.** Linux derives a thread's I/O class from its CPU class unless one is set, and `mq-deadline` serves idle requests only when it has no others, or after 10 s. The watcher does not see a thread that waits for the disk.
[On aged data](../measurements/aged-data-against-the-release.md) syncs took up to 5.6 s. A probe beside four readers confirmed it: its median sync took 0.7 ms, 8.4 in the idle class, and 0.9 there with `ionice -c2`.

The cure is one call of `ioprio_set` in each such thread. The project has no unsafe code, and the `ioprio` crate brings an old `nix`, so that choice is open. The other two changes were measured only with the class on.

**It has since been deleted,** and [a patch](merges-out-of-the-way-idle-class.patch) brings it back. We tried it once more on a quiet machine, with the whole cluster under `ionice -c2` in place of that call. These are three runs of 5 s, beside another cluster that made them noisy.

| Writes' p99, ms | Without | With |
|---|---|---|
| Mixed traffic at 130,000 a second | 9.9; 124; 10.4 | 12.2; 10.6; 11.8 |
| At 180,000 | 11.5; 30; 13.1 | 23; 13.2; 10.0 |
| Payments at 20,000 | 25; 6.0; 5.0 | 4.6; 4.6; 4.5 |

That shows no clear gain, and does not refute the earlier one: the router's threads were over 90% busy under mixed traffic, and the generator had [a fault](stalls-under-payments.md). A cleaner trial was prepared, and not run.
Against it stood an unkept dependency, a privilege, and up to 45 ms of waiting for a starved thread's lock, none of it tested again on aged data.

## The CPU of merges

In a profile of aged payments merges took 31% of a node. A third of that was the handling of rows: each key of over 46 bytes was allocated, each value counted a reference, and both passed through five iterators. A merge now borrows each row from its block.
That has no switch. In two profiles on a crowded machine a merged KB took 7.0 µs before, and 5.4 to 6.5 after. LZ4 is now the largest part. Its faster mode made tables 7% larger for no clear gain.

A checkpoint walked the whole buffer once for each of six spaces. It now walks only the chunks that have the space's rows.

# The log on `io_uring`

> **Speed and scale.** Rejected: on ext4 a submission blocks for as long as the disk hangs, and the form that cannot block is a thread again. `RWF_DSYNC`, no gap and a short slice did not raise a rate either.

## The problem

Each sync is handed to the log's thread and back. Syncing in the loop had gained 1.3 times with data in memory, but a hung disk would hang the loop, which must go on answering pings and handing its ranges over.
A ring seemed to give the first without the second.

**The limit.** The disk has a write cache and no forced unit access, so a sync is two trips to it, and something must wake between them. Only the two hand-offs can go. With data in memory they and the log's thread take about 8 µs of an operation's 103 in a cell.

## The designs

[The patch](the-log-on-a-ring.patch) applies to `3ecd5b3c`, and switches between them while a cluster runs. With a ring the loop encrypts and submits any batch that fits the present segment, and the thread still begins segments. Segments were already zeroed, reused and written past the page cache.

| | |
|---|---|
| Thread | Today's: `pwrite`, then `fdatasync` |
| Linked | A write and a sync, linked in the ring. The kernel gives each sync to a worker thread |
| Inline | One write with `RWF_DSYNC`, issued within the loop's own system call |
| Async | The same with `IOSQE_ASYNC`, so that a worker issues it |

## A hung disk hangs the submitter

A C program submitted such a write every 0.7 s, on Linux 7.3 and an ext4 with a journal. Its disk was a loop device, whose backing file system we froze for 2.5 s while another file's creation was being synced.

| The longest submission, in two runs | ms |
|---|---|
| Inline | **2,211; 2,209** |
| Async | 0.1; 0.1 |

By our reading a direct write updates its file's time, and ext4 waits for its journal to do so, even when it is asked not to wait. Linked issues its write in the same way. So only async keeps the promise.
Our first try found nothing, since its journal was not committing. The disk on which we measure has no journal, so no benchmark would have shown this.

## Speed

A quiet 32-vCPU AMD guest with one virtual disk ran each design for 2 s, in a random order, on each of two fresh clusters. The build had thin LTO. No answer was wrong. Times are a write's median, and the worse p99 of reads and writes, in ms.

| | Three nodes on six cores, `realistic` at 150,000 | Without the gap | A lone write | 16 nodes on 12 cores, at 60,000 |
|---|---|---|---|---|
| Thread | 3.4/7.2; 3.3/7.8 | 3.4/20; 2.6/5.7 | 0.92; 0.88 | 6.3/14.7; 6.6/14.8 |
| With `RWF_DSYNC` | 3.4/7.2; 3.4/7.2 | | 0.91; 0.83 | 6.5/15.5; 6.5/15.7 |
| With a slice of 0.1 ms | 3.3/7.1; 3.4/8.0 | | 0.90; 0.84 | 7.0/15.9; 6.9/14.1 |
| Linked | 3.7/13.0; 3.7/8.1 | | 0.86; 0.88 | 6.9/19.1; 6.0/11.0 |
| Inline | 3.4/7.7; 3.3/6.3 | 2.7/17.5; 2.5/5.8 | 0.90; 0.80 | 4.7/9.5; 5.7/11.5 |
| Async | 3.3/8.1; 2.8/7.4 | 2.7/10.4; 2.8/6.5 | 0.81; 0.84 | 5.9/11.6; 5.4/9.5 |

Three nodes' cores spent 29 to 34 µs an operation in every row. Without the gap they synced about twice as often, for up to 0.8 ms less at the median, and had the two worst p99s. So the gap stays.

**The cell's gain is partly borrowed.** With `RWF_DSYNC` in a ring, a kernel worker does the flush on the core that takes the disk's interrupts. On our other guest of this kind that is core 31, which was idle and not among the cluster's twelve. So that work was neither counted nor queued.
We did not repeat the trial with the interrupts on the cluster's cores. That is the next thing to do, for anyone who wants async's 4 ms on a crowded machine.

With rounds of 4 ms and 3,300 operations a second for each node, as at full size, latency was the same in all. The cluster's cores spent 86 and 96 µs an operation with the thread, and 81 and 93 with async, apart from that worker.

## Why async is not built

It has as many wake-ups as the thread, and moves two of them into the kernel. Hosts that forbid rings would keep the thread, so there would be two paths to durability. The preloaded library that breaks disks in tests does not see a ring's writes, and would have to emulate them. And it needs `unsafe`.

Two syncs in flight were not built. A batch writes the last block of the one before again, so their writes cannot overlap without a block of padding for each.

# Short turns: views of the store, and counted budgets

> **The data path.** Counted budgets, reads on other threads, and a limit on one command.

## The problem

In 0.2.0 every walk ran on the event loop and counted only live rows. After the oldest 40% of 8 million records were deleted, the
first piece of the emptied range crossed millions of tombstones in one step. A comparison did that on all three copies at once. A
snapshot's first piece took longer than the learner waited for it, so it asked again, for ever. Cold reads had the same shape: only
a command's first key was fetched in the background.

## Options

The first three were weighed on paper only.

| Option | Why not, or why |
|---|---|
| Scans that take a budget and return a place to resume | Right for snapshots and backups, whose pieces may end anywhere. But a compared piece must end at the same key on copies whose tombstones differ, and be hashed at one index. A `RANGE` within a tag must be a snapshot. Each would need its own way to follow the writes made between its steps, and cold blocks would still be read on the loop |
| Compact a span that has many tombstones | A merge can stop at any key but can only begin at the first, so this changes the manifest. It also only shortens the time in which the stall can happen |
| Views made by copying the buffer, or by freezing it | A copy costs up to 128 MiB of work on the loop. Freezing adds a layer for every read |
| **Views from a copy-on-write buffer** | The runs were immutable already. With a persistent B-tree (`imbl`) for the buffer, a view is a few reference counts. Any reading code then runs unchanged on another thread, and is right because nothing moves under it |

So there is one trait, `Rows`, and a read is tried first on the loop behind a meter. If it is cold or dear, the same function runs on
a view. The read-ahead thread and the fetch threads both became special cases of that, and went.

Writes cannot be evaluated on a view: a hot balance would have changed by the time the answer came back. They keep the older trick, in
which a thread runs the command only to warm the caches.

Budgets are counted and not timed, so that the simulator takes the same turns. Its disk counts rows and cold reads for itself. Taking
the bound off scans failed three of the first six seeds. Leaving `ONCE` ids out of the fetch failed three of the first seven.

## What went wrong

**Tombstones first counted like rows.** With bulk deletes in its workload, the simulator failed 6 seeds of 600. Pieces were nearly
empty and many, and a learner earns time by the range's live size. So honest learners were blamed as stalled, and one snapshot outlasted
the log again and again. A tombstone now counts for a sixteenth, and a piece that tombstones cut short earns the learner time once. Then
1,500 seeds passed.

**A listing that no longer blocks can still be too slow.** Within a tag each `RANGE` crossed the whole purge, and enough of them would
fill the threads. The store now remembers gaps. The first version changed nothing in the full-size run, 367 ms and then 460, most
likely because the newest deletes were still in the buffer, which an idle node never writes out. A job that crosses many now asks for a
checkpoint. A pair of listings takes 0.5 to 0.9 s at first, and then under a millisecond.

**I expected the persistent tree to be the cost.** Three nodes, three runs each, thousands of operations a second:

| Load | Before | After |
|---|---|---|
| 80% reads | 725, 820, 744 | 781, 741, 702 |
| Uniform writes | 288, 300, 303 | 327, 287, 285 |
| Postings under `ONCE` | 197, 230, 246 | 181, 190, 178 |

Only postings lost, and a profile had 13% of its samples in reader threads although all the data was in the page cache. The process had
read about a megabyte from the disk, presumably the file system's own blocks, and that counted as cold. A new id always misses the row
cache, so every posting went to a thread. Only the reading threads' counts are used now, and their share fell to 0.8%. The throughput
has not been measured again on an idle machine.

**The fault is hard to stage.** With six nodes or smaller values, 0.2.0 stalled for 0.05 to 0.5 s only: splits by load shared the
tombstones out, or a merge dropped them. With four nodes and 64-byte values it stalled for 0.85 s, just short of the second after which
repair never ends. That is the measured case. The test that runs in CI asks something that needs no size: whether other reads pass a
listing at all.

## Expiry

The sweep went on only while it found expired ids. Under ascending ids it reached the unexpired ones, and then moved a piece at a time,
more slowly than they were added, so it never came back to the start. A pass now always runs to its end. Only old ids that it must keep
count against its rate, so neither writers nor a backlog can outrun it.

## One large command

A write is evaluated and applied whole, and 100,000 keys held the loop for 78 to 229 ms. We first left that alone, since a limit breaks programs that
work today. But dividing an entry means hiding a half-applied one from reads, views and checkpoints, on every copy, and now that followers work each command out
it stalls three nodes. That was not built. A command may name 5,000 keys of a tag, which is mostly 4 to 11 ms for a bystander; 10,000 had measured 8 to 16 on a larger machine.

Reading for relatives found a cheaper way to stall: a delete reads each value to count it, so 1,000 short keys could make the loop read a gigabyte.
Evaluation now stops after 16 MiB of values. It goes by their lengths alone, so every copy stops at the same key.

Bytes are still limited only by the 8 MiB. We timed turns to choose a lower limit, but on that busy machine a single value of 1 MiB took 12 to 72 ms and seven took 12 to 327, perhaps for
first touches of memory. No limit that allows the largest value would have met 10 ms there, so none was chosen.

We expected to need a budget for checkpoints too. With a clock around that step, saving the records of 1,200 copies under 10,000 postings a second through four routers took
0.9 to 1.3 ms, in six checkpoints. So it has none.

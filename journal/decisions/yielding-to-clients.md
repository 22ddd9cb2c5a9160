# Repair gives way to clients

> **The data path.** Repair slows while requests queue.

[One cost](one-cost.md) has since replaced the signal.

**Problem.** With a rack killed at 70% of peak load, p99 was 197 ms. A timeline in steps of 100 ms showed nothing wrong between
the kill and the death. Then latency climbed for as long as the copies ran, and drained afterwards. I suspected the shared disk,
but it was the same with the data in memory. Five nodes each copied at 200 MB/s and checkpointed their whole buffers, on six
cores of which clients already used nearly five.

These are single runs on a machine busy with other work, where one build can differ severalfold from run to run. They show only
what steered the work. [docs/operate/performance.md](../measurements/past-performance.md) has the result.

| Build | p99, ms |
|---|---|
| Cheaper copying alone | 471 |
| Slow down by the time spent in turns with 64 requests or more | 114 |
| And checkpoints and merges that rest | 352, 438 |
| Slow down by the length of the queue, to a sixteenth, with smaller pieces | 51, 385 |
| And the fix to reads below, on a quiet machine | 45, 25, 37 |

**The signal.** A rate of requests says nothing without knowing the machine, and busy time is filled by copying itself. The first
signal (`d5c7adf`) timed crowded turns. A trace showed that it hardly ever fired: a loop that is short of a core spends its time
waiting for one, and sending, and is in a turn for only a fifth of it. The mean number of requests that gather for a turn counts
all of that. It is about 3 at Tidewater's load for each node, by arithmetic, and copies give way from 24 on.

It is measured only at the receiver. A source that is much busier than its receivers only sends smaller pieces.

**The floor.** A leader abandons a learner that falls behind half the charter's rate, and reports it. Allowing for a sixteenth
would let a node that stalls on purpose hold up a repair eight times as long. So copies go below half only for half the leader's
patience, 30 s by default. A long repair on a nearly saturated node therefore does hurt its clients.

**Priorities.** Running the store's threads at the lowest priority would use only idle time, but a thread cannot raise its own
again when writers catch up, and it shares locks with the loop. They rest instead, for three times as long as they have just
worked, which also yields the disk.

**Yielding starved the checkpoints.** Table writers yield every 16 KiB, and Linux charges a yield the rest of the slice. With five
nodes overloaded on one core, a checkpoint thread got 91 ms of processor in 34 s. Logs grew to 3 GB, and since a new copy waits
for a checkpoint, repair stood still for two minutes. `tests.promises --strain overload` found it. Our first guess was that
copies yielded to clients too much; the threads' `schedstat` showed otherwise. A writer now stops yielding for 500 ms once a yield
has taken 5 ms. In the same test logs then stayed under 180 MB, and the first repair took seconds.

**A bug on the way.** Most runs had one or two connections stall for 500 ms. When a repaired range was handed to its new voter,
the old leader's reads were refused, so their round asked every spare voter of its other ranges, the dead one included, and then
waited for that answer. A round now ends once no open question can help it.

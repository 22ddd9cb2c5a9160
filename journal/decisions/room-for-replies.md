# Replies of unknown size

> **Routers and commands.** A window of its own for large values.

**Problem.** A router charged each request to a node's window at the average size of recent replies. After small reads, a pipeline of
1 MiB reads all fitted at once. Their replies overran the link's 32 MiB queue and were dropped, with everyone else's, and the resends did the
same. In `pipelines_of_large_reads_fail_no_one`, 0.2.0 failed 788 of the 1,000 large reads and 407 of a bystander's 1,616.

| Option | Why not |
|---|---|
| Charge the largest recent reply | The first burst still overruns, and then small reads queue behind large ones at the same price |
| Start each connection slowly | It costs every pipeline round trips, and a thousand connections with one read each still overrun |
| A batch has an allowance, and the node defers the rest unread | It cannot tell the bystander's read from the others, so that waits behind them all |
| **Each request names its room, and the node answers a larger reply with its size** | Chosen. None of the others was built |

The window is now a bound and not a forecast. A refused request returns with its true size, in a second queue, so small requests wait
behind one window of large ones at most. The price is a second attempt and a second look-up. To spare the common case, 4 MiB more is shared
among whatever is in flight, and a lone large read takes one attempt.

## It then failed elsewhere

With no reply lost, the router closed the greedy connection for holding 538 MB. We guessed that it ran too far ahead after its first replies,
and bounded that by their size. The test failed in the same way. The first flight was the cause: 256 keys, each asked four times, left as 256
batches of four before any size was known. A batch of reads now counts for the large values that it could bring. We kept both bounds, and
did not try the second alone.

After that the bystander lost no read in three runs on a busy machine, and its slowest took 25 to 85 ms, where it had taken 3.5 s.

## A gigabyte in one deadline

In one of those runs 225 of the large reads got `TRYAGAIN`: all 1,000 began their 3.75 s on arrival, and the machine could not carry them in
that time. We first called that a speed target and loosened the test. That was wrong, since a client on a gigabit link would always lose half
of such a pipeline. The test is as it was, and a read now keeps its place while large replies come. A write does not: it must never run after
its client may have sent it again.

**Left.** One connection can still have 256 replies of unknown size on their way. They must all arrive within 3.5 s. If they are `MGET`s of 8 MiB, or two such connections
start together, the router closes one.

# Replies of unknown size

**Problem.** A router charged each request to a node's window at the average size of recent replies. After small reads, a pipeline of
1 MiB reads all fitted at once. Their replies overran the link's 32 MiB queue and were dropped, with everyone else's, and the resends did the
same. In `a_pipeline_of_large_reads_fails_no_bystander`, 0.2.0 failed 788 of the 1,000 large reads and 407 of a bystander's 1,616.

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

After that the bystander lost no read in two runs on a busy machine, and its slowest took 25 and 85 ms, where it had taken 3.5 s. In the
second, 225 of the large reads got `TRYAGAIN`, because the gigabyte took longer than the deadline. The test had required them all, which
was a speed target in disguise. It now lets them fail only at the deadline, and asks again.

**Left.** A pipeline whose replies take over 3.75 s to carry has its tail refused. One connection can still have 256 replies of unknown size on their way. If they are `MGET`s of 8 MiB, or two such connections
start together, the router closes one.

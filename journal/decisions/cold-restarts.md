# A replay fetches its rows ahead

> **Speed and scale.** Reading threads run ahead of the replay, and a node whose writes wait for the disk keeps a shorter log.

**Problem.** A node of 267 GB took 12 to 16 s to start amid increments, against 1.3 s with an empty log. Its replay made 198,000 reads one after another.

| Option | Verdict |
|---|---|
| Load the entries, and let each copy work them out as a follower does | The node would be up sooner, and serve no sooner |
| Log results, so that a replay reads nothing | It makes every write larger, to speed a rare event |
| **Rehearse each command on the lookup threads, 512 KiB of log ahead** | Built. The replay itself is unchanged, so a wrong guess costs only time |
| Take a checkpoint after every 8,192 cold lookups | At the peak that is several a second, and many small runs |
| **The same, but no more often than every 15 s, and at a clean stop** | Built. A node whose data is in memory takes none |

At the disk's 70,000 reads a second, fetching ahead alone leaves about 3 s for a minute of increments, and three times that for postings. So both are needed.

**Measured.** `scripts/node-sized --keys 150000000`, which is a sixth of a full node, killed 50 s into 2,000 increments a second: the start took 0.9 s, with 4,937 reads on the first thread. That is one run, with both changes. We have no run of the earlier code at that size, and none at full size or with postings.

## At full size

A full node also opened its 9,400 tables one after another. Now up to 16 threads share them.
The node was killed 28 s into the increments, which should be near the end of a checkpoint's 15 s. It then started six times from copies of that disk, on five cores of a quiet machine, with its files dropped from the page cache. The two ways took turns.

| Seconds | Until the store is open | Until the log is replayed |
|---|---|---|
| One thread opens the tables | 1.39, 1.46, 1.54 | 3.71, 3.75, 3.73 |
| Sixteen do | 0.38, 0.39, 0.37 | 2.70, 2.92, 2.64 |

The replay makes 130,000 reads of about 900 MB, probably mostly filters and indexes, since none is in memory yet. The figures end where the node has opened its disk. Its copies must then recover, which was not timed, so **serving within 3 s is not shown.** Postings were not tried. An earlier run's 8 s did not recur, and may have shared its disk.

## Until it is ready

`scripts/node-sized` now keeps 2,000 writes a second going, and waits until the node says `ready`: all its copies have caught up, and have a leader. A node reviews that every 500 ms. Each kill came 28 s into the writes.
These nodes had 1,200 copies but only a sixth or a seventh of a full node's rows, and no old ids. They had five cores of a crowded machine.

| Seconds until the disk is open, and until ready | Increments | Postings |
|---|---|---|
| 150 million rows, the same node each time | 1.4 and 2.4; 1.3 and 1.8 | 0.7 and 1.2; 0.4 and 0.9 |
| 130 million, each node in turn, at a load of 100 or more | 1.7 and 2.7; 2.2 and 3.7 | 2.8 and 3.4; 3.0 and 3.5 |

So recovery adds 0.5 to 1.5 s. Added to the full node's opening, that makes 3.1 to 4.4 s, and **3 s is probably missed.** That sum was not measured.

No request failed. In six trials the slowest write took 60 to 170 ms. In each cluster's first it took 1.3 and 2.1 s. That trial begins just after a cold start of all nodes, and we did not find out whether the start or the kill was the cause. The script now prints the two apart.

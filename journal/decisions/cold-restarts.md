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

# Keeping what a voter has missed

> **The data path.** Every copy stores what a voter lacks, and the voter pulls it.

**Problem.** Entries lived only in an eighth of a node's memory. With 64 MiB, a node that had missed 22 MB of writes copied 2,981 MB again.
Since every copy works entries out for itself, a snapshot costs more than bytes: the copy and its source count as one witness until they
have been compared.

| Option | Why not |
|---|---|
| More memory for entries | Ten minutes of writes fit in no small setting |
| Keep the write-ahead log, and read it back | It holds all ranges, while a peer shares under 1% of its ranges with any one node at full size. Finding one range's records needs an index of 16 bytes for each, which grows with the outage |
| Compare pieces by hash, and copy those that differ | Uniform overwrites touch every piece, and the rows come on one copy's word |
| Remember which keys changed | The same word, and memory that grows with the outage |

None of these was built. **Chosen:** the entries go into the store, in rows of up to 64 KiB. That brought bounded memory, reads off the loop,
atomicity with checkpoints, deletion by span and the simulator's disk, with no new format. While a voter is away, its ranges' writes reach the
others' stores twice.

**The follower pulls.** Had the leader pushed, as it does from memory, a thousand ranges would each have sent a slice at once to a node with
a few megabytes for them, and sent again what it refused. Pulling also lets any copy be the source, since all that it gives is committed.

**Three things that would have wasted bytes:**

- The leader sent half a megabyte from the start of its memory to find out that the follower could not use it. It now sends none.
- The map shows a split's child before the parent has replayed the split. The empty child pulled the first piece of a snapshot, was
  refused because the parent owned its keys, and pulled again. It now waits while the parent catches up.
- A copy's commit index reaches its disk late, so it would ask for entries that it holds and the others have dropped. It names its last
  entry too.

**A wrong guess.** A simulated move took 44 s to catch a copy up, and we blamed the repair rate, to which the entries were charged. That
seed stored no entries at all, and its snapshots were slow for their tiny turns. The entries stayed free of that rate, as all others are.

**Small writes.** Sent as they are logged, entries cost 57 bytes more than their keys and values, and 87 once routers sealed them. Most of that repeats from entry to
entry, so slices are now compressed. The leaders' checksums would not compress, so the receiver makes them again, and checks them against one hash. What is left is
mostly the routers' tags, which a copy needs if it is to take no write on its leader's word.

**What it did to the tests.** A lagging copy used to be the easy way to get a snapshot. Tests that want one now make their ranges small, and a quarter of
the simulator's seeds store nothing.

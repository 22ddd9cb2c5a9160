# Memory for the node

> **Storage.** One derived account, room as a part of what is free, and replies that are paged locally.

0.3.0 bounded memory for each range and for each leader, so nothing bounded the node. Figures here are single runs of development builds on a busy
machine, from `memory.rs` in the fault tests, with three nodes of 128 MiB.

## Remembered replies

A reply stays until its session next writes to that range. One transaction with a reply of 4 MiB in each of 128 ranges took 0.3.0 to 670 MiB.
Small replies do the same: a burst leaves thousands in a range, and their queue never shrank.

| Option | Verdict |
|---|---|
| Drop them by a logged entry | A lying leader logs none, so followers would need a second mechanism. It also bounds nothing within one deadline |
| Remember only a hash of a large reply, with the body in a local row | Leaves the count unbounded, and a new copy could not answer a retry |
| A small cap for each range | Thousands of writes are in doubt at a failover, and would end `UNKNOWN`. Still no bound for the node |
| Rows in the range's own key space | They would count towards splits, and need deleting by group, expiry and a place in backups |
| Fold them into rows by a rule that every copy follows | Needs a threshold for each range, and copies that upgrade at different entries would differ |
| Each node pages them to its own store when its total is too large | Chosen. No answer, entry or hash changes, no leader has a say, and the common reply costs one more test of an empty list |

These were weighed on paper, and only the last was built. It peaks at 123 MiB. The difficulty is that copies must still drop a session at the same entry. A page may hold
settled replies, so its cost is only an upper bound. When that passes 16 MiB the copy reads its pages back, and decides on the exact figure. A test runs a paged and a plain
copy side by side through such drops.

The simulator found three faults in the paging: a recall that waited for the disk on the loop, a fetch that counted for a page made after it began,
and a sweep with no bound on its rows. My first fault test passed on 0.3.0, because all its tags sorted into the last range.

## One account

`held_bytes` was adjusted in seven places, and the log's total and the followers' shares in others. Guards that subtract when dropped would need an atomic for each request,
since calls visit other threads. Instead the executor asks a copy what it holds after every call, and replaces its last answer.

Room for entries is now a quarter of what is free, as in a switch's shared buffer, in place of a fixed quarter that four stuck ranges used up. Reading the router then
showed a second shared bound: a refused request keeps its place in the node's window. So a leader whose range has stalled now answers as if it had no
leader, which parks those requests. With half the ranges stuck and flooded, 0.3.0 refused a healthy range's `SET` as overload; now each is served within 2 s. I did not
measure the two changes apart.

The first rule deadlocked. Three nodes each logged an `MSET` of 7 MiB, which took over half their room, and so each refused the others'. A bound that counts a node's own
entries against those that it follows makes a cycle. Each other leader now always gets one entry, which can pass the bound by one entry for each.

## Under faults

| Change | Why |
|---|---|
| The log is replayed 256 KiB at a time | A restart held a segment of 32 MiB twice |
| A small node checkpoints after 24 MiB of log, not 128 | A restart holds all those records. Streaming them would be better, but the last one decides how the node starts |
| Unsynced log is bounded by 12 MiB, not 64 | It was outside the setting |
| The store gets 32 MiB, not 48 | The rest of the node needs its 80 MiB at this size too |
| Encoding buffers shrink after a large entry | 204 to 183 MiB at the worst node, in one run each, which is within the noise |

The first four were made together, and give peaks of 98 to 109 MiB. With values of 64 KiB, 0.3.0 peaked at 112 under the same faults, so that test shows no gain. At that setting
it served 1,771 such requests in 5 s against 1,715, and 99 of 1 MiB against 91.

**Missed:** commands of 7 MiB take a node of 128 MiB to 183. An `MSET` is logged as the command and again as its effects, and that entry is copied for the log, the sync and each
follower. No admission rule helps, since one command is too much. It takes a write path that shares those bytes.

The thread that watches resident memory stays, since the allocator still keeps freed pages. It now outlives a failed read of `/proc`.

## Commands of 7 MiB, again

An entry no longer holds its effects. Eight clients of such commands then took nodes of 128 MiB to peaks of 156 to 167, and one client to 108. **The limit of 140 is still missed.**
A trial build kept a backtrace for each large allocation, and listed those alive at a node's peak:

| Holder | MiB |
|---|---|
| The store's two buffers, whose share is 6 | 21 to 49 |
| Batches for followers, half of it room that was never touched | 14 to 35 |
| Merges reading, and tables being written | 14 to 37 |
| Raft's logs | 14 |
| Messages that are arriving | 7 to 14 |
| The write-ahead log's buffers | 0 to 14 |

We had blamed the last row. But two such entries overfill the logs' share, so they go to the store as missed entries, in rows of 7 MiB that are buffered, written and merged whole.

| Tried. The last three build on each other | Peaks of three nodes in each run, MiB |
|---|---|
| The allocator gives back blocks of 1 MiB at once | 149 to 153, 147 to 150 |
| The log's buffers are handed over, and large ones freed. Kept | 130 to 181, 140 to 169 |
| A table's output never grows. Kept | 126 to 164, 147 to 188 |
| No missed entries go into a full buffer | 149 to 153, 137 to 171 |

None of those stands out of the noise. It would take missed entries that are cut into small rows, which changes their format, and links that send an entry from where it lies in the log.

## A third try

Debug builds, on a crowded machine, with `large-commands-memory`. Before these, one run gave 140 to 187 MiB.

| Tried. The second builds on the first | Highest peak in each run, MiB |
|---|---|
| A large entry that voters who answer are only about to get stays in memory, and does not go to the store | 179, 152, 152, 143 |
| Writes stall while both buffers together are past their share | 185, 159, 149, 162, 228, 180 |

Neither was kept. With the first, the `MGET`s alone stayed within 130, and the `MSET`s alone reached 145 and 174. So it is the write path: a node may have one such entry from each leader, and holds each
about five times over, in the link, the log, its decoded form, the write-ahead log's buffer and the store's.

## A fourth try

It asked how much the two cheapest changes could gain at best. The same script, debug builds and a crowded machine.

| Tried. The second builds on the first | Highest peak in each run, MiB |
|---|---|
| Neither | 170 |
| The allocator gives back blocks of 1 MiB at once | 139, 150, 161, 160 |
| No missed entry is ever stored, which is more than cutting them into small rows could gain | 136, 154, 139 |

So a new format for missed entries would not keep to 140, and none was made. Three leaders each begin one such entry whenever they hold no other, and no rule of one node's can stop the other two. It takes entries that are
sent, logged and applied from one buffer, or in pieces. `large-commands-memory` stays open, and the fault test stays at 256 MiB.

## A fifth look

Optimised builds peaked at 147 to 156 MiB in three runs. A heap profile at the peak had thirteen holders of 7 to 14 MiB each, in the link, the log, the decoded command, the store's buffer, a merge, and the readers that hash and encode replies. No one of them is the cause, so nothing was changed.
The same method did find [why long keys passed the setting](../bugs/disks/long-keys-memory.md).

Two later runs of an optimised build peaked at 145 and 166 MiB.

## Large blocks go back at once

The first and the fourth tries had dropped this, since it does not reach 140. But it takes over half off the excess. These are optimised builds on a crowded machine, in turns, with the allocator's option set from the environment.

| | Highest peak in each run, MiB |
|---|---|
| Freed memory goes back within 100 ms, or 10 near the setting | 186, 189, 192, 162, 161 |
| Blocks of over 1 MiB go back at once | 159, 148, 145, 144, 154 |

A development build with the change peaked at 137 and 146. The limit is still missed, and each such block costs its page faults again, which we had not timed.

**It was kept below 256 MiB in `a7316100`, and taken out again.** A fault test floods a node with messages of 4 MiB, and allows no turn over 50 ms. In runs side by side on a crowded machine, it failed 3 times in 16 with the change, on turns of 50 to 53 ms, and never in 16 without it. A stolen key's hold on a node's loop weighs more than a smaller excess.

## Watched keys

Every copy must keep the same marks, so no node can drop them by itself. An entry that drops them would let a lying leader abort transactions. Refusing `WATCH` at a bound would refuse it for good, since an unwritten mark never goes.
So they are counted, and the cache of rows gives up as much. Past that cache's size the node still passes its setting, and says `memory-short`. Paging them to the store, as replies are, was not built: every write would have to look at the page.

## The default

It was 1 GiB on any machine. Now the nodes on a machine share half of it, or of the tightest cgroup above them. A node counts the others from the charter's addresses, since counting processes would give the first to start all of it.
`dev` stays at 1 GiB or less, as a guest on its machine.

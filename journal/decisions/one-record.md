# One record for a request, in its encoding

> **Routers and commands.** Commands and replies stay encoded, and a tag keeps one command in flight. **Not met:** a router's budget, by a factor of two.

**Problem.** A router spent about 3 µs of user time on an operation of the `realistic` load, against a budget of 1.2. [The first design](the-hot-path.md) had trimmed each layer. A request
still had a record in seven places: the session's slot, a lane, a table of lanes' ends, a flight, the router's table, a tally and a queue of results. They came to about 800 bytes, and a
thread has 2,000 requests under way. Its command and reply were moved through them as Rust values. In a profile, the hottest instructions were the first touches of those records.

**The budget is missed again.** This design reached 2.4 µs, from 3.1, and the peak rate did not move.

## The design

- **Commands and replies stay encoded.** `GET`, `SET` and `MGET` go from the client's words to the bytes that a node reads. A reply is hashed and written out as it came. A batch is its
  members' encodings end to end, and its reply is cut up in the same way. Rare commands and replies are built or decoded as before.
- **A session has one entry for a request,** in a ring. A lane is a chain through that ring. A part of an `MGET` is an entry too, and parts are joined as they reach the front.
- **The router keeps a record of its own.** The simulator and the embedded client have no session, and a write must be retried after its connection has gone.

| Where the bytes wait | Verdict |
|---|---|
| Slices of the node's message, as before | Two atomic operations for each, and every holder must copy them out in time, or keep a whole message alive |
| An arena for each connection | Not built. Replies come in one order and leave in another, so it needs compacting, and with 2,000 connections each arena is cold |
| A `Vec` for each | Built, and timed below |
| **Buffers that a thread uses again, the last freed first** | Kept. It costs one more copy of a value, from memory that is still at hand |

The end of a lane is found by comparing 16 bits for each entry, which at a depth of 128 is four lines of the cache. A hash table would take a line for each command, and another to
remove it. The price grows with the depth: adding an entry takes 230 instructions in the count of `reads`, and 1,400 in `mixed`, whose one connection backs up.

## What each change gained

`scripts/builds` ran each build in turns on an idle machine for 5 s, with the router's own time read apart. Builds had thin LTO and frame pointers. The host's speed drifted
by a quarter, so compare within a table, and by column.

| `realistic` at peak | Router's user µs | Thousands a second | Write p99, ms |
|---|---|---|---|
| `67f0d1c`, before | 3.11, 3.66, 2.94 | 297, 281, 338 | 36, 37, 31 |
| `20c4d99`: encodings, and one entry | 2.33, 2.45, 2.52 | 338, 308, 295 | 32, 34, 35 |
| Also a claim hashed on arrival, an aligned record and earlier prefetches | 2.42, 2.60, 2.43 | 314, 272, 309 | 34, 36, 33 |
| Also reads between two writes sent with them | 2.44, 2.63, 2.44 | 309, 275, 317 | 27, 31, 28 |

The third row gains 3% if the router's time is taken over the nodes', which is within the noise, so it was not kept. Half of the record is the tally, which needed cutting more than aligning.

The next table was taken before that was decided, and its later builds have the first two of those three changes.

| Router's user µs | At peak | 200,000 one by one | `payments` |
|---|---|---|---|
| Before | 3.17, 3.12, 2.53 | 3.16, 3.40, 3.07 | 7.3, 6.1, 5.4 |
| After | 2.62, 2.38, 2.07 | 2.75, 2.59, 2.46 | 6.5, 5.1, 5.0 |
| After, with a `Vec` for each buffer | 2.35, 2.34, 2.10 | 2.82, 2.46, 2.63 | 6.3, 5.2, 5.8 |
| Its time in the kernel, in all three | 1.2 to 1.6 | 6.2 to 7.0 | 15 to 20 |

One by one, writes' p99 went from 15, 20 and 13 ms to 12, 11 and 13. `payments` stayed at 70 to 90 thousand a second. Outside deep pipelines, the kernel has over two thirds of a router's time.

## The budget by stage

Shares of a profile of real processes at peak, scaled to the measured total. The machine that gave the shares was busy, which makes waits for memory look larger.

| µs for an operation | Before | Budget | After |
|---|---|---|---|
| Parsing, rights and the session's entry | 0.50 | 0.15 | 0.43 |
| Batching, routing and the router's record | 0.44 | 0.15 | 0.27 |
| Encoding and seals | 0.35 | 0.20 | 0.32 |
| Links: frames and TLS, both ways | 0.29 | 0.20 | 0.32 |
| Responses: reading them, the tally and hashes | 0.73 | 0.30 | 0.55 |
| Results, and writing replies | 0.78 | 0.20 | 0.52 |

**The stage furthest above its budget is the last, with parsing and the responses close behind.** A `GET` takes about 4,400 instructions, of which 850 are its fingerprint. That explains less than half of
the time. We take the rest to be memory. By our count it still touches some 43 lines, of which 15 or more are three visits to the router's record, and 12 are its value.

## Wrong guesses

- **That a record which was just freed is still in the cache.** The hottest instruction of `submit` is its first touch of one. A turn's system calls evict nearly everything.
- **That a prefetched line is free.** The first use of a prefetched record still has a sixth of the responses' samples. Time goes by the number of lines, so prefetching
  replies during the previous connection's system call changed nothing in the profile.
- **That the allocator hands out cold memory, and buffers used again would be much quicker.** No gain shows beyond the noise. They stay because a read then allocates nothing.
- **That the code would shrink.** The parser, the scatter and the output did. But views of encodings are new code, and the five crates grew by about 350 lines, beside 525 in `base/types`.
- **That a faster router would raise the peak.** It is bound by the nodes' loops.

Not tried: keeping only the first copy's word in the record, and the whole tally out of line. That would save about six lines, but puts a second path beside a guard that the model checks.

## Several commands in flight for one tag

None of these is both sound and quicker, so a lane still has one.

| Design | Why not |
|---|---|
| Send a write beside the read before it, and check afterwards that the read's entry is earlier | A read that must be asked again, as one in a hundred is, would see the write. Nothing could then answer it |
| Send a run's writes first and its reads after them, and check that what they read is older than the writes | If it is not, the value at the right moment is gone |
| A request names the one that it must follow, and the leader holds it | Between two writes, every copy must check that, which is a new version of the rules. A write still cannot follow a read, which may yet fail. So of the chain *write, read, write* it saves one short trip and no sync |
| Reads between two writes travel with them | Sound, and built again. The peak was level, and p99 at peak 15% lower (above). But those reads are then worked out three times and remembered for a retry. It is in `8be39a0`; try it again once the nodes are not the limit |

## A bystander beside the largest commands

`scripts/commands`, in three alternating runs of 2 s on the same idle machine. Each cell is the median of the bystander's p99 in ms, for reads and for writes.

| Beside | `67f0d1c` | `20c4d99` |
|---|---|---|
| `SET` of 1 MiB, alone and 64 pipelined | 5, 10 and 5, 13 | 5, 10 and 5, 13 |
| `GET` of 1 MiB, alone and 1,000 pipelined | 6, 8 and 6, 9 | 7, 7 and 6, 9 |
| `MGET` of 50,000 tags | 2, 3 | 2, 3 |
| `RANGE` of 5,000 values of 1,500 B | 15, 16 | 17, 18 |
| `MGET` of the same | 13, 15 | **19, 20** |
| `MSET` of the same | 24, 61 | **24, 64** |

The large `MGET` got worse, since its reply is now copied twice in one turn. Its text also grew by doubling. It now gets its room at once, which was not timed. **`MSET` misses the 20 ms.** The router still copies
it five times in one turn, but had only a fifth of the samples beside it.

## Overload

`overload.rs` now holds all that the router decides, but it keeps two thresholds. With only the one for new commands, a backlog at ten times the load takes over two seconds to clear. With
only the one for queued commands, it fills all the memory that it may. That is by arithmetic on the tests' loads, and neither was built.

# The cost of an operation on a node

> **Speed and scale.** Sorted arrays, inline keys, and why the node is not three times as fast.

**Problem.** With answers from two copies, three nodes peaked at 173,000 realistic operations a second, against 256,000 for 0.2.0. Their loops
took 15 to 20 µs for each. The target of 282,000 within 10 ms leaves about 7.

## What the time is

A pointer chase on our machines takes 16 to 30 ns within 1 MB, 120 to 170 ns within 8 MB, and 170 to 400 ns beyond. So the shared last
cache is of no use, and whatever a loop has not touched in this turn costs a visit to memory. Under `callgrind` the three nodes together ran about 28,000
instructions an operation, leaving out copying and ciphers, and no function had more than 4% of them.

| Three loops, percent of one core, at `09b665e` | |
|---|---|
| 25,000 a second, in 12,400 turns | 142 |
| 100,000, in 4,600 turns | 171 |
| 150,000, in 3,500 turns | 200 |
| 100,000 over 5,000 keys, which stay in the processor's cache, in 6,800 turns | 151 |
| 100,000 reads, in 9,900 turns | 112 |

That is about 100 µs for a turn and 10 for an operation, of which 3 depend on the size of the data.

## What was tried

Shares are of the loops' time, from `perf`, in single runs.

| Change | Before | After |
|---|---|---|
| **The write buffer as a stack of sorted arrays** (`2c22577`), in place of a copy-on-write tree | 11% | 2% |
| **Keys of up to 46 bytes inline** (the same) | An allocation for each key, and one for each value that is read | None |
| **Limits checked in one pass, and each entry decoded once** (`09b665e`) | 28,000 instructions | About 22,500 |
| **Every copy caches what it writes, and rows get the room that indexes leave** (`6fcc365`) | 17% in tables, since leadership moves to a copy that has cached nothing | 3%, all for new `ONCE` ids |
| A last-in, first-out cache in front of the allocator | 185 and 180% of a core | 180 and 183: dropped |
| Touching outcomes before they are applied, and growing a leader's bundles in one step | 343, 340 and 313 thousand a second on plain values | 334, 324 and 294: dropped |
| Each loop pinned to a core, to keep its cache | 185 | 190. It does help [latency](separate-cores.md) |

**Wrong guess, for the second time.** The allocator's fast path led the profile at 8%, so we took its free lists for cold and kept them warm. The misses
only moved to whoever touched the memory next.

**Not built.** A path for `GET` that never builds a command would save about 2,000 instructions an operation, and would state the conditions for a claim
a second time. Rows in shared blocks, with a cache that copies them forward, would save an allocation for each row; we put that at a twentieth. Several
loops in a node do not help here, since the six cores are full.

## Result

The peak rose to 220,000 at 12 µs an operation, although sealing each write against a lying node had added about a tenth meanwhile. The profile is
still flat: copying 8%, decoding 9%, seals and fingerprints 8%, prefetching 3%. Of the 5.1 cores in use at 160,000 a second, the nodes' loops take 2.1,
their syncs 0.5 and the router 2.2. Three times 0.2.0 would need each of those halved.

We expected 130,000 to 150,000 within 10 ms from these runs of 8 s. Searches with trials of 30 s gave [98,600](../measurements/past-performance.md#within-10-ms), level with 0.2.0.

# Tuned builds

> **The data path.** A script compiles the program with a profile of its own run.

**Problem.** [The first design](the-hot-path.md) of the hot path cut instructions by two fifths and time by a fifth, and left a flat profile with under one instruction a cycle.
The guests that we measure on have no hardware counters, so we could not ask the processor what it waited for.

## The roofline of memory

A small C program followed a random chain through an array, and then read random places that did not depend on each other. It ran once, on an AMD EPYC guest with 1 MiB of L2, beside other work.

| Array, in huge pages | ns for a dependent load | For an independent one |
|---|---|---|
| 512 KiB | 5 | 3 |
| 8 MiB | 199 | 9 |
| 512 MiB | 312 | 14 |

So the shared L3 was of almost no use, and one miss cost as much as 700 instructions. Data can be prefetched, and [the read's path](reads-in-place.md) now does that. Code cannot be.
By our estimate a turn copies about a megabyte through its buffers, which evicts the code that the next turn needs. We guessed that this was why no function stood out, and a profile-guided build is the cheapest test of that guess: it changes only layout and inlining.

## The trial

Both builds are `f292430` with thin LTO, on three nodes and six cores of an idle machine, in three alternating runs of 6 s.

| `realistic` | Plain | Tuned |
|---|---|---|
| Peak, thousands a second | 313, 303, 353 | **353, 412, 427** |
| Its user time, µs | 12.0, 12.5, 10.6 | 10.4, 8.4, 8.8 |
| Write p99 in ms, at 200,000 one by one | 18.4, 15.2, 12.3 | 14.5, 12.5, 13.0 |

The training ran `realistic`, `values` and `payments` on a tenth of the keys. Those are the kinds of load that we measure, so traffic of another kind will gain less.

**That trial overstated the gain.** After the read path had been rebuilt, and against a release build with fat LTO, the tuned build peaked only [a tenth higher](../measurements/past-performance.md#speed). We did not find out which of the two took the rest.

## How to ship it

| Option | Verdict |
|---|---|
| Commit a profile, and have every release build use it | It is 17 MB. It names functions by their mangled symbols, which change with any dependency, feature or compiler, and the gain would then go without a word. The flag also needs an absolute path |
| Mark the rare branches `#[cold]` by hand | The first design did much of that, and this gain came on top |
| **A script that builds, trains and builds again** | Chosen. It is never stale, but it takes two builds and a tool that Rust does not install by default |

## Should every install be tuned?

We would have made it so for a tenth more than the release build serves. Two fat links took over 15 minutes on 32 cores, so the script now links thinly, and takes 5, where one release build takes 8.
Its load now has transfers, six nodes with little memory, and a lost node, since code that never runs is compiled for size.

These are `1853d438` on a quiet 32-vCPU AMD guest, in three alternating runs of 2.5 s, by `scripts/builds --keys 300000`. No request failed.

| | Release | Tuned |
|---|---|---|
| Three nodes on six cores and a disk: the peak of `realistic`, thousands a second | 307; 408; 422 | 398; 482; 435 |
| At 200,000 one by one: writes' p99, ms | 15.7; 10.8; 11.0 | 10.5; 9.9; 12.2 |
| Its user time, µs | 12.6; 12.1; 12.3 | 11.5; 10.6; 10.1 |
| Transfers' peak, thousands a second | 16.5; 15.4; 17.1 | 13.0; 23.8; 18.0 |
| 16 nodes on 12 cores, in memory: writes' p99 at 130,000 | 17.5; 14.9; 10.8 | 10.1; 10.2; 12.9 |
| At 160,000 | 17.5; 13.8; 18.8 | 13.4; 10.9; 14.9 |
| At 190,000 | 18.9; 18.8; 19.6 | 17.3; 15.0; 11.4 |
| Its user and kernel time there, µs | 28 + 32; 28 + 32; 27 + 32 | 24 + 34; 24 + 34; 24 + 35 |

It saves an eighth of the user time, and the cell's p99 was lower in eight trials of nine. But the medians of the peaks gain only 7 and 9%, with runs that overlap. **A tenth is not shown,** so a plain install stays the default, and the guide names the script for real load.
[A patch](tuned-builds-packages.patch) tunes installs from packages too. It has not been run. Aged data and repairs were not timed with a tuned build.

## A design that was not built

About a fifth of a write's time at a follower is in its unapplied entries: a list of effects and a value for each, both allocated, and a hash table that is searched again as each is applied.
One buffer of rows for each range, with chains that need no unlinking, would make applying a read in order. The profile puts that at about 5% of all CPU. The path of a write in the nodes has still had only one design.

# The read's path

> **The data path.** A follower vouches for each version that its leader may have applied, with one hash for each read.

**Problem.** Reads are 80% of the traffic. One took 22,000 instructions in a router and two nodes, and a leader logged every read of a key with
a write in flight: about a quarter of reads at Zipf 0.99. The router's counter saw a sixth of those.

Counts are from `countersign-costs` under Valgrind. Trials with real processes ran for 4 s each, once, on a machine that was building at the
same time. Their shares of reads mean something, and their rates and latencies do not.

## Out of the log

The leader now answers at what it has applied. The question is how a follower vouches for that, when it cannot know how far that is.

| Option | Verdict |
|---|---|
| The follower keeps a window of recent hashes for each hot key | Not built. Every write would pay for it |
| It hashes every version between its applied entry and its last | Not built. At 20,000 writes a second that is dozens of hashes for each read |
| **It hashes the reply at its applied entry and at the end of each message since** | Kept. A leader commits only up to what it once sent, so few versions matter however fast the writes come. A write pays one comparison for each message |
| The leader keeps a window too, and the router answers at the lower index | Not built. See below |

A version is the read evaluated over the store with some of the unapplied effects laid on top, so `MGET`, transactions and listings need no code
of their own. Each version carries the entries for which it holds, and the router compares only the one that covers the leader's. Safety rests on
those intervals and not on the guess at where leaders stop. The model of one altered copy has the versions, and finds a wrong read if a version does not end at the next write.

**When the two miss each other.** My first design asked both again, up to four times, on the guess that misses are independent. They are not. A
leader with a queue answers long after its follower, each time. So a follower that spoke too soon is now asked again by itself, and the claim is kept.

| Load | Asked again | Logged |
|---|---|---|
| One key: 100,000 reads and 20,000 writes a second, one by one; both asked again | 0.8% | 0 |
| The same, the follower alone, with a p99 of 73 ms from other work on the machine | 1.0% | 6 of 500,000 |
| `payments` at 40,000 a second; both asked again | 0.7% | 0 |
| `realistic`, 4,096 in flight; both, or the follower alone | 1.3 to 1.7% | 0 |
| `realistic`, 16,384 in flight; both asked again, two runs | 21% | 0.5 and 0.7% |
| The same; the follower alone, two runs | 21 and 24% | 0.2 and 0.3% |

Asking the follower alone also halved the leaders' extra attempts, from 20% of commands to 10%. The second trip is common only when requests queue for
tens of milliseconds or more. A window at the leader would have to span that queue, so it was not built. I also guessed that quiet keys were missing because a range
dates its keys in only 16 groups until it is busy. Refining those sooner changed nothing (24% against 21%), and was dropped.

## One hash for a batch, or one for each read

Nanoseconds for one hash, the best of 40, on a busy AMD EPYC. Where two sessions differed much, both are given.

| | 8 bytes | 256 | 16,384 |
|---|---|---|---|
| SipHash-2-4, as before | 20 | 101 | 5,400 |
| **SipHash-1-3** | 13 | 59 | 3,100 |
| POLYVAL, on carry-less multiplication | 44 | 80 to 94 | 3,100 to 4,700 |
| GMAC from `ring` | 67 | 179 to 244 | 10,500 |
| Polymur | 4 | 22 to 40 | 1,100 to 1,900 |
| Keyed BLAKE3 | 116 | 385 | 2,200 to 3,000 |

I expected carry-less multiplication to win, and it lost. Polymur is the quickest, but its bound lets a lying leader through once in 2^50 tries
on a value of 1 KiB, and nothing limits the tries. SipHash-1-3 gives 128 bits, and no one but the router ever sees its output. It has a key of its own.

Both designs were built, and the batch's is commit `c8b2e91`.

| Instructions for a command | `reads` | `mixed` |
|---|---|---|
| **A fingerprint for each read** | 13,609 | 29,962 |
| One for each message, and single ones after a mismatch | 13,238 | 29,926 |

The hash's cost is in the bytes, which a batch does not save. It gained 3% on pure reads and nothing on mixed traffic. Against that, one cold or
lost claim holds up every read of its batch, and on many nodes a batch has one or two reads. It was not kept.

## The node's loop

A quick read builds no call, turn or action. It runs the same functions as one that has waited, so there is one evaluation.

| Change | Gain, in instructions |
|---|---|
| The loop, whole words on the wire, and finding a key's only write by index, together | A read behind a bulk load: 30,200 to 19,300, beside changes to the router |
| Of that, the index | 8,400 |
| SipHash-1-3 | 1,110 for a `GET` |
| A kept buffer for pages | About 11,000 for a listing of ten rows, by its profile |

My first version searched all unapplied effects for each contended read, and made reads dearer than before. The harness showed it by accident: it counted
before followers had heard that the loading was committed, so every read was contended. It now rests first, so its earlier counts for reads are somewhat high.

**Still above the budget.** The two nodes take 5,200 instructions for a `GET` outside the store, where the budget was 2,400.

| Stage, at both nodes | Instructions | What would remove it |
|---|---|---|
| Decoding the request | 1,100 | A borrowed view in place of `Command`, which would mean a second evaluation of `GET` |
| The follower's hash | 820 | Polymur |
| Encoding the answers | 760 | A layout written by hand |
| Prefetching the copies | 450 | |
| Checking span, role and term, dating the key, metering and counting load | 2,100 | One small record for each range |

With 1,200 ranges and a 512 KiB cache, a read misses about 32 lines of its two copies' state. Only 18 were being prefetched, so most of the rest were added, which was not timed. A small
record would need about four, but it would be a second copy of the term and the membership, on which safety rests. It was not tried, and is the next thing to try.
An `MGET` of two keys takes 11,100 at the nodes. A listing of ten rows took 115,000 in all, most of it in the store's scan, before the store cached those blocks.

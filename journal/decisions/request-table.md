# A request's path through its router, and its seal

> **Routers and commands.** SipHash stays, a request is encoded once, and why instructions misled. **Not met:** the budgets for a read and a `SET`.

**Problem.** A read took 7,900 instructions in the router and a 256-byte `SET` 11,300, against budgets of 1,500 and 4,500. Seals and receipts took 13,400 for
a `SET` over all four processes. The counts are from `scripts/costs`, with `callgrind_annotate --inclusive=yes`.

## Which MAC

A leader sees every tag and must be able to make none. So a hash that the three copies share must resist collisions, and a quick keyed hash must be
hidden behind a PRF. We timed the candidates alone, as the best of 30 rounds on a loaded AMD EPYC with AES, carry-less multiplication and SHA instructions.

| ns for one tag or hash | 20 B | 330 B | 4 KiB | 1 MiB |
|---|---|---|---|---|
| **SipHash-2-4** | **21** | **125** | 1,804 | 399,000 |
| **BLAKE3**, once for all copies | 120 | 641 | **2,027** | **144,000** |
| SHA-256, once for all copies | 64 | 337 | 2,747 | 678,000 |
| AES-CMAC | 213 | 642 | 6,582 | 1,673,000 |
| POLYVAL, then AES, as in AES-GCM-SIV | 111 | 176 | 1,220 | 293,000 |
| POLYVAL, then SipHash | 62 | 150 | 1,180 | 227,000 |
| Polymur, then SipHash | 23 | 66 | 486 | 88,000 |
| SipHash-1-3 | 12 | 70 | 995 | 222,000 |

**Our guess was POLYVAL with AES, and it was wrong.** It should take a fraction of SipHash's instructions, but they are slow ones in one chain, and a single block through the `aes` crate
took 60 ns. A budget in instructions would have chosen it. Hashing once for three copies loses too on a short write, since each follower must then repeat the dearer hash.

Polymur would save 60 ns a tag, which is 0.3 µs a write. But its 61-bit state repeats after about a billion writes, and two equal tags would tell a leader about the key. That can be
mended by giving the write's number to the PRF, and the result is a construction of our own in stored data, for under 1% of mixed traffic. SipHash-1-3 is not
recommended as a MAC. So the MAC stays, and **a `SET` stays above its budget**: its three tags alone are 4,500 instructions, which run at about four to a cycle.

What was not the MAC went instead. A seal covers the write's one encoding where it lies, and a long write is hashed once for all its copies. Entries of 0.3.0 keep their `Subject`.

## What each change gained

Other parts changed in the same hours, so each row gives the functions that it touched. The fifth row includes others' work on the encoding of numbers.

| Change | Instructions before | After |
|---|---|---|
| The search for a key's range compares 28 bytes as one number | 561 | 382 |
| Sizes of `GET` and `SET` inline: `check` for a read's two copies | 385 | 88 |
| A reply of 48 bytes in place of 120: the router's handling of a read's responses | 4,966 | 4,559 |
| Trouble boxed, one lookup to settle, and the floor and spare room once a batch: sending a read, and settling it | 1,589 and 710 | 1,301 and 308 |
| A read encoded once for both copies, with its number in eight plain bytes | 1,301 | 886 |
| One kept `Vec` in place of `SmallVec`s for short encodings: a write's receipts, and its sending | 1,855 and 6,168 | 1,147 and 5,746 |
| A command's own writes are found by hash: a 5,000-key `MSET`, `DEL` and `MULTI`, in millions, for all processes and with others' changes | 125, 142 and 141 | 68, 63 and 73 |
| Values as slices of the node's message | One allocation for a read | None. We have no count of it alone |

**The budgets were missed.** A read now takes 5,200 in the router, of which 820 are the follower's fingerprint, 700 decoding and 550 the search for its range. A `SET` takes 8,400.
The rest is flat: no function of the table has 400 of its own but the loop over responses. We did not try a second design of the table.

`SmallVec::extend_from_slice` takes about 90 instructions a call, and an encoder calls it for every number. The stack buffers that were meant to save an allocation cost several.

## Time is not instructions

Two last changes added instructions to wait less for memory. Both were judged by `perf` on a loaded machine, as samples over those of the fingerprint, whose work is fixed.

| Change | Instructions | Samples before | After |
|---|---|---|---|
| The search makes three probes at a time. `countersign-costs`, 15,000 ranges, two runs | 170 more | 6.7, 7.5 | 4.6, 4.7 |
| The records for 16 responses are prefetched together. The same runs | About 300 more | 2.5, 2.4 | 2.5, 2.1 |
| The same, in a real router at peak, one run | | 2.5 | 2.2 |

The second gain is within the noise. Three quarters of that loop's samples had been on the first touch of a record, so we expected far more. A record is 416 bytes, and
much of it is the tally. Time it on a quiet machine, and delete the prefetch if it does not pay.

## What stays

- **Valgrind has no SHA instructions,** so 64,000 of a posting's count are the three hashes that a kept `ONCE` id stores. Natively they take about 1 µs together. That hash is stored, and cannot change.
- **Silence has a timeout of its own.** One function of a node's slowest recent answer now stretches the waits for a reply and for an opinion. Taking a node for down goes by
  the median over all nodes, counted in ticks, so that one slow node is not borne for longer and a paused router blames no one.
- **Overload has two thresholds.** New requests are refused once a queue has stood 250 ms, which bounds memory. Queued ones are refused after 700 ms, which bounds the time to recover.
  We reasoned that neither can do the other's job, and did not build it.
- **Large values are copied too often.** A `SET` of 1 MiB copies it about 47 times over four processes, counting the harness's own copies. Nine of those are growing buffers.

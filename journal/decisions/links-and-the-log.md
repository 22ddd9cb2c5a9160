# Links, the codec and the log's file

> **Speed and scale.** Slices on request, one decoder, and zeros in step with the log.

**Problem.** In 0.3.0 a message was copied into a batch, a queue, a burst and TLS, and again on its way in. Decoding went through a meter that wrapped
postcard's decoder. When requests came one by one the kernel took 45% of all CPU, the sync thread took 7% at peak, and a third to a half of the slowest
requests overlapped the zeroing of a spare log segment. How a loop gathers its work has [its own entry](gathering.md#one-rule).

Counts are instructions for one command from `scripts/costs`. Shares are from `perf` on a loaded machine.

## Copies on links mattered less than expected

With realistic requests sent one by one, AES-GCM took 0.7% of the servers' samples, the log's checksums 0.3% and reading the clock 0.2%. No function of rustls or
`io/net` reached 0.16%. An operation is some 700 bytes of messages, and they are copied by the batch. The 16 KB that a read copies are large structures that move by value.

| Idea | Outcome |
|---|---|
| Encrypt from the lanes, with no burst between; decode a long batch where it was put together | Kept, since it is no more code. Each saves one copy |
| Encrypt and decrypt in place | Not done. The unbuffered interface of rustls 0.23 takes buffers, but copies each record through one of its own in both directions. Avoiding that means taking the keys out and writing the record layer here, with its key updates |
| Keep each link's queue between turns | Not done. It is one allocation for a batch, and 449 idle queues would be memory that no one counts |
| One driver for links and clients | Kept. Clients' TLS now uses the unbuffered interface too, and `gateway/stream.rs` is gone |

A message is therefore copied once here and twice in rustls on its way out. On its way in it is copied once in rustls and twice here.

## Slices of a message

A received batch is one reference-counted buffer. If every long string that was decoded from it were a slice of it, a 47-byte value in a waiting request would keep up
to 20 MiB alive, and the node's count of its memory would be wrong by that much. A slice saves only an allocation and a short copy, and costs two atomic operations.
So sharing is asked for, with `Packed::lent` or `Bytes::lending`, and the usual decode still copies. A view that borrows is cheaper than either.

Serde cannot pass a buffer from a decoder to a value, so the buffer that lends is a thread-local, and a string finds by its address whether it lies there.
`Bytes` stays at 48 bytes: at 32, a key of over 30 bytes, as account keys are, would need the atomic operations.

## The decoder

| | Read | Write | Mixed |
|---|---|---|---|
| Before | 27,922 | 93,961 | 49,401 |
| One decoder that meters, in place of postcard's under a meter | 27,597 | 92,622 | 48,901 |
| And long numbers in one step, tags and fingerprints whole | 26,498 | 91,600 | 48,269 |

Later, on a shorter path, taking strings without a `Cow` and writing two-byte numbers without a call took a read from 13,623 to 13,536, and a write from 57,744 to 57,255.

The guess was that the meter's layers were the cost, and it was wrong: they had mostly been inlined away. The cost was in numbers and in moves. A request's number takes eight bytes as a varint, and the first
version of the new decoder spent 20 instructions on each. It now takes up to eight bytes in one step. Encoding is still postcard's, so new fields that are always large are written as eight plain bytes.
Serde passes an array one byte at a time, and postcard passes a float as its eight bytes, so tags and fingerprints go as floats and keep their encoding.

The search for messages that swell found one on the way: a digest's list of rows peaked at 66 MiB under a limit of 24, because a list doubles its room. The first reservation is now chosen so that
doubling ends at the list's length, and a list that claims more than is left is refused before it doubles.

**Still above its budget.** At `32d088e`, with 5 encodes for a read and 35 for a write, serde took about 2,500 instructions of a read and 8,000 of a write. What is left is the number of passes, values that move
through each `Result`, and postcard's varints, each of which is built on the stack and then copied. An encoder of our own might save 2% of a write for a hundred lines.
Valgrind also counts one instruction for each byte of a copy of over 2 KiB, so copies of whole batches look dearer than they are.

## Syncs

Each row is three runs of 1,500 direct writes of 16 KiB over a file of zeros, on a busy virtual disk that has a write cache and no forced unit access.

| | p50, µs | CPU, µs | Sleeps |
|---|---|---|---|
| `pwrite`, then `fdatasync` | 741, 672, 465 | 118, 100, 100 | 2.2 |
| `pwrite` with `O_DSYNC` | 871, 664, 404 | 133, 102, 82 | 2.2 |
| `pwrite` alone, one run | 172 | 50 | 1.0 |

The cost is the two trips to the device, and not the system calls, so `fdatasync` stays. What is left is to sync less often, by the rule for gathering.

A record is still copied into the turn's buffer and then into sectors. Building sectors on the loop would save a copy, and would move their checksums to the thread that is short of time.

The fault test `failed_sync` once found a node running after its failed sync. We suspected the new gathering, and were wrong. The node's log showed that the one failure had
fallen to the thread that saves small files in the background, which only logged it. The folder then refused every later sync, but the node made no call that waits, so it
never learnt of it. The log's syncs usually come first, and fewer of them probably made the other case likelier. That thread now ends the process, unless it only lacked space or descriptors.

A flush waits for everything that the disk has been given, so 32 MiB of zeros for a spare held up the syncs that followed. They now go 128 KiB at a time, in step with the log.
Naming the next segment ahead of time would also take a rename and a sync of the folder off the path, once for each 32 MiB. It was not done, because replay takes a later segment as proof that the one before was full.

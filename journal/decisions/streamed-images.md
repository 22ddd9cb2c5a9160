# A new copy's image is streamed

> **Speed and scale.** [Reversed](../bugs/repair/stream-given-up.md), and later [built anew](staged-and-streamed.md). One voter sends each piece and another its hash, so each reads the range once. The targets for CPU and for clients' latency are missed.

**Problem.** Ranges of 222 MB were repaired at 27 to 44 MB/s into a node, for 13 ms of CPU a MB. Both voters hashed the whole range before its first piece left, and the sender then read it again. Nothing was saved for the first 12 s.

## The roofline

By estimate, in ms for each MB of rows that compress to 42%: each of two holders needs about 0.2 to read, 0.1 to decrypt, 0.4 to unpack and 0.3 to merge. Two hashes take 0.6, and the link 0.8. The receiver needs 1.5 to pack and write. That is about 5, so a spare core carries 200 MB/s. The disk, at 760 MB/s, is not the limit.

## Options

| Option | Verdict |
|---|---|
| Send unchecked pieces, and compare one hash at the end | A liar's summary and rows would be on the disk meanwhile |
| Keep the pieces in memory while hashing | Four ranges take 900 MB |
| Ship the tables' blocks as they are | Not built. Two holders' blocks differ, so the receiver must unpack them to check the rows, and the sender must still merge its runs. It would save the receiver's packing, about 1 ms |
| **Agree on the first piece, and then check each against a second holder's hash** | Chosen |

The manifest of a streamed image covers its first piece, with the summary, so the rules of agreement are unchanged. Only a copy with no data and no vote streams, since holders that differ late leave it with a part. It needs two checked holders. If they differ, or pieces are overdue three times, it starts again in the old way.

The first version fixed the two holders for the whole stream. An old test demands that a third can take over, so the copy now tells holders where the next piece begins. Each piece must then [name its image](../bugs/repair/image-of-two-entries.md), which we at first missed.

The profile then showed unpacking, packing, and the comparisons of merges. Tables now use the reference LZ4 library, a merge keeps its sources sorted, and a checkpoint takes long stretches from one array without comparing.

## Measured

`scripts/cold-repair --ranges 20`, three runs of each in turn on a quiet machine, thin LTO. The whole cluster had five cores, and clients sent 10,000 operations a second. Only the new build encrypts.

| | `5afc9e75` | All these changes |
|---|---|---|
| Seconds for 12 or 13 copies | 14.9, 12.6, 16.5 | 10.3, 9.3, 9.2 |
| MB/s into the four nodes together | 194, 211, 161 | 259, 286, 290 |
| MB/s into the fastest node | 74, 57, 67 | 108, 97, 97 |
| Into the slowest, which took two or three ranges | 35, 53, 36 | 52, 49, 50 |
| ms of CPU for each MB, beyond the clients' own | 7.7, 7.2, 8.9 | 5.6, 5.5, 5.9 |
| Of which reading threads; checkpoints | 6.8 to 8.9; 2.5 to 2.6 | 4.7 to 6.2; 2.4 to 2.5 |
| Write p99 before, ms | 2.4, 5.4, 3.5 | 4.2, 4.2, 4.4 |
| Write p99 during | 39, 40, 44 | 56, 60, 55 |

**The total for CPU flatters both builds.** It subtracts what clients cost when all is calm, but crowded loops batch more and cost less. The background threads alone come to 7.5 to 9 ms, from 9.7 to 12.

**Clients' latency is worse than before.** They alone keep four of the five cores busy, so repair saturates the machine, and the sooner it copies the more they wait. Images give way only once the loop's ticks are 2 to 6 ms late, and a write waits for several turns on two nodes. A sharper response would trade rate for latency, and is untried.

**The changes were not timed one by one** on a quiet machine. On a crowded one, streaming alone took the disk's reads from 1.05 to 0.90 MB for each MB, and its times were lost in the noise. Checkpoints cost what they did, so what the library and the stretches gain there is at most what encryption takes.

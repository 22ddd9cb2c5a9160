# Stream, stage, and then verify

> **Speed and scale.** A ledger is copied three times as fast, for under two fifths of the CPU. Clients' p99 stays within twice the usual only while cores are to spare.

**Problem.** With ranges of 222 MB, copying took eight times as long as the hardware needs. A ledger that payments had made cost 26 ms of CPU for each MB, where `scripts/cold-repair` showed 12: its rows are all of one size, in few runs.
Both voters hashed a whole range before its first piece left, and the sender read it again. Every row then passed the receiver's event loop and buffer.

## The limit

| For each MB | ms of CPU |
|---|---|
| Two scans, each with a hash | 1.2 |
| The receiver's hash, packing and writing | 1.2 |
| I/O and TLS | 0.9 |
| In all | 3.3 |

The disk reads 1,720 MB/s and writes 1,860, which allows about 440 MB/s into each of three nodes at once. The targets were 220 MB/s, 6.6 ms, and twice the usual write p99.

## What each change gains

`scripts/ledger-refill --gb 1.3 --repair-rate 400MiB` empties one of three nodes under 3,000 operations a second, of which 70% are payments. It has eight ranges of about 180 MB. The machine was quiet, the build thin LTO, and the whole cluster had five cores.
One program had a switch for each change, as in [this patch](staged-and-streamed.patch), so the first row is the new code with all four off. Each row adds one, and has one figure for each run.

| | MB/s | ms of CPU for each MB | MB that the two sources read for each | Write p99 before, ms | During |
|---|---|---|---|---|---|
| None | 105, 90, 116 | 16.2, 15.4, 17.5 | 2.1 to 2.3 | 5.4, 4.8, 20 | 34, 340, 173 |
| No check of small rows | 120 | 13.1 | 2.0 | 4.1 | 37 |
| Staged tables | 149 | 10.7 | 2.0 | 8.3 | 25 |
| A stream | 242, 253, 197 | 8.9, 7.6, 8.6 | 1.3 to 1.5 | 3.6, 4.7, 4.6 | 37, 24, 56 |
| **Direct reads in windows** | **355, 322, 302** | **5.6, 6.2, 6.7** | 1.1 to 1.2 | 3.9, 9.0, 4.1 | 30, 31, 36 |

The CPU is the nodes', less what clients cost in the five seconds before. That flatters every row, since crowded loops batch more: the reading threads alone take 5.7 to 6.9 ms in the last. This ledger is younger than the one that cost 26 ms, and has fewer runs.

## Clients

Each row is one run of the last build.

| Cores | The rate's cap, MiB/s | Change | MB/s | ms for each MB | Write p99 before | During |
|---|---|---|---|---|---|---|
| 12 | 400 | All four changes off | 172 | 17.8 | 3.9 | 19.3 |
| 12 | 230 | | 234 | 6.7 | 4.2 | **5.9** |
| 12 | 230 | Pieces of 256 KiB | 230 | 8.2 | 5.8 | 6.1 |
| 5 | 230 | | 231 | 5.9 | 4.4 | 19.5 |
| 5 | 230 | Pieces of 256 KiB | 209 | 8.1 | 4.8 | 25.6 |
| 5 | 230 | One piece on its way, and `nice` 19 | 221 | 7.9 | 14.0 | 17.7 |
| 5 | 400 | Four threads at each source | 326 | 6.4 | 6.6 | 41.5 |
| 5 | 400 | Those, and eight images at once | 343 | 6.4 | 5.4 | 53.5 |

"Before" has two voters at work. Once the third was back, p99 was mostly 2 to 3 ms, and against that even the second row is near the limit of twice.

**Clients wait for a core, and not behind pieces.** The same traffic in the same sockets gives 5.9 ms on twelve cores and 19.5 on five, and smaller or fewer pieces change nothing. We had expected the sockets to matter most.
More threads and slots gain no rate and cost latency, so neither is raised. The charter's default of 200 MiB/s was then the limit.

## Offering the core

A low priority sets only a thread's share, and it still ends its slice. So the threads that read and stage an image now yield every 100 µs. That slows a source or a receiver by as much as others want its cores. After a wait it keeps the core for an eighth as long, so a repair always ends.
The charter's default is now 250 MiB/s.

These are twelve refills of one ledger of 1.4 to 1.65 GB, on five cores of another machine, in mixed order, with [these switches](offering-the-core.patch). Other clusters were starting on other cores meanwhile, with their data in memory.

| Yields | MB/s | ms for each MB | Write p99 before, ms | During |
|---|---|---|---|---|
| None | 239, 253, 250 | 4.3, 5.8, 6.2 | 14.1, 5.0, 8.4 | 48.9, 10.2, 9.1 |
| **Every 100 µs** | 250, 244 | 7.3, 7.0 | 4.4, 5.6 | **8.5, 6.7** |
| In checkpoints and merges too | 250, 250 | 7.3, 8.1 | 7.8, 4.7 | 7.5, 9.9 |
| That, every 40 µs | 243, 251 | 7.8, 7.0 | 4.0, 5.4 | 7.9, 7.8 |
| That at 100 µs, and a sleep of 0.3 ms whenever the core was taken | 248, 234 | 6.4, 8.2 | 3.9, 4.2 | 5.9, 30.6 |
| A sleep of 1 ms | 217 | 7.8 | 4.3 | 7.2 |

**The gain is small, and the runs are few.** It is about a fifth of p99, for a fifth more CPU. This machine also did far better without it than the first had. Against the 2 ms of three voters at rest, p99 is still three to four times the usual.
The trial's threads also yielded in other walks. The product's do not, since ids must expire at any load, and that form was not timed again.

## The designs

**Linking.** Three ways were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Commit the tables from the job that wrote them | A crash leaves rows that no checkpoint holds, and a try that was given up meanwhile still lands |
| Let them appear when the next checkpoint is durable | Until then the span looks vacant. A second try could fill it, and the first one's rows would surface among those |
| **Lay them just beneath the buffer, and save them with it** | To readers and to crashes it is a write like any other. The span must be vacant, and not deleted since the last checkpoint |

The tables are ordinary ones, so no stored byte changes. We had this build refill a node under the sixth rules, killed it, and started the release before on that folder. With another node dead, 530,000 reads were right.

**Streaming** had been [built and removed](streamed-images.md) before, since [a stream that broke was lost](../bugs/repair/stream-given-up.md), and so needed patience that a liar could abuse. Two things differ now.

- Nothing that is streamed reaches the store or the copy's state until two voters agree, so the rules of agreement are untouched.
- **A stream that stops loses nothing.** The holders hash the rest. The first piece that is then pulled carries its link, and the streamed pieces' hashes must lead from that to the manifest. So the rules can be strict and few: one overdue piece ends a stream, and so do 20 s. It has no repeats, and never changes its sender.

A false stream is thrown away, and the image is pulled in the same round. No one is blamed, since the false part may be the pulled piece.

**The price.** The holders hash at the stream's pace, so two are needed until its end: up to 20 s, where hashing alone took a few. If one of only two dies in that time, the range waits for operators, as it would have in the queue for a slot. One that is silent for under 5 s costs only that time.

## Small ranges

An image of one or two pieces stays in memory and gets no table. Its only piece comes with the manifests, and the asker no longer repeats the leader's choice at once.
From its question to its rows it now takes one round trip, in place of two, and its sender reads it once. By the traces that spares a repair with one dead voter five packets between live nodes: two repeated questions, their two answers, and the pull.
That is under a tenth of the move. Before the repeats went, 88 messages touched the new copy in a move and the two seconds after it, against 89 without a stream. The rest are three changes of members with their consents, and the questions with which a new copy starts.
It still needs one checkpoint, which it shares with the copies that arrive within 100 ms. **We did not count its syncs, or measure a small move's CPU.**

## What we got wrong

- **Two pieces on their way, at any rate.** At 200 KB/s they came in bursts with 3 s between, and the leader stopped slowing writers. A low rate now gets one.
- **Waiting for a small image's piece after agreement.** A late message of an earlier round could take a manifest back meanwhile. The copy now begins to pull, and counts that piece as asked for.
- **Ending a stream on a full disk.** The image was then turned down, although the disk was full for only a moment. It now waits.
- **On a crowded machine the stream first looked slower than pulling,** with 93 MB/s against 113. The next run gave 174.

## What stands in the way

| | |
|---|---|
| p99 on a machine with no core to spare | The loops encrypted, copied and hashed each piece, for 1 to 1.5 ms a MB, and pieces shared Raft's links. [They now have links and a thread of their own](pieces-on-their-own-links.md) |
| 6.2 ms against 3.3 | No function had over 4% of a profile from before the windows. Each row is decoded twice, once for the check of its block's order, and the loop still copies and hashes each piece |
| Windows | A node with under about 400 MiB has none. One with 1 GiB has room for about 90, and an image needs one or two for each run. We did not measure a source of more than eight images at once |
| Copies with old rows in their span | They still go row by row, since a row that is replaced must be kept for the grace time. Tombstones alone are now deleted, and the image is staged |
| A rack's loss with real ranges, and a real network | Not run |

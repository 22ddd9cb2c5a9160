# A standby that keeps up

> **The data path.** One command takes a range through many beats, threads read and send, and shares divide the ranges. At 30,000 ranges it catches up and is promoted 11 times as fast. At 180,000, one machine reached 366,000 of the 450,000 writes a second that we wanted.

## The problem

The design has 300,000 writes a second in 180,000 ranges, so a beat changes four fifths of them, each by about two writes. [The first standby](restoring-to-a-moment.md) sent two commands to each changed range in each beat, from one thread, and followed about 30,000 writes a second. To catch up after an outage it needs half as much again as the design's rate.

## The limit

| Part | Counted from | At 450,000 writes a second |
|---|---|---|
| Reading | 300 bytes a write, or 128 as stored | 58 MB/s from the archive |
| The follower | Hash, decrypt, unpack, sort, seal and encrypt: about 2 µs a write, estimated | One core, and 135 MB/s to the nodes |
| Commands | One for each range in each pass, at about 15 µs of a router and 150 µs of three nodes, estimated from the runs below | 180,000 for each beat that goes alone, or 22,000 a second with 20 writes in each |

So commands are the cost, and their number is ours to choose.

## Fewer commands

A replay's step already made its changes and moved the range's stage at once, by compare and set. So no node, message or file had to change.

| Option | Verdict |
|---|---|
| Values and deltas in one command | Taken. It halves the commands, and restores to a moment get it too |
| Fixed groups of beats, on which all runs agree | A follower that is not behind would wait for its group |
| Any group of beats, in as many commands as it needs | Wrong. After a crash a range holds some values of a long group, and a shorter one then adds a delta to a text |
| **Any group that fits in one command. A stretch that does not fit goes alone** | Chosen. Only single stretches are ever half written, and those are the same for every run, and for the last release |
| One command for all of a node's ranges | A new message, and still an entry in each range's log |

A pass takes all that was read during the one before. So a follower that keeps up sends each beat at once, and one that is behind folds more, with nothing to tune.

The first range used to note each beat that was begun, so that a promotion could not open half of it. Shares would have had to meet there. Now a range notes that in its own stage, and only before a stretch that takes several commands.

## Shares

| Option | Verdict |
|---|---|
| Each machine divides its own map | Maps differ, so some keys would have no follower |
| By the hash of a range's first key | Each split would hand keys to a share that has read past them |
| **A label in each range's stage** | Chosen. All see the same labels, and both halves of a split keep theirs |

A promotion stays one process. It takes every range over before it reads where the archive ends, as before, so it needs nothing of the followers. It now goes over the ranges four times besides the replay, where it went eight.

## Measured

`scripts/standby-speed`, with the `counted` build on a quiet 32-core EPYC. The feed was uniform `SET`s of 256 bytes. The times are of a whole `standby promote`.

| 1.21 million writes, 30,000 ranges; 9 nodes on 12 cores, and 4 for the command | Before | After |
|---|---|---|
| Seconds, in turns | 49.0; 46.4; 47.9 | 4.2; 4.0; 4.3 |
| Of which the replay | Not timed | 2.7; 2.6; 2.9 |
| Commands | 773,081 | 210,002 |
| The command's CPU, and the nodes', in seconds | 41 to 44, and 290 to 309 | 11, and 31 to 35 |
| Its memory | 155 MiB | 630 to 665 MiB |

| 3.92 million writes; 21 nodes on 24 cores, and 8 for the command; one run each | Replay | Writes a second | Whole promotion | Its CPU | Its memory |
|---|---|---|---|---|---|
| 18,000 ranges | 6.6 s | 593,000 | 7.7 s | 38 s | 0.7 GiB |
| 180,000 ranges | 10.7 s | 366,000 | 22.0 s | 77 s | 2.5 GiB |

Every promoted cluster equalled its source, except that the last run's time ran out during that comparison.

Payments were timed only once each, on a crowded machine, since a slip in the options spoiled their quiet runs. 228,000 transfers in 6,000 ranges took 24.6 s and 251,707 commands before, and 4.5 s and 30,003 after. Both ended equal to the source.

**What each change gains.** They were not timed apart on the quiet machine. By count, one command for values and deltas halves the commands, and folding then cut them from about 9 to 3 for each range in the first table, and from about 17 to 1 for the payments. Shares were tested, and not timed.

**A wrong guess.** We expected reading to be the next limit. A profile of the first version, on a crowded machine, showed two fifths of the replay spent in freeing the last pass's folds, on the thread that begins the next. Its one router would have been full at about 350,000 writes a second. Folds are now freed aside, and a busy follower starts four routers.

## The feeders

| Feeders | Writes a second | The loop's µs a write | The writer's | Lag at the end |
|---|---|---|---|---|
| One, for 3 s | 336,000 | 1.9 | 0.7 | 1.5 s |
| Three, for 20 s | 195,000 | 3.2, summed | 1.0 | 0.5 s |

The first cluster, on the same machine, set both rates. At 180,000 ranges [a share costs 5.5 µs a write, and the first feeder 0.25 s more for each beat](../measurements/cost-of-the-feed.md#at-180000-ranges). That makes 450,000 a second two thirds to four fifths of the first feeder's loop with six shares. We changed nothing there, and have not run it. A replay now fetches eight pieces at once, since one at a time would be 20 MB/s from a store that takes 100 ms. Nothing was timed on S3.

## What stands in the way

- **180,000 ranges on one machine.** That replay was two passes, and includes the first one's reading and the start of three routers. The nodes took 310 s of CPU in 22 s on 24 cores, where a real standby has 450 machines. We expect a longer backlog to go faster, and have not shown it.
- **The follower takes 9 to 10 µs a write with its commands,** four or five times the limit. The profile shows trees, copies and first touches of memory. A fold that is one sorted buffer should halve that.
- **A pass ends with its slowest range.** An election holds the next pass up, which then folds more.
- **A promotion of 180,000 ranges takes 11 s with nothing to replay.** One router takes most of those steps.
- **Every share reads the whole archive,** and an archive's one long beat is read by one thread.

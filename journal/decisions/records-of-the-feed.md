# What the feed's records rest on

> **The data path.** Every copy keeps and sends every record, a node vouches for stretches of stamps, and a majority decides both what is there and what is not.

## The problem

The feed may rest on no one copy. That covers a record that is forged, and one that is left out. Copies also take images, move, split and merge while a feeder is away, so a node that lacks a record may be honest.

## Checking a record

| Option | Why, or why not |
|---|---|
| A hash chain over records in each range's summary | Any one node could then serve them, and gaps would show by themselves. But it costs a hash on three copies, about 1 µs a write. One altered row would part the copies' summaries for good, a long beat could not be handed out before its end, and feeders could not share a range |
| Records from leaders, and hashes from followers | The first design. A third of the bytes, but a second round whenever the leader has changed, failed or lied, and hashing costs a node about what sending does |
| **Every copy sends its rows, and the feeder compares the bytes** | Chosen. One path for all cases, and no wait for the slowest copy. The price is three times the archive's bytes on the feeders' links |

A node names *stretches*: spans of keys, with the stamps between which it has every record. They go by keys, so splits and merges need no code. A stretch ends when a copy leaves or takes an image, and its rows stay until they are archived.
Passing over a place inside a stretch is a vote against any record there. Where a majority of the present voters can tell, no other node counts. Where they have answered and for a second still cannot, any two nodes that claim the stretch are believed, since the map does not say who held a range before.

Rows are filed under the beat that was open when they were applied, and then by stamp. Filing by stamp alone would scatter late rows among archived ones, which could then not be deleted as a span.

They lie in memory, and a checkpoint writes those that are not yet archived. Only what outgrows an eighth of the memory goes into the store row by row, as all did at first, at [twice the cost](../measurements/cost-of-the-feed.md).
Saving nothing would be cheaper still, but a loss of power everywhere would then be a gap.

## One record for each command

The design took an entry's effects as its record. But a router joins a pipeline's commands into one entry, whose effects keep only each key's last value, and a `Decide` may hold hundreds of payments. A router even left out a `SET` that the next one replaced.

| Option | Why, or why not |
|---|---|
| Work out each command's changes from its reply | A second copy of every command's meaning |
| Run the commands again, one by one | Twice the work, on every copy |
| A list of lengths beside the operations | It would have to pass through batches, joined transactions and seals |
| **Note each operation's writes as it runs, and end an `EXEC` with a `Join`** | Chosen. A `Join` is an operation, so all that joins or divides commands carries it unasked |

An `ADD` is recorded as its amount, even within one tag. Its balance may lack another transaction's open addition that has a lower stamp.

## Gaps

| Cause | How it shows |
|---|---|
| Too few nodes have a stretch: lost disks, images, `keep_feed`, a short disk, or the feed was off | After 10 s. A silent node is awaited while it is a member or counts as alive, and then for 60 s |
| No version of a record has a majority | The same |
| A rebuild, or a range that goes on from an old disk on operators' word | The range's summary names the event, and the next cut sees that it is new. Its stamps may have gone back, so the cut may too |

At first any start that operators vouched for made a gap in all of that node's ranges. The simulator then had gaps in 4 of 15 seeds, where nothing was lost. It now takes a doubt in the range's own log as well. A doubt alone would not do, since a liar can log one.

A liar that denies a record, beside a copy that took an image past it, causes a gap. That is two faults, and the alternative is to believe one copy.

The expiry of ids makes no record. A restore that keeps an id for longer does no harm.

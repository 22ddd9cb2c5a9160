# A pipeline's commands across tags

> **Routers and commands.** A command takes a seat in each tag's lane, and takes along the commands that wait only for it.

## The problem

A connection's commands take effect in order if they share a tag, and otherwise run side by side. Each tag has a *lane* for that. [Transactions](transactions.md) made a command belong to several lanes at once.

Until then, only `MGET`, `EXISTS` and `DEL` could name several tags, and they were cut into one part for each. A part joined its own lane's batch, so 100 pipelined deletes that shared a tag took one round trip.

## Order

| Option | Verdict |
|---|---|
| It runs alone, like a listing | One payment for each two rounds, and a range that is down stops the whole connection |
| One entry, with its tags in the queue of dependencies | That queue knew only of writes. Reads, and the end of each earlier command, would all need hooks |
| **An entry in one lane, and a seat in each other** | Chosen. A seat holds the entry until the seat is at the front. Failures, deadlines and pacing already follow lanes, and a command of one tag only tests one more field |

A seat is a whole entry of 128 bytes, so a connection reads ahead by about four commands of 1,000 tags.

**That deleted the queue of writes to several tags,** about 120 lines of [the one rule](one-rule-for-failures.md). Only a `DEL` of over 1,000 tags still runs in parts, and it now runs alone. Fifty pipelined deletes of 2,000 keys took 2.1 s, against 1.5 s in the last release, whose writes were also cheaper.

**A full disk or tag.** A payment that gets `DISKFULL` does not say which of its tags has no room. Passing that word on would call the bank's tag full, for as long as its connection never pauses. Treating it as any other failure would stop reads, for hours. So it has a cause of its own: later writes get `TRYAGAINLATER`, and reads run.

## Batches

With seats alone, the old test of 100 deletes that share a tag took 100 round trips. Every payment through one bank would have done the same. So a command that leaves takes along those that wait for nothing else, up to 512 uses of a tag. They run in order as one transaction, like the commands of an `EXEC`.

That was not enough, and we learnt it only by timing a pipeline from redis-py. Ten thousand payments through one bank took 1.0 s, and among 32 banks 8.6 s. There the payments form a web. Its first few are independent, so they left as separate transactions, and nearly every later one waited for two of those.
Now a write that finds a follower waiting elsewhere also takes the other writes that are ready and have followers.

That made it 2.9 s. Both runs shared a busy disk.

These are simulated times for 2,000 payments between random banks, where each transaction takes 20 to 30 ms. Eight full batches would take 200 ms.

| Banks | Followers only | With the ready ones |
|---|---|---|
| 4 | 402 ms, 23 transactions | 325 ms, 17 |
| 8 | 812 ms, 62 | 338 ms, 18 |
| 32 | 2,913 ms, 517 | 279 ms, 15 |
| 256 | 533 ms, 702 | 213 ms, 21 |
| 4,096 | 145 ms, 1,050 | 79 ms, 653 |

We also thought of allowing one batch in flight for each connection. A stuck batch would then hold up tags that it does not name.

**Reads first joined only when eight or more were queued.** A read without locks bears one changing tag, so a joined one is likelier to need locks. That fear was too great: joining all of them raised the reads that took locks only from about 5 to 15 in 190,000, so the rule has gone. Letting reads of one tag overlap would let the second see an older value than the first.

**What a batch costs.** Its commands share a fate, so one customer's range could fail the 200 payments ahead of it. The driver therefore hands a batch back if one of its ranges seems down, or if a few of its locks take 300 ms. The session sends it again in eighths, and doubles the size after each success. Halving could use up the 4 s.
That does not help once `Decide` is sent. If the home's range then fails, the whole batch is `UNKNOWN`. The home is usually the bank, which all of them need anyway.

## Left open

- A command that waits for a range that is down holds up its connection's later commands on all its tags. That follows from the order that we promise. Before, the other parts of an `MGET` went on.
- A pipeline that alternates payments and reads of one account still takes turns: 1,000 pairs took 7.6 s on a crowded disk.

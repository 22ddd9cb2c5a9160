# An altered copy must not outvote a sound one

> **The data path.** A copy remembers its ancestors until it has been compared. **Later reversed** by [the agreed image](agreed-image.md). A [settlement](settling-disputes.md) ends a tie.

## The problem

Checksums catch what a disk does to data. They miss what happens before the checksum is computed: a flipped bit in memory,
or a bug in compaction. Comparing copies catches that, by majority. But background comparison covers a node in days, and a
snapshot copies a range in seconds, alteration included. The simulator showed the result twice. First a move made a second
altered copy, and the pair had the last sound one overwritten. Then, with that fixed, a repair or a voter's catch-up did the
same.

## What we tried

| Option | Result |
|---|---|
| Compare a learner with the voters before promoting it (`dd3a5b3`) | Right for moves. A repair cannot wait for it, and a lagging voter is never promoted |
| Call the other two cases a second failure, and keep alterations out of those snapshots in the simulator (`f458445`) | Wrong. The test passed, and the product still destroyed the one good copy of a row |
| A running hash of each copy's data, which a copy could check alone | Not built. Every blind `SET` would have to read the old value |
| Let a lagging voter's old data break the tie | Not built. A row that it lacks may be an alteration, or a write that it missed and the other copy lost. Guessing loses a write in the second case |
| **Remember each copy's ancestors until its data has been compared** (`ceb867b`) | Kept |

We first dismissed the last option because it leaves one against one. That was the mistake: one against one is the true
state of knowledge, and the right response is to keep both and ask.

## How a tie ends

An operator's command that names the good copy would need its own rule, signatures and drill, and would be one more way to
destroy data on someone's word. A client's write already reaches every copy through the log. So the alert names the key,
found by comparing the piece again row by row, and writing that key ends the tie.

## What else changed

The leader used to walk a learner's range, and began again after each election. Now the copy that took the snapshot keeps the
cursor and asks for each piece. One mechanism then serves learners, at full speed, and repairs, at 4 MB a second.

## What the simulator said

With alterations free to travel, 8,000 seeds planted 1,047 and sent them in 126 pieces of snapshots. Two seeds failed on the
way there:

- 1787: a drain whose old voter had died stood in for the repair. Its learner and the two survivors were all kin, so the
  comparison could never finish. Any move of a range with a dead voter now skips the wait.
- 3358: a crash undid a finished comparison, which only the next checkpoint would have saved. It is now a log record.

## What is still possible

A tie can now arise where a majority used to be right by luck: a sound copy is copied, and the third is altered before the
pass ends. That costs an operator's time and no data. If every sound copy needs a snapshot from the altered one before any
comparison, nothing is left to compare with. And a leader serves what its store holds until a comparison finds the
difference; preventing that would take a second copy's value for every read.

# What the simulator found

> **Checking.** Storms with calms between them, and the bugs that they found. **Later reversed in part.** Its hand-written models and kept seeds are gone.

## Choices

**Storms, not a steady rain of faults.** The promise allows one failed copy per range, and a voter that is silent for the
charter's time is a failed copy. Storms with calms between them let the simulator keep within that by construction, so it
never has to excuse a lost write afterwards.

**A compiler flag for cheap signatures, not a Cargo feature.** Features unify across a workspace, and `--all-features`
would set one. We did not time the two builds against each other. The beacon's random function stays real.

**Fuzzing by garbling live traffic.** A message made from nothing would seldom name a real range, copy and term.

**A mix of faults per seed.** At first every seed had every kind of fault. Now two thirds of them leave out many kinds.

## Bugs

The first 200 seeds had 24 failures, four of them the simulator's own. Three runs of 100,000 seeds, each on its own seeds and
after the fixes for the last, had two failures (one the simulator's own), one and one. The fourth, at `d825b67`, had none. More
bugs of this rarity are still likely.

| What went wrong | Cost | Fix |
|---|---|---|
| A node took a split's child, not yet receipted, for a range that operators had rebuilt, and dropped it at a restart | **Data lost** | `9ac0818` |
| A move copied an altered copy and deleted a good one, and the bad pair outvoted the last good one | **Data altered** | `dd3a5b3`, then `ceb867b`; see [altered copies](altered-copies.md) |
| A learner with the best log refused its vote and could not stand. Found by the model of moves | Range down for good | `dede0ae` |
| A new leader refused a snapshot to the one voter that it had left | Range down for good | `2dcbd39` |
| Copies that had recovered from an old disk were fenced again at a restart | Range down for good | `f05f639`, `65b9aff`, `22dcc29` |
| A split's child took the whole disk's doubt | Range down for good | `42634b8`, `c00d5a4` |
| One damaged block fenced every copy on its node | Range down for good | `e935362` |
| A seat, its predecessor on an old disk and a recovering voter waited for each other | Range down for good | `e670f94` |
| A copy on an old disk pulled from a seat that the leader had left | Copy never repaired | `37742d7`, `e2785c0` |
| A node probed itself, and counted itself silent | Move never ended | `e179707` |
| A receipt was dropped by a node whose map did not know the range yet | Order never closed | `3f72797` |
| A late decision was reported as the operator's replay | False accusation | `1ef15e8` |
| A disk mark left before the record that justified it was durable | False alarm, needless fencing | `a4efb70` |
| Digests from before a move passed for a disagreement | False alarm | `5b5f6eb` |

No run without a planted bug had a non-linearizable history. Most bugs were waits that could not end, and most of those came
from caution about old disks: each fence was safe, and each made one later failure look like two. Our first two fixes of
that only narrowed the window. What closed it for children was recording in each copy the log index up to which it was in doubt.

Two windows remain. A node doubts every new copy until its map has no open order on any of its ranges, or for twice the
charter's time. If it misses a split in that time and another voter then dies for good, the child waits for operators.
And a crash between finding a disk old and the next checkpoint, about 100 ms, fences its recovered copies again.

## Checks that were wrong

- The report of a lie was first detected by a rise in an alert's count, which need not rise after an approver restarts.
  The alert must now carry that very batch.
- The timed lie sometimes lost a race with a split, or lost its number to an earlier lie. We took that for
  design, and had the check wait and tell the lie again. The check had been right: such commands went unreported. Approvers
  now judge them at the head that they name, and the lie is told once.
- Three times the simulator itself exceeded one failure: a sync failed after its storm, damage outlived the restart that
  should have found it, and the operator believed a lagging approver and drained a node too many.

## The models

Recovery without boot ids or stored votes held, with every old message deliverable for ever. Two entries and a second
restart together did not finish in twelve minutes, so they are checked apart. Five copies are covered only by the simulator.

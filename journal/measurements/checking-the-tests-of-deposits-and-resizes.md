# Checking the tests that changed with deposits and resizes

> **Checking.** One fault test gained a wait that hides a real stop, which must be undone. Six smaller things are tested less.

Five models that wrote none of this code read the edits to existing tests between `a380f272` and `005c95d5`. Every verdict comes from reading.

## Looser, and not mended

| Change | What is no longer tested | Mend |
|---|---|---|
| `faults/dropped.rs` waits until every range serves before the dropped copy returns (`35aa6c66`) | **The tests were right.** An immediate return stops the range in 2 of 48 runs, against 0 of 45 before deposits. The expected failure stages only one of its two causes | Fix the stop, and take the wait out |
| Scenarios strip disks' marks from deposits, unless they ask for them | A false `disk-old` from such a mark. One scenario and the simulator have them | Keep them by default |
| `a_write_waits_for_the_disk_of_one_follower_and_not_for_both` has a warm-up, and its planted bug went with its code | The first write's wait | Bound it, and plant a bug in the timer |
| Raft's older seeds with a liar sync at each deposit | Liveness after a restart with unsynced entries | Add seeds of one failure that sync lazily |
| `assert_returns_with` revokes the liar first | That the range returns without that | Keep the old form as an expected failure |
| `two-lost-disks-after-missed-split.py` sleeps in place of its precondition | It may fail for another reason | Assert the state |
| Two planted bugs name unit tests in place of scenarios | Their effect on a cluster | [Traced since](planted-bugs.md#the-escapes-traced), and both scenarios catch them again |

## Looser, and mended

The liar's harness waived debts at a revocation. A test of congestion and a floor on five voters' progress were loosened, and hold again; that floor had hidden a harness that never delivered deposits.
The test of `NOAUTH` lacked two bounds, and one of the largest entry no longer reached it. The drill `forged-deaths` waited past a death that goes unreported, and `funnel` took its excuse from the rules under test. The ledger's test admitted two timeouts, and Raft's new liar tests had no cap on stuck runs.

## Read in the product

`commits_alone` guards the trimming of missed entries, but not their discarding on a tight disk (`upkeep.rs`). There it would need a bound, or a follower that understates its commit could fill its leader's disk.

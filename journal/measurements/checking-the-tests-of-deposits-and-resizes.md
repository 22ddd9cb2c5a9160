# Checking the tests that changed with deposits and resizes

> **Checking.** One fault test had gained a wait that hid a real stop, and six smaller things were tested less. What was done about each.

Five models that wrote none of this code read the edits to existing tests between `a380f272` and `005c95d5`. Every verdict comes from reading.

## Looser, and not mended

| Change | What is no longer tested | Mend |
|---|---|---|
| `two-lost-disks-after-missed-split.py` sleeps in place of its precondition | It may fail for another reason | Assert the state |
| Two planted bugs name unit tests in place of scenarios | Their effect on a cluster | [Traced since](planted-bugs.md#the-escapes-traced), and both scenarios catch them again |

## Looser, and mended

| Change | Mend |
|---|---|
| `faults/dropped.rs` waited until every range served before the dropped copy returned. That hid a stop in 2 of 48 runs | [The stop is fixed](../bugs/replication/return-between-two-deposits.md), and the wait is gone. 75 of 75 runs passed, and 63 of 63 on a later build |
| Scenarios stripped disks' marks from all deposits | They keep them, except on a node whose disk the test has backed up |
| `a_write_waits_for_the_disk_of_one_follower_and_not_for_both` had a warm-up with no bound, and no planted bug | The warm-up may take three ticks. `wait-for-late-promises` and `forget-late-promises` are planted |
| Raft's older seeds with a liar sync at each deposit | 10,000 more seeds of one failure sync lazily. One of them stays stopped after the revocation, which is the cap |
| `assert_returns_with` revokes the liar first | The old form is back as an expected failure. The third copy has promised the liar later openings, and cannot tell which of the other two lies |

The liar's harness waived debts at a revocation. A test of congestion and a floor on five voters' progress were loosened, and hold again; that floor had hidden a harness that never delivered deposits.
The test of `NOAUTH` lacked two bounds, and one of the largest entry no longer reached it. The drill `forged-deaths` waited past a death that goes unreported, and `funnel` took its excuse from the rules under test. The ledger's test admitted two timeouts, and Raft's new liar tests had no cap on stuck runs.

## Read in the product

`commits_alone` guarded the trimming of missed entries, but not their discarding on a tight disk. [That is fixed](../bugs/replication/tight-disk-discards-only-entries.md).

# An epoch was drafted on an empty log, beside an approver that had all of it

**Found by** the second independent test of operators' tools (`epoch-draft-drops-whole-log`).

**How it showed.** Two approvers were left. One had a new disk, and the other's last block bore a replaced key. `draft epoch` went on from block 0 with no warning, which would void the whole audit log.

**Cause.** The command takes the longest log that it can confirm, and said nothing of a longer one that it could not. Its check for discarded work counts only ranges that have changed.

**Fix.** Unless `--branch` is given, it stops if an approver that stays claims blocks which cannot be confirmed, and names that option.

**Test.** The script.

**Cost.** One lying approver can make operators name a branch.

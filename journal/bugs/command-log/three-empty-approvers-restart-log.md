# Three approvers on empty disks began the log again, and `audit` passed it

**Found by** the independent test of operators' tools, on real processes, with honest members only.

**How it showed.** The first blocks had been archived. Three approvers started together on empty folders, with a charter file at number 72, while the fourth had the log. They certified a new block 1 under charter 0.
`status` called that fresh, `audit` found "4 blocks, 0 violations", and in two runs the one approver with the true log was accused.

**Cause.** Three empty approvers confirm each other's head, and a fresh head both allowed voting and ended the taking of checkpoints. They could not have taken one anyway: its older charters had to be confirmed by two approvers, and only one knew them.
`audit` counted the heads that it reached, and passed over a higher one.

**Fix.**

- No process counts a head as fresh while its charter file is ahead of it, so such an approver does not vote.
- A cluster that has never been amended has no such sign. There an approver with no block does not vote once two nodes or approvers have named one.
- An approver may take a checkpoint for as long as its log is empty, and asks no one about charters that its own file holds.
- `audit` fails if the log ends below the file's charter, or below a certified checkpoint that only one approver has. It also fails if only one approver answered, since replaced keys could have signed all that it showed.

**Tests.** `lost_logs.rs` in the approver's tests, and `audit_fails_on_a_log_that_ends_before_the_charter_file` among the commands'.

**Cost.** If a charter file holds an amendment that the log never took, its process reports `stale-head`, and an approver does not vote, until the file is replaced. Only 0.3.0 wrote such files, and only on a lying approver's word.
Two stolen keys of nodes can hold up a new cluster's first block.

**What was not built.** Asking all four approvers to agree before the first block would need no witnesses, but a new cluster could then not start with one approver down.

**What was left.** Approvers on *old* disks have [their own page](three-old-approvers-fork-log.md).

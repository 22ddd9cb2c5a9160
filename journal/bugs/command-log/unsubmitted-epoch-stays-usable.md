# An epoch that was signed and never submitted stayed usable

**Found by** the work on [replaced keys](../../decisions/replaced-keys.md), which left it open.

**How it showed.** Operators signed an epoch and did not need it. At any later time whoever had the file could announce it, and every block since became void.

**Cause.** An epoch takes effect on operators' signatures alone, and they named no time.

**Fix.** `draft epoch` puts a date in the charter, a day ahead, under version 4 of the rules. After it, approvers refuse the submission and report it. There were four other ways in: an announcement from any peer, the end of a checkpoint,
one approver's answer to a command, and a block whose certificate then failed. A lapsed epoch now comes only from the charter file, in a certified block, or from two approvers or two nodes.

**Tests.** `lapsed_epochs.rs` in the approver's tests. It takes the place of an expected failure whose epoch had no date.

**Cost.** Operators must sign within a day, and an approver whose date is a day ahead refuses the submission. A coordinator that has missed the epoch for a day, is on the discarded branch and knows only one of the new approvers, needs the new charter file.

**Wrong guess.** That the epoch should lapse once the log has gone on. Three stolen keys can make it go on as far as they like, and would so veto the epoch that replaces them.

**Later.** A day was long for a file that voids the log, and an epoch of an earlier release had no date and so never lapsed. The default is now an hour, `--lapses-after` gives operators more, and an epoch with no date has lapsed (`an_epoch_with_no_date_has_lapsed`). One that is in force already spreads as any lapsed epoch does.

**What is left.** Within the hour, nothing tells an announcement by a thief from one by operators.
`known_issue_an_epoch_that_was_never_submitted_lapses_before_its_date_once_the_log_has_gone_on` shows that.

# The text of an invented alert named no approver

**Found by** the [third attacker](../../measurements/third-attacker.md).

**How it showed.** `alerts` said "find that approver and replace it". Only `--json` said which.

**Cause.** The advice for false evidence was one fixed text, and the table has no column for the witness.

**Fix.** The summary names those who showed the alert, once for each, so `health` and the console do too.

**Test.** `the_text_of_an_invented_alert_names_the_approver_that_showed_it`.

**Cost.** None.

**What was left.** The same attacker made `audit` of a sound log exit with 1, by giving no blocks or a rival log. That stays: an approver that gives no blocks cannot be told from one whose disk has lost them, which an audit must not pass. It names the approver.

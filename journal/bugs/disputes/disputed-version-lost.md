# A disputed version was lost with its node

**Found by** the authors, and listed as a limit.

**Cause.** Each version of a disputed row lay on one disk. [Putting them in the range's state](../../decisions/settling-disputes.md) had been rejected.

**Fix.** Each node that has a version asks the other voters for theirs, and keeps them beside its other kept rows until it has no dispute left. `kept --versions` lists them with their holders' names. We first added them to `--rows`, where a test took one for a row that had been turned down, as a script would.
They are not offered to `draft settle --keep`, since each is one node's word of what another held. Operators check the value, and use `--set`.

**Test.** `a_disputed_version_outlasts_its_node`.

**Cost.** Two notes and one more series of kept rows. A node asks again after each start, so a version may be listed more than once. One whose node dies within about a second of the dispute's beginning is still lost.

**Why that stays.** A version lies on one disk until it has been sent. Sending them all before the dispute begins would lose just the same versions, and leave the row unlisted meanwhile.
`known_issue_a_disputed_version_outlasts_a_node_that_dies_before_it_has_sent_it` shows it.

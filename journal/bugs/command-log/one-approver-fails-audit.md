# One approver can make the audit of a sound log fail

**Found by** [the third attacker](../../measurements/third-attacker.md). It is open, since no fix keeps what `audit` promises.

**How it shows.** One approver gives altered blocks or a rival log. `audit` reads the true log from the others, names that approver, and exits with 1.

**Why it stays.** `audit` checks every approver's copy, and must fail if one has been tampered with. A liar sends the very bytes that an honest approver would read from such a copy, so both get the same exit status.
A second status for "only one copy is wrong" would not be 0 either. Revoking the approver that is named ends it.

**Test.** `known_issue_one_approver_cannot_make_the_audit_of_a_sound_log_fail`.

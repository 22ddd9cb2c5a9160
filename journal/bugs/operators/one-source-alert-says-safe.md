# An alert called a range's last copy safe, and advised revoking it

**Found by** the independent test of operators' tools (`one-source-alert-says-safe`).

**Cause.** The wait for a single source reused `repair-held`, whose advice was written for a node that holds a repair up. The only name in the alert was that of the source.

**Fix.** Without a culprit the alert says that data is at risk, and to bring the other voters back or vouch. `disk-old` no longer says that no help is ever needed.

**Test.** `a_repair_that_no_one_holds_up_is_not_called_safe_and_has_no_one_revoked`, seen to fail with the old advice, and the script.

**Cost.** A copy that only gets no piece of an image for 30 s has the graver text too.

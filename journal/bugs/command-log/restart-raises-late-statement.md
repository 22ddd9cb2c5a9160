# Ordinary restarts raised `late-statement` against honest nodes

**Found by** independent tests on real processes, as a lead.

**Cause.** A statement is dated by its node's head and a count, and one that is not later than the last looks like a replay. Both went back at a restart. The count began at 0, and the saved map is some seconds old,
yet young enough to date by. With that map the node also repeated receipts that the log already had.

**Fix.** The count begins at the date in milliseconds. A head that is not fresh dates a statement only if it is younger than the process.

**Test.** `proofs::statements` among the node's scenarios.

**Cost.** About four bytes for each batch of statements. After a start, receipts wait for a fresh head.

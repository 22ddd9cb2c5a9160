# Declined postings behind one duplicate failed the pipeline

**Found by** the independent test of clients (`declines-after-duplicate-fail-pipeline`).

**How it showed.** A write-once user pipelined one record that existed, and then 20,000 debits that were each to get `BELOWFLOOR`. In an idle cluster some 17,000 got `TRYAGAIN`.

**Cause.** The duplicate had its lane's batches cut down to one command. They grew again only after a reply without a fault, so each debit took a round trip, which pacing does not count.

**Fix.** They grow after every command that ran. Only the faults that undo a whole batch, and so have it divided, keep them small.

**Test.** `writes_that_are_declined_behind_such_a_record_still_share_round_trips`.

**Cost.** None.

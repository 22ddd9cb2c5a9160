# A transaction's late large reply made redis-py with asyncio resend it

**Found by** the independent test of the fixes of late replies (`late-exec-reply-makes-asyncio-resend`).

**How it showed.** At 10 Mbit/s, a debit and an `MGET` of 3 MiB in one `EXEC` stalled for 2.8 s, and the debit was made twice.

**Cause.** Only reads gave way.

**What failed.** We let a write's reply give way to `UNKNOWN` if it was larger than any one value, and the script then held five times of five. But the independent test of stops showed that this broke the order of a pipeline (`shed-write-is-overtaken`): later writes to its tags had already run, where an error must stop them. So it was undone, and `a_write_that_has_run_keeps_its_reply_however_late_and_large` guards that.

**Open.** The choice would have to be made when the result comes, before the next write leaves. That was not tried. The script and `known_issue_a_late_transaction_with_a_large_reply_is_not_resent` show the bug.

# A transaction's late large reply made redis-py with asyncio resend it

**Found by** the independent test of the fixes of late replies (`late-exec-reply-makes-asyncio-resend`).

**How it showed.** At 10 Mbit/s, a debit and an `MGET` of 3 MiB in one `EXEC` stalled for 2.8 s, and the debit was made twice.

**Cause.** Only reads gave way.

**What failed.** We let a write's reply give way to `UNKNOWN` if it was larger than any one value, and the script then held five times of five. But the independent test of stops showed that this broke the order of a pipeline (`shed-write-is-overtaken`): later writes to its tags had already run, where an error must stop them. So it was undone.

**Fix.** The choice is made when the result comes. No later write to its tags has left then, so they fail with it, as behind any `UNKNOWN`. It uses the reads' own test of lateness, and so covers go-redis with no new guess about a library. A result that is kept is never given up later. With asyncio it need not be, since a reply's timer starts only when the one before has arrived.

**Options.**

| Option | Why not |
|---|---|
| Give errors for only the reads inside the `EXEC`'s reply | redis-py raises the first error in it. Its caller then repeats the whole transaction, behind writes that have run |
| Hold back the last `QUEUED` until the result is there, which restarts asyncio's timer | It would keep the true reply. But `QUEUED` has left if `EXEC` comes in a later packet, and it does nothing for go-redis |

**Tests.** `a_late_transaction_with_a_large_reply_is_unknown_and_stops_the_writes_behind_it` failed without the fix. `a_write_keeps_its_large_reply_if_that_is_in_time_or_its_client_would_not_resend` guards the other side. The planted bug is `late-write-keeps-its-reply`.

**Cost.** Fast links and the blocking client pay too: after a stall of 1 s a write's reply of over 4.6 MB is `UNKNOWN`, and after 3.5 s one of 1.5 MB. Other replies cost one comparison.

**What is left.** A reply that may be [a value's only copy](late-getdel-loses-values.md) does not give way, so its writes can still be resent on a slow link. With no stall, a reply of over 6 MB needs more than 5 s at 10 Mbit/s. The router does not know the link's speed, and refusing all such replies would refuse them for good.

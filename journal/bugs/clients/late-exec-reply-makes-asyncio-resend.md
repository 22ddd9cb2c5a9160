# A transaction's late large reply made redis-py with asyncio resend it

**Found by** the independent test of the fixes of late replies (`late-exec-reply-makes-asyncio-resend`).

**How it showed.** At 10 Mbit/s, a debit and an `MGET` of 3 MiB in one `EXEC` stalled for 2.8 s, and the debit was made twice.

**Cause.** Only reads gave way.

**Fix.** A write's reply gives way to `UNKNOWN` on the same terms, if it is larger than any one value. So a lone `GETDEL` never loses what it has taken.

**Test.** `a_write_whose_late_reply_of_many_values_could_not_arrive_in_time_is_unknown`, which failed before the fix.

**Cost.** Fast links pay too. Such a transaction has run, and its client must look for itself.

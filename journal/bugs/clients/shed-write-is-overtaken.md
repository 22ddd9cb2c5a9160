# A late `EXEC` got `UNKNOWN` after the writes behind it had run

**Found by** the independent test of the fixes of stops (`shed-write-is-overtaken`). [An attempted fix](late-exec-reply-makes-asyncio-resend.md) caused it.

**How it showed.** After a stall of 1.6 s, redis-py's `EXEC` with 6 MiB of reads got `UNKNOWN`, and the `SET` behind it `OK`. Sending the failed write again undid that `SET`.

**Cause.** The success became an error only in its turn to be answered, when later writes to its tags had left.

**Fix.** That change was undone. A write's reply now [gives way only as its result comes](late-exec-reply-makes-asyncio-resend.md), before any later write has left.

**Test.** `a_late_transaction_with_a_large_reply_is_unknown_and_stops_the_writes_behind_it`.

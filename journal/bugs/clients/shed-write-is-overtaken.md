# A late `EXEC` got `UNKNOWN` after the writes behind it had run

**Found by** the independent test of the fixes of stops (`shed-write-is-overtaken`). [An attempted fix](late-exec-reply-makes-asyncio-resend.md) caused it.

**How it showed.** After a stall of 1.6 s, redis-py's `EXEC` with 6 MiB of reads got `UNKNOWN`, and the `SET` behind it `OK`. Sending the failed write again undid that `SET`.

**Cause.** The success became an error only in its turn to be answered, when later writes to its tags had left.

**Fix.** That change was undone. A write's reply never gives way for being late.

**Test.** `a_write_that_has_run_keeps_its_reply_however_late_and_large`. It was written after the undo, and not run on the faulty code. The script showed the bug there.

**Cost.** The resend that the change had prevented is a known issue again.

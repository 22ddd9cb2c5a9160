# A read-only user kept a router short of memory for good

**Found by** the independent test of the gateway.

**How it showed.** 450 connections queued large `ECHO`s after `MULTI`, and then sent a line break every two seconds. Others' large commands got `TRYAGAINLATER`.

**Cause.** A reader was closed if it stayed behind with its replies. For memory that its input held, any byte began the 10 s again.

**Fix.** A reader also counts as behind for as long as a request, a transaction or a watch of its is unfinished.

**Left.** A connection that has written is still closed only if it hangs, since its client might resend.

**Tests.** `a_reader_cannot_keep_its_memory_by_trickling`. The script is `reader-holds-router-memory-for-good`.

**Cost.** While memory is short, a reader that keeps over 8 KiB in one transaction for 10 s is closed.

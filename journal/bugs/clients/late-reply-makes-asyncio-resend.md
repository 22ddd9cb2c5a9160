# A late large reply made redis-py with asyncio resend a write

**Found by** the independent test of clients (`late-reply-makes-asyncio-resend`), with the real library at its defaults.

**How it showed.** A pipeline had a debit and an `MGET` of 3 MiB, whose range stalled for 2.8 s. At 10 Mbit/s the debit was made twice.

**Cause.** We had read redis-py as giving up after 5 s without a byte. With asyncio, one timer covers the whole of each reply. Both give the same name.

**Fix.** A read that has kept such a client waiting for a second gets `TRYAGAINLATER` if it could not arrive within 4.7 s at 10 Mbit/s, and its pipeline may write. For go-redis too, a write that waits behind the read now counts, and so do the earlier parts of a long `MGET`.

**Test.** `a_late_read_that_could_not_reach_redis_py_in_time_gives_way_if_its_pipeline_writes`, which failed before the fix.

**Cost.** The blocking client and fast links pay as well: just after a write, a reply of over 4.6 MB is refused if it is a second late.

**Later.** [Lone reads](redis-py-large-read-refused-for-good.md) were spared. [A write's own reply](late-exec-reply-makes-asyncio-resend.md) now gives way too.

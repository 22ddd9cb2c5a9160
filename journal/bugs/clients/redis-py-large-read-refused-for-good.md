# A busy redis-py's large reads were refused for good

**Found by** the independent test of the fixes of late replies (`redis-py-large-read-refused-for-good`). [That fix](late-reply-makes-asyncio-resend.md) caused it.

**How it showed.** After one `SET`, 16 of 16 lone `MGET`s of 7 MiB that took over a second got `TRYAGAINLATER`.

**Cause.** A write counted as part of the pipeline until the client had paused for 3.25 s.

**Fix.** A short piece of input that comes after the write's reply has left counts as a new pipeline.

**Test.** `nor_does_a_lone_read_of_redis_py_that_follows_the_reply_to_a_write`, which failed before the fix.

**Cost.** If such a piece is in truth the end of a pipeline, its late large reply can still have that resent.

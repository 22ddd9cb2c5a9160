# A stop left a deferred payment too little time

**Found by** the independent test of [the fix for short heads](sigterm-cuts-pipeline-with-short-head.md), which caused it.

**How it showed.** With nodes 150 ms apart, 12 of 12 payments that came during a stop got `UNKNOWN`.

**Cause.** Such a request waits 3.05 s before it runs, and that counts toward its 3.75 s.

**Fix, in part.** If the connection's last write took 200 ms, the request is refused, and so is known not to have run.

**Not chosen.** A shorter wait would let it succeed, but a client with a timeout of 3 s would make it twice. Closing without running it is right only if it begins a new pipeline, which no router can tell.

**Test.** `a_stop_refuses_a_deferred_write_if_the_last_took_too_long_for_the_time_that_is_left`. The script has this file's name.

**Cost.** In a distant cluster, each busy connection of redis-py gets one `TRYAGAINLATER` at a stop. A deferred write that alone is slow, as behind a lock, still ends `UNKNOWN`.

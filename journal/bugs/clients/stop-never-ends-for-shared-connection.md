# A stopping router refused a shared connection's commands for five minutes

**Found by** the independent test of the clients.

**How it showed.** After SIGTERM, ioredis 5 got `TRYAGAINLATER` for as long as it was busy, and never moved to another router.

**Cause.** It logs in as an old go-redis does, so the stop waited for the end of its pipeline. Its callers share the connection, so there never was a pause of 500 ms.

**Fix.** A real go-redis has timed out 10 s after the last command was served. From then on a connection that has given no name ends at the first end of a request, with no pause.

**What failed.** The first form waited 5 s, and for named clients too. That [cut real pipelines](stop-cuts-slow-go-redis-pipeline.md).

**Not chosen.** ioredis sends `info` after its login, which would tell it apart at once. But so may a program that uses go-redis, and that mistake debits twice.

**Test.** `a_stop_ends_a_connection_that_never_pauses_once_go_redis_would_have_timed_out`, which failed without the fix. The script has this file's name.

**Cost.** Such a client is still refused for 10 s. A go-redis that gives no name and has a longer timeout than its default may have a slow pipeline cut.

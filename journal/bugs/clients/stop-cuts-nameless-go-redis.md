# A stop cut the slow pipeline of a go-redis 9 that gave no name

**Found by** the independent test of the later fixes, as what remained of another bug.

**How it showed.** In a test of the connection, a stopping router closed it after 11 s, between two requests of a pipeline. With longer timeouts than its defaults, go-redis would then resend the writes that had run.

**Cause.** That cut is meant for ioredis 5, which never pauses. It was applied to every client that logs in with small letters and gives no name.

**Fix.** A client that logs in with `hello`, as go-redis 9 always tries to, is never cut.

**Test.** `a_stop_never_cuts_the_pipeline_of_a_go_redis_that_gives_no_name`, which failed before the fix. It imitates the library: no registry that the tests can reach has go-redis.

**Cost.** Such a client that shares its connection and never pauses is refused for up to five minutes of a stop. [That at first included ioredis 6](stop-refuses-nameless-ioredis.md).

**Left.** go-redis 8 says `auth`, just as ioredis 5 does.

# A stop cut a slow pipeline of go-redis

**Found by** the independent test of [the fix for shared connections](stop-never-ends-for-shared-connection.md), which caused it.

**How it showed.** SIGTERM came early in a pipeline of 9 MB at 10 Mbit/s. go-redis, at its defaults, debited twice.

**Cause.** We took it to have timed out 5 s after the last command was served. But its write ends once the sockets have the rest, and it then has another 5 s to read.

**Fix.** A client that has named its library is never cut so. One that has not gets both timeouts.

**Test.** `a_stop_ends_a_connection_that_never_pauses_once_go_redis_would_have_timed_out`, which had expected the early cut. The script has this file's name.

**Cost.** A stop waits about 5 s longer for a nameless connection that never pauses. For a named go-redis it waits until the pipeline ends or the stop's own time is up.

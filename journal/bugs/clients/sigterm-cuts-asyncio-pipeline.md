# A router's stop took half a second's pause for the end of a pipeline

**Found by** the independent test from outside.

**How it showed.** The event loop of `redis.asyncio` was busy for a second in the middle of 40,000 postings. The router closed the connection, and about 9,000 accounts were credited twice.

**Cause.** The stop went by 500 ms without input, even while the parser held half a command. The change from `NOAUTHANYMORE` to `NOAUTH`, on which redis-py also resends, went by a pause of a second in the same way, and ignored input that lay unread.

**Fix.** Both go by what the session has seen of the pipeline. See [Ending a connection](../../decisions/ending-a-connection.md).

**Tests.** `a_pipeline_that_has_begun_to_run_is_answered_to_its_end_wherever_it_pauses`, which failed without the fix. The script is `sigterm-cuts-asyncio-pipeline`.

**Cost.** At a stop, the last reply to a pipeline of 1 KiB or more from redis-py, valkey-py or go-redis takes about 3 s.

# A router's stop ended after 5 s, with replies still owed

**Found by** the independent test from outside.

**How it showed.** redis-py resent its pipeline to the restarted router, and raised no error. With slow syncs, about 100 of 300 accounts were debited twice. In a sound cluster, up to 133,000 of 400,000 `INCR`s ran twice.

**Cause.** The stop took whatever was left after 5 s for a client that does not read. But a deep pipeline's waiting requests get more time than that, and a long pipeline's refusals take longer to fetch.

**Fix.** A stop waits for each connection until it has all its replies, or has taken none for 10 s. Requests that have not started after a second are refused, as new input already was. See [Ending a connection](../../decisions/ending-a-connection.md).

**Tests.** `stopping_waits_for_a_client_that_takes_its_replies_slowly_but_not_for_one_that_hangs` and `a_stop_refuses_the_requests_that_still_wait_for_their_turn`, which failed without the fix. The scripts are `sigterm-outruns-paced-pipeline` and `sigterm-repeats-long-pipeline`.

**Cost.** A client that hangs holds a stop up for 10 s, and one that trickles for five minutes. The router's systemd unit allows for that.

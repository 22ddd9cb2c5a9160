# A stop held a reply past its client's timeout

**Found by** the independent test of the router's fixes. [The fix of pauses](sigterm-cuts-asyncio-pipeline.md) had caused it.

**How it showed.** A go-redis pipeline took 2.5 s to arrive, and its last reply was then held for 3.25 s more. The client resent it after 5 s, and debited twice.

**Cause.** The hold was dated from the last input, but go-redis times a pipeline from its start. `redis.asyncio` times one large command in the same way.

**Fix.** The hold is dated from the first byte of the last request. go-redis gets only the former 500 ms, since no router can tell when its pipeline began.

**Tests.** `a_stop_holds_no_reply_past_the_timer_of_a_client_on_a_slow_link`. The script is `stop-times-out-pipeline-on-slow-link`.

**Cost.** A go-redis pipeline whose link stalls for over 500 ms exactly between two commands is still cut at a stop.

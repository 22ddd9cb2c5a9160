# A pipeline of commands that cross ranges was refused in an idle cluster

**Found by** the independent test of clients (`pipeline-of-purges-refused`).

**How it showed.** Of 200 `DELRANGE`s over 32 ranges, each followed by a `SET`, 84 commands succeeded and the rest ran out of time. Pipelines of `SCAN` and `DBSIZE` did the same.

**Cause.** A request's time begins when it is read, and the router reads 256 ahead, taking each for half a round trip. These take any number.

**Fix.** While a connection has several such requests and results keep coming, no more than a second of the wait counts as a waiting request's time. That is what reading it later would have done, had the number of round trips been known.
A gap of a second between results counts in full, so in an outage the pipeline still runs out of time together.

It has since been [tied to a pipeline's depth](short-pipeline-answered-late.md), and not to its kind of request.

**Rejected.** Any fixed weight for such a request fails with more ranges. Reading no further than the first one would make a pipeline of two late after a short failover.

**Tests.** `a_pipeline_of_commands_that_cross_ranges_is_slowed_however_long_each_takes` and `such_commands_run_out_of_time_together_once_the_cluster_stops`.

**Cost.** Such a pipeline's replies can come more than 4 s after it was sent, like those of any deep one. Each command has a second less than it has alone, so a purge of over 2 s gets `PARTIAL` sooner.

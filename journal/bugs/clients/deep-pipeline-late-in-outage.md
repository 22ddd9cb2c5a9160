# Commands of a pipeline were answered late, or refused for their size

**Found by** the check of the promises under overload, and by fault tests on crowded machines. There were four causes.

## A pipeline that is deeper than the session

**How it showed.** With all nodes paused, 20,000 `SET`s took 32 s to be refused.

**Cause.** A command's time begins when it is read, and a session that has 4,096 reads nothing. So each lot began its time when the last had used up its own.

**Fix.** When a full session has had no result for a second, and its oldest command is 3.25 s old, it reads on and refuses what it finds. It also sends nothing more, since that would end as `UNKNOWN` and keep the session full.
Counting all time in the socket would have been simpler, but would refuse every bulk load that a healthy cluster only slows.

**Tests.** `a_pipeline_that_is_deeper_than_the_session_is_answered_in_time_in_an_outage`, and `a_deep_pipeline_outlasts_a_failover`.

**Cost.** After an outage of between 3.25 and 3.5 s, the rest of such a pipeline is refused where it would have run. A pipeline that keeps getting results still waits in its socket for as long as its earlier commands take.

**The first version refused sound work,** as its independent test showed. It took any full session without results for an outage: also one whose client had stopped reading (`paused-reader-loses-large-reads`), and one full of finished commands behind a single stuck one (`one-down-range-refuses-pipeline`).
Now commands must be in flight, no large replies may be coming, and most of the session must be unfinished. So a pipeline with one stuck command in every few thousand is served, and late.

## A pipeline of many round trips

The independent test of the core found replies after 4.8 to 5 s in an outage (`paced-pipeline-answered-late`), where the previous release took 3.8 s.
Reading pauses at 128 queued round trips and goes on after a second with no result, and that second was not counted. Now it is, at the cost that a command which comes later in the stall has 2.5 s.
The test is `the_time_for_which_a_stalled_pipeline_lay_unread_counts`.

## Replies after 4.35 s in an overload

The judge timed only the first command of each flooder's pipeline, because later ones took up to 4.4 s. Part of that was the harness. A flooder stops for half a second in mid-pipeline, and the commands after the stop were recorded as sent before it.
Each command now has the time at which its last piece began to be sent, and the judge times all of them.

**That was not all, and this is still open.** At load averages of 42 to 78 on 32 cores, a debug build answered 8 pipelines after 4.0 to 4.11 s. At 100 to 162, an optimised one answered about 90 after 4.0 to 4.72 s, most of them while a majority was down.
By reading, the router gives up at the first tick after 3.75 s, and counts from the turn that notices the input, so it has 150 ms for two turns. A flooded router that is short of cores takes longer over them. It was not run on a quiet machine.

## Large reads after small ones

**How it showed.** `pipelines_of_large_reads_fail_no_one` lost 24 of 1,000 reads on a crowded machine.

**Cause.** Sizes are not known before the replies come, so up to 256 reads of 1 MiB leave together, or 64 on a new connection. The session lets reads outlast their time while large replies keep coming. But the routing gives each 3.5 s, and failed the last of them.

**Fix.** While large replies keep coming, a read that fails for time or overload leaves once more. By then the session knows the sizes, and keeps two in flight. Asking for fewer at first would only have moved the speed below which it fails.

**Test.** `large_reads_that_left_together_all_succeed_on_a_slow_cluster`.

**Cost.** Each read's command is copied once, so that it can be repeated.

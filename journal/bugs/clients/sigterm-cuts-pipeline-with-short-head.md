# A stop cut a pipeline whose first piece was short

**Found by** the independent test of the clients.

**How it showed.** A delay of 0.8 s after the first 46 bytes made redis-py debit twice, in four runs of four. A new password did the same with no stop.

**Cause.** Having seen under 1 KiB was taken to show that the pipeline is short. redis-py sends all that precedes a long command by itself.

**Fix.** A connection that has written gets the long patience whatever its pipeline's size: 3.25 s in a stop, and 10 s before a plain `NOAUTH`. [Ending a connection](../../decisions/ending-a-connection.md) has the design.

**Wrong guess.** We first meant to keep every last reply back for 3 s. A client with a timeout of 1 or 2 s would then have debited twice at every stop.

**Tests.** `a_pipeline_whose_first_piece_is_short_is_answered_to_its_end`, which failed without the fix, and `a_stop_keeps_back_no_lone_writes_reply_for_long_and_runs_no_write_that_its_client_has_given_up`. Two older tests expected the early close and the early `NOAUTH`, and now expect them later. The script has this file's name.

**Cost.** At a stop, one command on each busy connection of redis-py waits 3 s. After a new password, a connection that has written gets `NOAUTHANYMORE` until it pauses for 10 s, or is closed after a minute.

**Left.** SIGINT does not wait for the rest of a pipeline that looks whole.

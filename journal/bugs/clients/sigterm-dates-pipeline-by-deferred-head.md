# A stop dated a whole pipeline by its deferred head

**Found by** the independent test of [the fix for short heads](sigterm-cuts-pipeline-with-short-head.md), which caused it.

**How it showed.** A pipeline began during a stop, and paused for 2 s and then 1.8 s. The router cut it, and redis-py debited twice.

**Cause.** All input that had waited was dated by its first byte, and the patience for a pause ran from that date.

**Fix.** It is dated by when it last grew. The client's timer runs from its last write, so no reply is later for that.

**Test.** `a_stop_measures_each_pause_from_the_last_piece_of_a_deferred_pipeline`. The script has this file's name.

**Cost.** A stop waits longer for a connection whose input trickles in, since each piece renews the wait. How much longer was not measured.

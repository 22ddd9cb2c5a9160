# A slow `SNAPSHOT` at the end of a slow pipeline could have its writes resent

**Found by** the independent test of the later fixes, as a lead from reading.

**How it showed.** Only in a test of the session. A pipeline that began with a write took over 3.25 s to arrive. Its `SNAPSHOT` then got a large cluster's extra time, which outlasts redis-py's timeout.

**Cause.** A write counted as part of the present pipeline by its age.

**Fix.** It counts until its client has all its replies and has sent nothing for 3.25 s.

**Test.** `nor_one_at_the_head_of_a_pipeline_that_arrives_slowly`, which failed before the fix.

**Cost.** A busy connection of redis-py or go-redis that has written gets no extra time for a `SNAPSHOT`. The manual already asks for a connection of its own.

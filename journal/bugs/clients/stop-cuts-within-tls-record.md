# A stop took half a TLS record for the end of a pipeline

**Found by** the independent test of clients, as a lead from reading.

**How it showed.** Only in a test of the connection. A stopping router closed it a few seconds after its input had stalled within a record, so redis-py would have resent the pipeline.

**Cause.** A stop waits 10 s for the rest of a request. But the parser sees only whole records, and those of redis-py end between two commands.

**Fix.** The rest of a record gets the same 10 s.

**Test.** `a_stop_waits_for_the_rest_of_a_tls_record_as_for_that_of_a_request`, which failed before the fix.

**Cost.** None for a client that does not stall.

# A write behind a slow `SNAPSHOT` ran after its client had gone

**Found by** the independent test of the clients.

**How it showed.** With 24,000 ranges, redis-py pipelined `SNAPSHOT CREATE` and a debit. It timed out after 5 s and resent, and each attempt's debit then ran: eleven in all.

**Cause.** Only the oldest request's time was watched, since all others' ends later. But `SNAPSHOT` has extra time in a large cluster.

**Fix.** It keeps that only while no request behind it is late. The finder also saw that a write before it may be answered before the rest of its pipeline is read. So a client that resends gets no extra time within 3.25 s of a write.

A refused `SNAPSHOT CREATE` goes on, and would have left a snapshot that no client knows. The router now drops one that is made after its refusal, or after its connection has closed.

**Not chosen.** Refusing only the late write keeps the snapshot, but answers that write after more than 4 s.

**Tests.** `a_slow_snapshot_holds_up_no_write_past_its_time_and_is_dropped_if_it_comes_after_its_refusal` and `a_slow_snapshot_makes_no_client_resend_a_write_before_it`, which both failed without the fix. The script has this file's name.

**Cost.** In a large cluster, `SNAPSHOT` needs a connection to itself.

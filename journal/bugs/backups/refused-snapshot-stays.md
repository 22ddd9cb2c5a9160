# A snapshot that was refused stayed open

**Found by** the independent test of clients (`refused-snapshot-stays`).

**How it showed.** `SNAPSHOT CREATE` got `TRYAGAIN` in an outage, and the snapshot was open afterwards for its whole day. No client had its token, and six outages left four.

**Cause.** The step that keeps it landed after the outage. The router had tried to drop it only once, since the command's time was up.

**Fix.** After its answer the router goes on dropping until every range has replied.

**Left.** It gives that up while more than four of a thread's eight places are taken, or a range that stays down would block every snapshot command. [A router that dies](dead-router-leaves-snapshot.md) forgets it too. Operators can list and drop those.

**Test.** `a_snapshot_that_was_refused_in_an_outage_is_dropped_after_it`. Its first form ran the simulated clock for less than a tick at a time, and never ended.

**Cost.** A range that is down is asked again and again.

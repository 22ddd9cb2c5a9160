# A range never served again behind a long uncommitted log

**Found by** the independent test of the core, on real processes. 0.3.0 had it too.

**How it showed.** Under a bulk load both followers lost power, and one came back. After clean restarts the range had no leader, with every node up and idle.

**Cause.** A recovering copy votes only once it has the best log, and it stopped fetching when its range's share of memory was full. Only a commit frees that, and a commit needs its vote.
The leader's log could be longer than any share, because a leader without a majority gives up the replies that it holds, and only those counted against its room. Each time that it heard a majority, it logged a whole share more.

**Fix.** Entries whose replies were given up count until they are applied. And a copy that has no leader is held only to its node's totals, which is about three shares, as one with a new leader already was.

**Test.** `a_range_serves_again_however_often_its_leader_has_logged_writes_that_it_could_not_commit`, among the node's scenarios.

**Cost.** A leader that has filled its share refuses writes until those entries commit.

**Smaller followers.** Those with less than a third of their leader's `--memory` could still lack the room. Lifting their limit would let a lying voter exhaust a node's memory. So each answer to a ping says how much its node has for unapplied entries, and a leader logs no more than its smallest peer could hold.
That costs a large node some depth of pipeline beside a small one, and a liar can bring it down to that of the least setting. The test is `it_does_when_its_followers_have_far_less_memory_than_its_leader`.

Followers whose `--memory` was lowered during that very outage [could still lack the room](../disks/memory-cut-in-outage.md).

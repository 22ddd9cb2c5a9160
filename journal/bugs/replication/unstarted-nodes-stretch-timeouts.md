# Nodes that were added and never started stretched every timeout

**Found by** tracing why `dropped-key-accuses-honest-voters` still failed now and then: in 3 of 9 runs that day.

**How it showed.** An emptied voter had not recovered after 40 s, and said that only one voter held an entry. The script adds 3,900 nodes that never run, only to fill the charter with keys. Without them it took 0.6 s.

**Cause.** A node pings whoever approvers miss. Past 32 silent nodes it takes the network for congested, and adds 20 ms to every timeout for each: here up to 78 s. Those pings also came before its own partners'. So adding some hundred nodes before starting them would slow every failover.

**Wrong guess.** We had blamed the dropped keys. The script's control passes only because its voter catches up within the 10 s in which old keys still count, before the timeouts have grown.

**Fix.** A node that is pinged only for the approvers' sake counts toward no congestion, and its ping comes last.

**Test.** `nodes_that_were_added_and_never_started_stretch_no_timeout_and_take_no_partners_ping`, which failed before, and that script, which then held in 12 runs of 12.

**Cost.** None that we know of.

# Stalls that were over made the next failover take 15 s

**Found by** the independent test of the core.

**How it showed.** Seven seconds after one follower had stopped stalling, the other was cut off from both nodes, and writes failed for 15 s.

**Cause.** A slow node sat out until its mean wait had faded, which takes tens of seconds, and meanwhile waited 15 s for a silent peer.

**Fix.** A node stops sitting out 5 s after its last stall, however much of its cost is left to fade. The failover took 15.1 s before, and 0.4 and 0.5 s after.

**Tests.** `stalls_that_are_long_over_do_not_stretch_a_failover`, which was not seen to fail, and the script `past-stalls-stretch-failover`, which was.

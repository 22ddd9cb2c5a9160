# Stalls that were over made the next failover take 15 s

**Found by** the independent test of the core.

**How it showed.** Seven seconds after one follower had stopped stalling, the other was cut off from both nodes, and writes failed for 15 s.

**Cause.** A slow node sat out until its mean wait had faded, which takes tens of seconds, and meanwhile waited 15 s for a silent peer.

**Open.** [The patch for claims](../../decisions/claims.md) also ends sitting out once a node has been prompt for 5 s, in `cost.rs`. That has not been tried with the script, `past-stalls-stretch-failover`.

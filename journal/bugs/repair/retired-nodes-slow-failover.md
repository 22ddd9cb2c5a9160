# Retired nodes stretched every timeout

**Found by** the independent test at size, on real processes.

**How it showed.** After 90 nodes had been drained and retired, a failover among the other twelve took 1.8 s, where it took 0.45 s once they had been restarted.

**Cause.** A node takes many silent peers for a congested network, and adds 20 ms to each timeout for every one beyond 32. It never forgot a peer, so retired ones counted for as long as it ran. They also used up its pings, and made the cluster look large.

**Fix.** With each heartbeat the node notes which peers the map calls dead or retired. Neither counts as congestion. A retired one that is silent is no longer pinged, and is no partner. It still counts as silent, which repairs and restarts rely on.

**Test.** `nodes_that_are_dead_or_retired_stretch_no_timeout_…`, in `liveness/peers.rs`.

**Cost.** One pass over the peers, twice a second.

# A node went on probation after its trouble had ended

**Found by** the simulator: `outages` 9200173 at `fbbc755e`.

**How it showed.** While another node was cut off, a sound one handed over all its ranges, and took them back 7 s later.

**Cause.** Every disk had been slow, and had become quick. The node's cost was fading, from 14 ms to 12. The usual cost, which is in whole milliseconds, had faded sooner, so the limit of four times that fell past it.

**Fix.** A probation begins only if the cost has not fallen since it was last judged.

**Test.** `trouble_that_peers_shared_is_no_cause_once_it_is_over`, in `data/liveness/src/cost.rs`. It fails without the change, and also asks that a node which stays slow goes on probation. The case was not staged on real processes.

**Cost.** A node that gets better, but stays four times as slow as peers that got better at the same time, goes on probation only once its cost has stopped falling.

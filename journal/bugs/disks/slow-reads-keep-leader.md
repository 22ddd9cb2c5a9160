# A leader whose disk read slowly went on leading

**Found by** the independent test of the core, on real processes.

**How it showed.** Each read of the leader's disk took 300 ms. Half of 200 requests a second failed for as long as that lasted, beside two sound voters.

**Cause.** A node's cost, by which it hands its ranges over, counted its event loop and its syncs, but no reads. No single read took the 700 ms that make a node unhealthy.

**Fix.** The cost now counts what a lookup takes, for the share of the time in which any are running. Only the first 16 count, since the others merely queue, and load is no reason to move leaders.
A node also tells its peers what its last lookups took, so that where all disks are slow none stands out.

**Tests.** A unit test in `liveness/cost.rs`, and the script of this name.

**Cost.** A node that can finish no more than about 1,600 lookups a second while it is saturated now hands over, if its peers are four times as quick.

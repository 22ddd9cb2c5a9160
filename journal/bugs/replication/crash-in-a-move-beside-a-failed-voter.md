# A moving range is slow to answer after a crash beside a failed voter

**Open.** No fix was tried.

**Found by** new seeds of the simulator's mode `outages`: 3000197 and 3000241, of 300 on `8d086de6`. Both still fail on `df493dbe`. On `1af0c846`, one of 500 failed with the same words, so the latest fixes did not bring it.

**How it shows.** One voter has failed. Another crashes and restarts, and the range has not answered 2 s later. The run ends there, so we do not know whether it would have.

**Cause.** Not traced. In both seeds the range is in a joint membership and has a leader, and its three live copies are ready and hold the same entries.

**Test.** Only `scripts/simulate --mode outages --seed 3000241`. CI's seeds use real signatures, with which that seed takes another course and passes. A search of 100 s on 32 cores found none that fails there.

**Cost.** None yet.

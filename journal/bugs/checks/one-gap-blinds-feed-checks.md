# One gap turned off a seed's checks of the feed

**Found by** the review that listed weakened checks.

**Cause.** After any gap the simulator checked neither missing records, nor replies, snapshots or the final data. And any fault, on any node at any time, explained a gap.

**Fix.** The simulator notes which nodes held which keys, and when each was harmed, altered or took an image. Lost records need two such nodes of the gap's keys within its beat. A gap excuses only the writes to those keys that two such faults followed, and a vouch alone excuses none. The rows that those writes name are unsure until a later record gives their value. All else is checked as in a seed with no gap.

**Test.** `verify/sim/tests/feed.rs`, and any run with `--feed`.

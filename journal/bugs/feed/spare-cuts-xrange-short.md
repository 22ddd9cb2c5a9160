# An `XRANGE` on a spare feeder lacked its last beat

**Found by** the independent test of the clients.

**How it showed.** A job took a mark from one feeder, and at once asked another for the range up to it. 23 of 24 payments were missing, with no error.

**Cause.** A feeder looked for newer manifests only if the range began beyond what it knew. It cut the end to what it had last seen.

**Fix.** It also looks if the range ends beyond that, and fails if it cannot.

**Test.** `a_range_has_the_beats_that_another_feeder_has_just_added`, and the script `spare-cuts-xrange-short`.

**Cost.** One more read of the store for each `XRANGE` that ends at `+`.

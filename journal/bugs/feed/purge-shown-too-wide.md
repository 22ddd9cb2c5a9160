# A user was shown a wider `DELRANGE` than had run

**Found by** the independent test of the feed.

**How it showed.** A user with `{*}:balance` and `{*}:entry:` was told that a live balance had been deleted.

**Cause.** To hide others' keys, each end of the span was moved to the prefix within its tag, even outward.

**Fix.** Ends move only inward, if need be to the tag's own bound.

**Test.** `the_spans_that_a_user_is_shown_hold_just_its_keys_that_were_purged` tries every pair of 27 bounds. The script `feed-shows-delrange-wider-than-it-was`.

**Cost.** None.

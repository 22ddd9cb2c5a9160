# A rebuilt range never began beside a new voter with a full disk

**Found by** the independent test of the nodes' fixes, in the fix of [a lying survivor](survivor-fills-late-voter.md).

**How it showed.** After a rebuild the survivor and one sound voter ran, and the third had a full disk. The range gave `TRYAGAIN` until operators signed `draft vouch` (`rebuild-waits-for-full-voter`).

**Cause.** A new voter takes the survivor's image only once its fellow says that it has had no part in the range. An empty copy said so only while it was asking for an image itself, since until then a split may be about to fill it.
A copy on a full disk stops asking. It was not dead either, so it could not be passed.

**Fix.** No split fills a rebuilt range's first voter, so on a full disk it says so at once (`replica/images/holding.rs`).
Saying so at once on any disk would have a cost: a voter that has let its fellow begin can no longer pass that fellow's death.

We read this release's other waits for a voter that is heard. The one for [disclaimers](../clients/full-follower-blocks-renumbering.md) had the same mistake.
A look back for a `WATCH` gets an answer from a full voter, and aborts. A copy that needs a second holder of an entry goes on without a full voter or asks operators after 10 s.

**Test.** `a_rebuilt_range_begins_beside_a_new_voter_whose_disk_is_full`. The script held in three runs of three.

**Cost.** None that we know of.

# A follower replayed writes with large replies at a crawl

**Found by** the independent tests of the data nodes and of the routers, each by itself.

**How it showed.** A voter that had missed 400 transactions which each read 1 MB replayed 22 a second, nearly idle. With another voter down, the range stopped for 18 s.
With `--memory 512MiB` a follower fell behind with no fault at all, and the loss of the other stopped the range for 30 s.

**Cause.** A leader fills a slice by the bytes of the log. A follower takes entries by their weight, which counts replies, effects and purges, and drops the rest. It acknowledged the part that it took.
To the leader that looks like an answer to an earlier slice, so it sent nothing more until its timer, four times a second. Each round brought about five entries.
Stored entries and a recovery without a leader were not affected, since there the copy asks for each slice.

**Fix.** A follower that has dropped entries for want of room asks for them once it has applied what is committed and has room again (`replica/rest.rs`). It does so with `Rejected`, and a hint that is no less than `after`, which no follower sent before.
The leader answers with one bundle, not a whole slice. What a follower may take is unchanged, and so is its memory.

**Tests.** `weights` among the node's scenarios: 200 such entries took 8 to 11 s of simulated time, and take under one. The scripts `large-replies-slow-catch-up` and `large-replies-leave-follower-behind`.

**Cost.** A round trip and up to 64 KiB for each few entries. A copy that waits for room is ticked meanwhile.

**What failed.** The first fix asked only if the slice had brought some progress. That passed both scripts. But remembered replies go to the store, whose buffer then filled after every 45 entries, and each time the follower waited for the timer again.

**Wrong guesses.** The tick that `catch_up.rs` waits after an untaken slice plays no part. A larger `NOTES_WORK` would only have raised five to what the memory admits, which is 13 at most.

**What is left.**

- Writers are not slowed for a voter that replays the log, as [they are after an image](writers-outrun-repair.md). Sixteen clients that read 1 MB of random bytes in each write kept every store busy, at about 190 MB a second.
  A voter that had been away for 15 s then replayed about 130 entries a second against their 95, and was still behind after 20 s. The loss of the other follower then stopped the range for 7 s.
  An emptied voter, and one with 16 ranges, were still behind after 40 s, and the stops were 4.3 and 1.6 s. The pacing after an image reckons in bytes of the log, too.
  To slow writers for any voter that lags would have one slow disk set the range's pace for good. That was not tried.
  `known_issue_a_voter_catches_up_beside_writers_that_keep_every_store_busy` shows it.
- A follower whose room is all taken by uncommitted entries learns of their commit with the leader's next message. If the leader's disk is the slower, that can be its timer's, once for each such batch.

# Writers outrun a very slow new copy

**Found by** the author of the pacing, and shown on real processes by the independent test of the core. **It is still open.**

**How it shows.** A move's destination has about 1% of a core, and clients write flat out. It gets its image, never catches up with the log, and is in the end called stalled.

**Cause.** A leader holds writers to half the pace of a copy that replays at least half a slice, 512 KiB, each second. Beside a slower one they keep 30 ms of every 250, and after 3 s without progress all of their time.

**Why it stays.** The leader has only the copy's word for its pace. Whatever rate we let a slow copy impose, a lying or dying follower can impose for as long as it likes, so a repair that always ends means a range that one follower can stop.
We worked through a floor in bytes in place of the free time, and did not build it. At the 256 KiB a second that a liar can impose today, it helps no copy that is not helped already. A lower one only moves the bound.

**Tests.** `images::known_issue_writers_do_not_outrun_a_copy_that_takes_seconds_for_a_slice`, among the node's scenarios, and the script of this name.

# A snapshot that was made was answered "nothing was written"

**Found by** the independent test of the fixes of late replies (`shed-snapshot-stays-open`). [That fix](late-replies-make-go-redis-resend.md) caused it.

**How it showed.** Behind 4 MB of late replies, go-redis's `SNAPSHOT CREATE` got `TRYAGAINLATER`, and the snapshot stayed open for an hour.

**Cause.** It is no write, so its result gave way like a read's once small ones could.

**Fix.** No result of `SNAPSHOT` gives way, and sizes are taken from the result itself.

**Test.** `a_snapshot_that_has_been_made_never_gives_way`, which fails without that exception. It passed on the code before, whose reckoning made its small imitated reply too short to give way. The script showed the bug there.

**Cost.** None.

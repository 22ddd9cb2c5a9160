# A copy that crashes and then takes an image lacks its last entry's record

**Found by** a scenario of the feed, when a feeder's start became a tick longer. It is mended in part.

**How it shows.** Beside a second copy that lacks that record, the feed has a gap, which it reports. That takes two faults in one range.

**Cause.** A log notes a commit only with its next entry. So after a crash the copy does not apply its last one, and an image then replaces it. The scenario had passed only because its last entry happened to be a tick. I gave it one more write, which only avoids the bug. A review objected, and that write is gone again.

**Fix.** While the feed is on, a follower logs the commit of its last entry at once, and a leader within a second. Doing both only each second still failed the scenario. It costs a small record whenever a range falls quiet.

**Left.** A copy can crash before it learns of the commit. The image's history shows which of the copy's entries were committed, so it could file their records first.

**Test.** `a_copy_that_took_an_image_is_no_witness_and_the_feed_waits_for_the_one_that_is`, and for what is left `known_issue_a_copy_that_crashes_and_then_takes_an_image_keeps_the_record_of_its_last_entry`.

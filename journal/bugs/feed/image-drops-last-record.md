# A copy that crashes and then takes an image lacks its last entry's record

**Found by** a scenario of the feed, when a feeder's start became a tick longer. It is open.

**How it shows.** Beside a second copy that lacks that record, the feed has a gap, which it reports. That takes two faults in one range.

**Cause.** A log notes a commit only with its next entry. So after a crash the copy does not apply its last one, and an image then replaces it. The scenario had passed only because its last entry happened to be a tick. It now makes one more write on purpose.

**Not tried.** The image's history shows which of the copy's entries were committed, so it could file their records first.

**Test.** `known_issue_a_copy_that_crashes_and_then_takes_an_image_keeps_the_record_of_its_last_entry`.

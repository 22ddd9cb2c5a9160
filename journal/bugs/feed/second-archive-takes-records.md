# A second archive took records from the real one

**Found by** the independent test of the feed.

**How it showed.** A new spare ran for 4 s with another `--to`. The real archive lacked up to 1,360 of 1,500 writes, with no gap, and verified.

**Cause.** Nodes dropped records on any feeder's word. And a release did not void the pages that followed it, so an empty one passed for the beat's end. The same could befall a page that was being read.

**Fix.** A feeder [refuses an archive](../../decisions/one-archive.md) that lacks what nodes have released. A release changes the tenure of the pages that it touches, and a page whose tenure has changed while it was read is not sent.

**Test.** `a_second_archive_is_refused_and_takes_no_record_even_after_a_loss_of_power`, `an_archive_that_was_replaced_is_refused_and_leave_to_replace_one_counts_once` and `a_beat_whose_records_are_released_between_its_pages_does_not_pass_for_whole`. The script `second-archive-cuts-beat-short-in-silence`.

**Cost.** Moving to a new archive, or going on from a stale mirror, now takes `--give-up-through`.

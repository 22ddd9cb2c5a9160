# Searches of the archive assumed that its dates ascend

**Found by** the independent tests of backups and of reports, and the test of the first fix.

**How it showed.** The feeder's date was behind for some seconds. Afterwards `feed prune` deleted 23 beats in place of 4, `restore --until` held later writes, and `--until end` refused a whole archive.

**Cause.** All three, and `feed verify --since`, searched by halves on the dates.

**Fix.** A backup's marks are found by going back from the end until they cover all keys. A time is sought by reading the dates in order. If a step back leaves room for another answer, `restore` and `prune` refuse and name the beats, and `verify` begins earlier.

**Test.** `a_date_that_was_once_wrong_neither_moves_a_restore_nor_lets_later_beats_be_pruned` (200 seeds) and `a_backups_marks_are_found_whatever_the_dates`. The scripts `past-wrong-date-prunes-needed-beats`, `past-wrong-date-restores-bad-batch`, `wrong-date-blocks-restore-until-end` and `stall-hides-date-set-back`.

**What failed.** The first rule doubted only a leap at the moment itself, and the seeded test found one before it. The second let a later leap make up for a step back, but a stall of the feeder looks the same. Forcing dates to ascend was not tried: one date in the future would spoil all later ones.

**Cost.** A restore reads every manifest from its backup to the archive's end, twice if it is given a time. A prune reads those that it deletes. After a date has gone back, operators must name a beat, until that place is behind their backup or pruned.

**Left.** A date that is wrong throughout shows no step. Times are by the feeder's clock.

# A standby applied a beat twice after feeders went on from a mirror

**Found by** the independent test of backups.

**How it showed.** The first cluster had the balances 70 and 30, and the promoted one 40 and 60.

**Cause.** Only the range that was furthest behind had its beat's hash compared with the archive. The mirror's next beat had the same number as the lost one, and more records.

**Fix.** `start_for` compares every range's hash before anything is taken over. The first range marks a beat as begun with its hash, where it had only the number. A beat that all ranges have may now be pruned, since the next names its hash.

**Test.** `a_standby_goes_on_only_from_an_archive_that_has_the_very_beats_of_all_its_ranges`, and the script `mirror-makes-standby-add-twice`.

**Cost.** Such a standby must be made anew.

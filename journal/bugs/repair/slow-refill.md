# An emptied disk regained four copies in three seconds

**Found by** the independent test of the core, on real processes.

**How it showed.** After a drain, 95 of 240 tiny ranges were still short 45 s after a disk was emptied. Without the drain it took 2 s.

**Cause.** A copy asked the voters that it last knew for missed entries. One that had left never answered, which cost 3 s in one of the node's four places.

**Fix.** It asks the map's voters if those are newer, as it does for an image.

**Tests.** `refills::an_emptied_disk_asks_no_voter_that_has_left`, among the node's scenarios, and the script of this name, which now takes 2 s.

**Cost.** None.

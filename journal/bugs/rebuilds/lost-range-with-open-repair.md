# A range with no copy left held up the rebuild of all others

**Found by** CI, in which `keys_that_lost_every_copy_can_be_restored` failed once: the first draft stopped at the slip `empty`, and named a survivor.

**Wrong guess.** I took that survivor for a voter that had been slow to start, and so the test's set-up for too hasty. But its log held no row of the range, and the three
killed nodes' logs all did. It was no voter at all.

**Cause.** The three nodes were declared dead in different blocks, and a repair was ordered in between. Its destination never got a byte, but counted as a holder. So the
range was not left out of the draft, and operators had to accept an empty range in order to rebuild any other.

**Fix.** A range is gone if all its voters are retired and any destination says that it has nothing. Signers see the slip `empty` whenever no voter is left.

**Test.** The script `lost-range-with-open-repair` forces that order of events.

**Cost.** If only a move's destination has the data, signers need `--allow empty` too, since the map cannot show them that.

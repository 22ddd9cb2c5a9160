# An emptied tag went on giving TAGFULL

**Found by** the independent test of a range's state machine, in 6 of 6 runs on `e1d06905`, with no fault.

**Cause.** A leader measures a full tag again once something has been written. The gauge for merges ran first, found the range small, and set that count to zero.

**Fix.** The leader also measures again if the whole range is known to be smaller than the tag was. And the gauge now takes off only what had been written when it began, since it may not have seen the rest. It costs nothing.

**Tests.** `a_full_tag_takes_writes_again_once_it_is_emptied_in_a_range_that_may_merge`, and the script `emptied-tag-stays-full`.

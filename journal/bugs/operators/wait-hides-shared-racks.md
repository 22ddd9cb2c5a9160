# `wait` said only "done" while every range was short of racks

**Found by** the independent test of the operator's tools.

**How it showed.** A new node never started, and was declared dead. The moves to it ended, and `wait` said "done".

**Cause.** It waits for the moves that are open or due, and none was.

**Fix.** It counts the ranges that would still stop with one rack or site, in its last line and its JSON. It still exits with 0, since a cluster of three racks that has lost one can do no better, and `wait` would never end there. `health` exits with 1.

**Test.** `an_end_of_the_moves_is_not_passed_off_as_safety`, which checks only the words.

**Cost.** None.

# `wait` said only "done" while every range was short of racks

**Found by** the independent test of the operator's tools.

**How it showed.** A new node never started, and was declared dead. The moves to it ended, and `wait` said "done".

**Cause.** It waits for the moves that are open or due, and none was.

**Fix.** It counts the ranges that are short of racks or sites, in its last line and its JSON. Its first words were that those "would stop with one rack", which the next independent test showed to be untrue of five copies in three racks. The console and the manual had said the same. It still exits with 0, since a cluster of three racks that has lost one can do no better, and `wait` would never end there. `health` exits with 1.

**Test.** `an_end_of_the_moves_is_not_passed_off_as_safety`, which checks only the words.

**Cost.** None.

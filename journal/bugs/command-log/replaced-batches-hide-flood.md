# Replaced batches hid the report of a flood

**Found by** the drill `log-flood`, which failed on a busy machine, and did so again with its whole cluster on one core.

**How it showed.** A standby sent empty batches, and no alert said that it had spent its budget. The `flood` alert said only that a batch was one too many.

**Cause.** A batch whose number another had taken still waited 6 s for its block. On a slow machine such batches filled the list of 64. That report has the signed batch for evidence, so the later one never took its place.

**Fix.** A block that takes a number ends the wait of the rivals for it that need no more judging. They are reported at once.

**Test.** `batches_whose_numbers_are_taken_leave_room_for_the_next`.

**Cost.** None.

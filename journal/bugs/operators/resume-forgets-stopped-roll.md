# `roll --resume` repeated processes after another roll

**Found by** [the check of the operators' tools](../../measurements/checking-the-operators-tools.md).

**How it showed.** A roll stopped, and operators rolled one process to mend that. `--resume` then restarted the finished nodes again.

**Cause.** Approvers kept only the latest roll, and did not know whether it had finished.

**Fix.** A roll tells them when it has no step left. The unfinished one that it displaced is then the last again.

**Cost.** One new request in the protocol. Approvers keep this in memory, so a roll in between that restarts them still forgets the earlier one, and restarts too much.

**Tests.** `a_roll_that_has_stopped_is_the_last_again_once_a_later_one_has_finished`, and `a_roll_stops_at_the_first_trouble_and_resumes_where_it_stopped`, which now has a roll in between.

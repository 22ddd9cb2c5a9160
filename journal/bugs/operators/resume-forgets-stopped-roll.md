# `roll --resume` repeats processes after another roll

**Found by** [the check of the operators' tools](../../measurements/checking-the-operators-tools.md). **It is open.**

**How it showed.** A roll stopped, and operators rolled one process to mend that. `--resume` then restarted the finished nodes again.

**Cause.** Approvers kept only the latest roll, and did not know whether it had finished.

**What failed.** A roll told approvers when it had no step left, and the unfinished one that it had displaced became the last again. The independent test of that change showed in 3 runs of 3 that this is worse: after `--resume --skip n2`, a `--resume` for n2 went back to a roll that had been given up long before, restarted nothing, and exited 0. We had judged a return to an older roll harmless, and had overlooked that a roll with `--skip` or a selection also has no step left. The change was undone.

**Left to try.** Approvers cannot tell which roll is meant, so operators must name it, as by its time.

**Cost.** Some processes restart twice.

**Tests.** `known_issue_a_roll_that_was_cut_short_is_remembered_after_another_has_ended` is expected to fail. The script `resume-goes-back-to-older-roll` guards against the failed fix.

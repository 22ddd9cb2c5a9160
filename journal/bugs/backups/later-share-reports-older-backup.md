# A later share reported an older backup as its own

**Found by** the independent test of the operators' tools.

**How it showed.** In a place that held a finished backup, share 1 failed, but every other share exited 0 and printed the old digest.

**Cause.** A share that joins took any finished backup for the one that it was to join, as `--resume` does.

**Fix.** A backup cannot finish without a share that has ranges. So such a share refuses a finished one, unless it resumes.

**Cost.** A script that repeats a share that has succeeded needs `--resume`.

**Test.** `a_backup_that_is_shared_or_resumed_is_still_of_the_moment_at_which_it_began`, whose new line failed before.

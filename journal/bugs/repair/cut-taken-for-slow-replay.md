# A copy that had been cut off took a second image

**Found by** `disks` 36, once payments had shifted the default seeds.

**Cause.** A learner had its image, and then did not hear its leader for 16 s. When it did again, it divided the few entries that it had replayed by all that time, and concluded that a new image would be quicker.

**Fix.** Time without a leader does not count.

**Test.** `a_copy_that_was_cut_off_from_its_leader_is_not_taken_for_slow`.

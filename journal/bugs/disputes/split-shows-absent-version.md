# After a split, `disputes` invented the version "absent"

**Found by** the second independent test of operators' tools. A copy that had come by repair was listed as holding "(absent)" once the range had split, and
`draft settle --keep` of it deleted the balance.

**Cause.** A missing row counted as a version if the copy's latest image was older than the dispute. A split's child forgot that index. The guess was wrong in the other
direction too: a copy whose true version was "absent" stopped showing it after any image or comparison. Nobody had reported that, and the new test found it.

**Fix.** A node shows a version only for a row that it [marked](disputed-version-lost-in-split.md). Passing the index on to the child was the suggested fix. It would have
left the second fault, and a merge, whose two halves number their entries differently.

**Tests.** `versions::a_copy_with_no_version_lists_the_dispute_and_invents_none_even_after_a_split` and `a_row_that_is_absent_is_a_version_and_stays_one_after_an_image`
in the node's scenarios, and the script `split-shows-absent-version`.

**Cost.** None beyond the marks.

**The script's set-up** failed in 3 runs of 8 on a busy machine. It stops a voter and then alters a value in another's memory, and the repair, due after 3 s, sometimes came first. The new copy then outvoted the altered one,
which was rebuilt, as it should be, so no dispute opened. The coordinators are now stopped until the dispute is open, in all seven scripts that share this set-up. With them stopped it held in 11 runs of 11. On `ef283585` it showed the bug in 3 runs of 6, and before the change in 3 of the 4 that got past the set-up.

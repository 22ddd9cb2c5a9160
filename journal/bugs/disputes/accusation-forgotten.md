# A restart or a merge forgot that a copy had been found wrong

**Found by** an independent review of the design, by reading. Tests showed both. It was not staged on real programs.

**Cause.** A leader's verdict makes a copy compare itself, and until then a rebuild counts the copy as doubted. The verdict was only in memory, and a merge kept only the lower copy's. So after a power cut operators could rebuild from an altered copy with no warning.

**Fix.** The verdict goes into the write-ahead log and each checkpoint, and a merge passes it on. It costs one record for each new verdict.

**What we did not do.** Saving an accused copy as unchecked needs no new field. But a verdict is one leader's word, and a liar could so take both honest copies' standing as sources. Refusing to merge would let it block merges.

**Tests.** `a_copy_that_was_found_wrong_is_still_doubted_after_a_restart` and `a_copy_that_was_found_wrong_is_still_doubted_after_a_merge`. The first version of the latter passed without the fix, since the leader that gave the verdict does not merge. Its successor does.

# A rebuild took half an image for a whole copy

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** A node back from maintenance was taking an image when the other two were lost. After the rebuild one tag held 132 rows of the last `MSET` and 119 of the first.

**Cause.** The survivor took any copy that owned keys for a source, also a damaged or outvoted one, and marked the result whole. It never checked that its sources covered the span.

**Fix.** Only a whole copy counts, on both sides. `draft` and `submit` stop if none covers the range, so that operators can still bring a lost node back. If they allow it, the keys
without a whole copy begin empty. The rows that lay there are first kept for good, and reported as `writes-dropped`.

The survivor also listed its sources before it had applied their logs, and would apply a merge whose upper half it lacked, which makes a copy give up its data. It now lists them
afterwards, and stops before such a merge.

**Tests.** The scenario `half_an_image_is_kept_and_reported_and_never_served` failed before, and `only_whole_copies_of_every_key_count` covers the draft. The planted bug is `rebuild-from-partial-copy`.

**Cost.** A survivor in mid-image gives an empty range where it gave mostly right rows. They are in `kept --rows`, but operators must judge them.

**Not chosen.** Disputing only the tag at the image's cursor is unsound: the cursor is not saved, `ONCE` ids come after all rows, and damage makes a copy partial too. Refusing only on the node comes too late,
since the lost nodes are retired by then.

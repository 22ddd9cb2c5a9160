# `draft rebuild` called a promoted cluster a standby

**Found by** repeated runs of the short scripts: `rebuild-closes-promoted-keys-for-good` failed in one of ten.

**Cause.** Any surviving copy that still followed the feed made the cluster a standby, even one that had only missed the promotion. It showed when a second range was lost too, and had an open survivor.

**Fix.** Copies decide that only if no leader tells. A live leader of an open range shows that the cluster was promoted.

**Test.** `a_standby_is_rebuilt_only_from_copies_that_are_closed`.

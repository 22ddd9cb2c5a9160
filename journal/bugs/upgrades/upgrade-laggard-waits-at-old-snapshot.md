# After the upgrade from format 5, a laggard waited at a snapshot's opening

**Found by** the independent test of the store, on real processes.

**How it showed.** A voter was stopped, a snapshot was taken, and the cluster was upgraded. Another voter did not come back. Every range waited at `one-source-left`.

**Cause.** Format 5's opening entry [names its snapshot with no proof](../../decisions/an-id-that-proves-its-moment.md), so a copy took it only from two holders.

**Fix.** A copy takes it from one while it recovers, if the cluster is older than format 6 and the log before the entry has nothing of this release (`takes_named` in `range/opening.rs`).
Today's routers' writes cannot pass for older ones, so a liar cannot put one before the opening. It can still leave writes out, but so it can whenever it is a laggard's only source.

**Tests.** `a_returning_copy_takes_an_old_opening_from_one_holder_only_before_any_entry_of_this_release`, which failed before, and the script of this name.

**Cost.** Beside such a copy, a liar can open a snapshot of the earlier release at another point among that release's writes, as it could under that release.

# An honest copy skipped a write that had a new number

**Found by** an independent model that killed nodes while a range was dropping large replies. A restarted copy diverged, and was outvoted.

**Cause.** A write under a new number runs only if the range has forgotten its old ones, which depends on what is applied. Its leader had applied enough. A follower waited only for its *own* commit index, which lags the leader's until it has passed those entries, and lags further in a replay. It then took the write for a forgery, and skipped it. Copies that all replayed in that way could have lost an acknowledged write.

**Fix.** The copy waits until the old numbers are forgotten, or every earlier entry is applied. The result then depends on the log alone.

**Test.** `a_renumbered_write_waits_for_the_entry_that_forgets_its_old_number`, and the planted bug `renumbered-by-own-commit`.

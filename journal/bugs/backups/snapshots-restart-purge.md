# New snapshots made a purge begin again

**Found by** the independent test of clients, on real processes.

**How it showed.** With a new snapshot every 15 s, a `DELRANGE` of a million keys in one range gave `PARTIAL` with its own start, 40 times in two minutes.

**Cause.** Under a snapshot a purge first keeps every old value, a piece at a time, and deleted only with the last piece. A value that is kept serves only the snapshots that were open then, so each new one voided all that had been done.

**Fix.** A piece ends between two tags where it can, and is deleted by the entry that keeps it. Each copy checks that the edge divides no tag. It is a new kind of entry, so those of earlier releases mean what they did.

**Tests.** `new_snapshots_do_not_make_a_purge_of_many_tags_begin_again` in `data/kv`, and the script.

**Cost.** Under a snapshot a range is no longer deleted in one step. Each tag still is, which is all that a range that may split could promise.

**What is left.** One tag that takes longer to keep than the time between two snapshots still begins again. Keeping its values under a later epoch was weighed on paper: a write between two pieces would leave a copy that a later snapshot takes for the present.
So was marking a kept value as still present, for later snapshots to share: every write would then have to clear that mark, and the sweep to spare such values, which changes what logged entries mean. Making snapshots wait for the purge would stop backups for minutes.

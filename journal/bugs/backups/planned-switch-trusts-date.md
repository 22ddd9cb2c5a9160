# A planned switch trusted the feeder's date

**Found by** the independent test of backups.

**How it showed.** With the feeder's date 5 s ahead, `standby promote --after` did not wait, lost the last 100 writes, and said that it had them all.

**Cause.** It compared the feeder's date with the operator's.

**Fix.** Each manifest says which beat the archive had when its own began to close. The promotion notes where the archive ends, and waits for a beat that was closed after a later one was stored. [The decision](../../decisions/proving-a-beat-fresh.md) has the options. It also checks that the beat is in the chain that it replays, and fails if an earlier run had decided the end.

**Test.** `a_planned_switch_waits_for_a_beat_that_was_closed_after_it_began_however_late_the_dates`, and the script `promotion-after-trusts-feeders-date`.

**Cost.** Manifests have a second format. `--after` needs running feeders of this release, and waits for two manifests in place of one: up to two minutes in a cluster that has long been idle.

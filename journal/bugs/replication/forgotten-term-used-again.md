# A forgotten term was used again, and a dropped write was not kept

**Found by** a fault test that failed once on a crowded machine: `dropped::a_leader_keeps_and_reports_an_acknowledged_write_that_it_must_drop`.

**How it showed.** Operators vouched for an old disk while the only other copy of a write was down. That loses the write, as the manual warns. But the copy that had it should then keep it and raise `writes-dropped`.
It raised only `forked-range`, and kept nothing.

**Cause.** Its log showed that the machine's load had caused an election after the backup, so the write was entry 5 of term 2. The restored copy and the third knew only term 1, and elected their own leader for term 2.
Its entry 5 had the same position. What a copy keeps and reports goes by terms, so it saw no conflict. The hashes did differ, and the copy gave way.

**Fix.** A copy that recovers on operators' word, and finds no leader, passes over 4,096 terms. It is done in the node and not in Raft, whose exhaustive model has only three terms.

**Test.** The scenario `also_if_the_old_disk_has_forgotten_its_leaders_election`, and the planted bug `reuse-forgotten-term`. The fault test is unchanged.

**And then.** If the same backup was restored and vouched for twice, with a different copy down each time, both leaps ended at the same term. A leap is now a random one of 4,096 multiples of that length. `an_old_disk_that_is_vouched_for_twice_begins_different_terms` failed before.

# The upgrade lost a write that had a new number

**Found by** an independent model that compared what replaying an entry means in this build and in `5afc9e75`, and then staged it on both programs. An acknowledged `SET` was gone after the upgrade, in one run with no alert.

**Cause.** A range with over 16 MiB of remembered replies used to forget a whole session. We changed that to the older half of the replies, and took it for a matter of memory. But a write under a new number runs only if the range has forgotten its old one. So the replay of an old log forgot less than the release had, and skipped a write that had run.

**Fix.** An entry from outside the hash chain, which only earlier releases logged, drops replies in their way. All copies agree on which entries those are, however far each had checkpointed. Dropping by size now happens in one place, which must be told the way.

Two other cures fall short. Trusting an old entry's new number would keep the write, but leave copies with different sessions if their checkpoints differed. A new `kv::MEANING` would not cover a merge, whose entry names none.

**Test.** `a_renumbered_write_runs_if_the_release_that_logged_it_had_forgotten_its_old_number`, and the planted bug `shed-old-entries-anew`.

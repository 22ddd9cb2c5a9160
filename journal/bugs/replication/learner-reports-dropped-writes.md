# A lying leader could have a learner report dropped writes

**Found by** a scenario that was kept as an expected failure.

**How it showed.** The leader gave a write to a move's learner alone, and called it committed. Once the range had gone on, the learner reported `writes-dropped`, whose advice is to apply the write again. No client had been told that it was saved.

**Cause.** The report took "committed here" for "acknowledged". A learner confirms nothing.

**Fix.** An overruled learner reports `forked-range`, and keeps the writes as before. It reports `writes-dropped` only if the range doubts their term, as after a vouch.

**Test.** `a_lying_leader_cannot_have_a_learner_report_dropped_writes`, which failed before.

**Cost.** If a liar's fork did lose a write, and the honest voter that confirmed it has lost its disk, the learner's alert names the fork and not the write.

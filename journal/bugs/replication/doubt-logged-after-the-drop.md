# A dropped write was not reported if its copy came back quickly

**Found by** the same fault test as [the forgotten term](forgotten-term-used-again.md), which failed again after that fix.

**How it showed.** The copy with the lost write came back 0.3 s after operators had vouched for an old disk. It kept the write and raised no alert, so the write would have been deleted after the grace time.

**Cause.** Its log showed that it set the write aside when the range had committed entry 5, and that the doubt was entry 6. It asks for the range's doubts only as it drops entries.

**Fix.** It looks again whenever it applies a doubt.

**Test.** The scenario `also_if_its_leader_is_back_before_the_doubt_is_logged`, and the planted bug `ignore-later-doubt`.

**And then.** What it had set aside was known only in memory, so a restart before the doubt still lost the report. A node now reads its kept writes as it starts. `also_if_it_then_restarts` failed before that.

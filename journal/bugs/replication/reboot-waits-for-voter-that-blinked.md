# A reboot waited for a failed voter that had paused before

**Found by** the independent test of the core, on real processes.

**How it showed.** A voter stalled for a second, and failed four seconds later. Another rebooted 1.5 s after that, and its ranges waited for operators.

**Cause.** A peer that had lately returned was not shut out until it had been silent for 2 s. The manual promises a proof after one.

**Fix.** It is shut out after 800 ms, unless its slow answers are still arriving or some range has no majority without it.

**What failed.** Without that last exception, 310 requests failed in the scenario of a voter that pauses for 900 ms beside a lost one.

**Test.** `a_reboot_does_not_wait_for_a_voter_that_had_paused_once_before_it_failed`, which failed before, and the script of this name.

**Cost.** A voter whose pauses last over 800 ms must be let back after each, which takes a sync and a round trip to witnesses.

# A snapshot outlived its time for good

**Found by** the simulator, in one of 2,900 seeds with payments: a range still kept old values two minutes after a snapshot of 8 s.

**Cause.** A leader asks for a tick of its range's clock, and begins a sweep, in the same turn every 2 s. It logs no upkeep while a tick is unapplied, and so threw away a sweep that ended just then. With a steady disk and network, that was every sweep.

**Wrong guesses.** A lost task, and a merge that had moved the snapshot's end. Printing the sweeper's state showed that it found the right thing each time.

**Fix.** An interrupted sweep runs again as soon as the leader may log.

**Test.** The simulator's check of a settled cluster. The seed passes with this change alone. No scenario has the timing.

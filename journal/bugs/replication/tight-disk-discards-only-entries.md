# A tight disk discarded entries that no other voter could give

**Found by** the review of changed tests, by reading.

**How it showed.** In a scenario, a leader at one end of a cut link withdrew with entries on their way. The next leader was the only copy to have committed them. They took over a quarter of its free space, so it discarded them, and the range stopped.

**Cause.** Only the trimming of missed entries asked whether another voter had committed them.

**Fix.** Discarding asks too. An honest voter holds such entries in its memory for unapplied ones, so a node keeps that much and no more. A follower that understates its commit therefore cannot fill its leader's disk.

**Test.** `so_it_does_on_tight_disks`.

**Cost.** A tight disk can keep as many more missed entries as fit in a node's memory for unapplied ones. Not measured.

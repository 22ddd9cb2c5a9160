# One old disk made a sound one count as lost

**Found by** the independent test of changes of members, on real processes. It came with [the wait after two lost disks](two-lost-disks-serve-laggard.md).

**How it showed.** A node's disk had once been replaced. Later the cluster started with its approvers last, and another node on a backup from before that. The range waited for a vouch, though two copies were sound.

**Cause.** The old disk remembered a start on its peer's former disk, and objected before approvers had shown its own age. The peer then called its disk lost for as long as it ran.

**Fix.** Such a copy stays fenced, but counts as lost no longer once both hold: every peer that objected has dropped its records, as a node does on finding its disk old, and three approvers know of no other start since the copy had recovered.
Either alone would be too little. Approvers miss a start that was made while they were down, and a true objector can lose its disk later.

**Test.** `one_old_disk_does_not_make_a_sound_one_count_as_lost`, which failed before, and the script of this name.

**Left.** It needs the approvers, and is known only in memory. If the sound node restarts before they return, the range needs a vouch.

**Cost.** A node keeps one more entry in memory for each copy that an objection has fenced. No message or format changed. Not measured.

# A heartbeat could spoil the staging of a dropped write

**Found by** repeated passes of CI's scripts: `dropped-after-merge` failed its set-up once in six, and then twice in 500 runs of that set-up alone.

**Cause.** The script puts a node's log back by one write, and vouches for it. If a heartbeat left in between, the approvers knew the disk to be old. No vouch covers that, so the range rightly waited. The script was wrong.

**Fix.** No packet reaches an approver between the backup and the kill. What the script asserts, and its limits, are unchanged.

**Proof.** With 0.7 s added before the kill, the old set-up failed 4 times of 4, and the new one held 6 times of 6.

**A wrong guess.** Vouches had just been narrowed, and we blamed that. `alerts` showed `disk-old`.

# Damage before a split left the upper half trusted

**Found by** the independent test of the core, on real processes.

**How it showed.** A node's last checkpoint had a split's upper half as an empty copy. It then ran the split, and acknowledged a write there. At its next start a table of the lower half was missing,
so the replay stopped short of the split. The upper half went on without the other holder, and the write was gone.

**Cause.** After damage, the node fenced the copies that it might have missed, and spared all that it had, empty ones too. The replay dropped an empty copy's entries without a word.

**Fix.** Any range whose logged entries the replay leaves out is fenced, and the disk is reported. After damage, only copies that own keys are spared. Records without entries are left out all the time, and count for nothing.

**Test.** `proofs::damage_that_keeps_a_replay_from_a_split_fences_the_upper_half`, among the node's scenarios.

**Cost.** After damage, an empty copy waits for every voter, even if it had promised nothing.

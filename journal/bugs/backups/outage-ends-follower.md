# An outage of two minutes ended `standby follow`

**Found by** the independent test of the operators' tools.

**How it showed.** The standby's nodes were down for 135 s. The follower exited 1, and the standby fell behind until operators started another.

**Cause.** It had the patience of a restore, which has an operator beside it.

**Fix.** Once it has begun to follow, it begins again after an outage of the standby or of the archive's store. Damage and refusals still end it.

**Cost.** None. It says so at each try, and `standby-behind` still comes.

**Tests.** The script `outage-ends-follower`, which takes minutes. `a_follower_outlasts_an_outage_but_not_damage` checks only which errors count. The independent test of this fix saw the follower outlast a store that was silent for 270 s, in its one run.

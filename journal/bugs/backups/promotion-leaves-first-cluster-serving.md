# A promotion does not stop the first cluster

**Found by** reading the manual.

**How it showed.** After a promotion both clusters take writes. And an archive that had lost its end verified as whole.

**Cause.** The clusters share only the archive, which carries nothing back. A chain of hashes does not say where it ends.

**Fix.** For the archive, `feed verify` needs the newest manifest's order, which feeders delete soon after there is a newer. So lost manifests show. A whole copy from an earlier time is byte for byte an archive that was sound then, and no reader can tell them apart.

A first cluster that can be reached is now [fenced](../../decisions/fencing-the-first-cluster.md). For any other no fix exists within the promises. A first cluster that is cut off from the archive cannot tell whether its standby has been promoted. It would have to stop serving, but no write may wait for the feed. The standby cannot tell that cluster from a lost one, and must be promotable then.

**Test.** `a_cluster_that_takes_writes_must_be_fenced_before_a_promotion_which_then_lacks_none`.

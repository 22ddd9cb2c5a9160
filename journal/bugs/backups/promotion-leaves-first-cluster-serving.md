# A promotion does not stop the first cluster

**Found by** reading the manual.

**How it showed.** After a promotion both clusters take writes. And an archive that had lost its end verified as whole.

**Cause.** The clusters share only the archive, which carries nothing back. A chain of hashes does not say where it ends.

**Fix.** Only for the archive: `feed verify` needs the newest manifest's order, which feeders delete soon after there is a newer. So lost manifests show. A whole copy from an earlier time is byte for byte an archive that was sound then, and no reader can tell them apart.

No fix exists for the first within the promises. A first cluster that is cut off from the archive cannot tell whether its standby has been promoted. It would have to stop serving, but no write may wait for the feed. The standby cannot tell that cluster from a lost one, and must be promotable then.

**Test.** `known_issue_the_first_cluster_takes_writes_after_a_promotion`, which is expected to fail.

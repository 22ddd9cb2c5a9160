# A merge at the end of the survivor's log emptied the lower range

**Found by** the randomized scenario of rebuilds, in seed 18, once it let the survivor's ranges differ from the map's. [The fix for half an image](rebuild-from-half-an-image.md) had brought it in, and no release had it.

**How it showed.** The survivor had logged the step that absorbs the upper range, and the other voters were lost before it committed. After both were rebuilt, the lower range's keys read nil. Their rows were kept and reported, but the draft had given no slip.

**Cause.** So that one slow range would not hold up the rest, the survivor grouped the new ranges by their shared sources, and then applied each group's logs. The merge changed the groups. The upper range was made from the merged copy and dropped it, which left the lower with no source.

**Fix.** Every source's log is applied before any is grouped.

**Tests.** The scenario `a_merge_at_the_end_of_the_survivors_log_loses_neither_range`, and that seed.

**Cost.** All of a node's new ranges wait for its longest unapplied log, as they did before.

**What failed.** The randomized scenario passed 150 seeds in its first form, and also passed with a bug planted. Only planting the bug showed that it was too weak.

# The cluster's own pace of repair had every leader blamed

**Found by** the independent test of large clusters (`paced-repair-blames-leaders`).

**How it showed.** With 450 members, and as many repairs as two lost racks bring, every honest leader was named in `repair-held`, whose advice is to revoke it.

**Cause.** A leader in a large cluster starts a few moves a second, and its followers gave each repair 15 s from its order. The pace also counted retired members, so it fell as a cluster aged.

**Fix.** A follower adds the time that a busy leader needs to start every open order that it votes on. It keeps the longest such time since the wait began, as the queue is short again by the time the last repair's turn comes. The pace counts only serving members.

**Tests.** `the_clusters_own_pace_of_repair_blames_no_leader` and `retired_members_do_not_slow_a_repair`. The script made its large charter of retired nodes, which no longer slow anything, so it now uses observers.

**Cost.** After a rack's loss at 450 nodes, a leader that never starts a repair is named after about a minute, where it was 15 s. The allowance does not know how congested the leader's links are, which slows it further.

# Operators vouched for a clone whose original still served

**Found by** an independent test of this release's fixes, on real processes. It is open.

**How it showed.** Of three nodes, the leader and a follower were cut off with a router. The follower's disk was cloned and started beside the third voter, and operators vouched for it.
Both sides then served. The cut-off router gave an old value, and acknowledged a write that was lost.

**Cause.** Without the vouch the clone waits, as it should. With it the range has two majorities, and no message passes between them.

**What limits it.** [A node that is cut off](../rebuilds/retired-nodes-cut-off.md) now stops within 30 s, unless most nodes are with it. So in a cluster of four or more the two sides overlap only if operators sign within that time.

**Why the rest stays.** The cut-off side hears just what it would if the approvers and one node were down, and must then serve. The other side hears just what it would after a power cut that left one machine dark,
which is what a vouch is for. Refusing a vouch after a change of address would stop only this script, and would also strand a disk that was carried to another host.

**Tests.** The script of this name, and two in `proofs::doubles`, of which the one with three nodes is a `known_issue_`.

# A rebuild took an old or empty heartbeat's word that a cluster was no standby

**Found by** a run of every bug's script on optimised programs. The second way was found by reading the code.

**How it showed.** A standby lost all its copies, and an empty rebuild opened it to clients with no slip. That was 6 runs of 7 if the copies were killed just after `restore --standby`, and the one run that we made with nodes that had last run on emptied disks.

**Cause.** With no copy left, [the rebuild goes by the nodes' last heartbeats](rebuild-opens-or-closes-standby.md). A small restore ends within one heartbeat, so the last could be from before it. And a copy with no data said "no standby", just as an open one does.

**Fix.** `restore --standby` succeeds only once the approvers have heard of the standby, all but one if three or more answer. A rebuild then takes any one approver's word for it. A node says "no standby" only if it has a whole copy and has caught up. Otherwise it says nothing, and approvers keep its last word.

**Cost.** Up to a heartbeat at the end of that restore. A lying approver can make an empty rebuild of every range ask for `--allow standby`.

**Not chosen.** Asking at every such rebuild needs no heartbeat, but teaches operators to give `--allow standby` unread.

**Tests.** The scripts `standby-with-no-copy-opened-by-rebuild` and `emptied-standby-opened-by-rebuild`.

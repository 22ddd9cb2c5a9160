# Telling whose a data folder is

> **Storage.** A stamp for the cluster and the member.

**The problem.** Two three-node clusters held one key, at 999 and 100. With the second's n1 started on the first's folder, reads
gave 999 and the healthy copies took that value. Nothing a node stored named its cluster, and Raft cannot tell a foreign log
from a better one. Approvers and routers took foreign folders too.

**Chosen.** An empty file `owner-CLUSTER-MEMBER` in each of `wal`, `store` and `files`. One stamp at the top was simpler, but an
operator who mounts the log on its own disk can swap that disk alone. A name cannot be torn, needs no space on a full disk, and
has no checksum whose failure would need a policy. The check is pure code behind a trait, so the simulator runs it.

Opening a store salvages it, deletes orphans and renames the format mark, so the check could not be part of opening: a refused
folder must be left as it was. It has its own read-only way in.

## Folders that have no stamp

We guessed that every old folder held a saved map, whose certificate names the cluster. The frozen samples do. A fresh 0.2.0
cluster, stopped after 4 s, had none in any process: the map is saved only after a block with a command, or 1,024 empty ones. That
is exactly the cluster in which the fault was found, and the one on which people try an upgrade.

| Evidence for such a node | Verdict |
|---|---|
| Its copies' voters match the genesis | Proves a stranger when they differ. With three nodes they never do |
| The approvers' memory of how far its log reached | Two clusters given like writes reach like positions |
| The folder's path or age | Lost by any copy, and a copy is the mistake to catch |
| Asking peers at the first start | Sound, but a protocol for one upgrade of clusters that are hours old |
| Routers' session ids, 64 random bits that only one cluster's copies share | Chosen where one program sees all the folders, which is `dev` |

Anywhere else the operator runs `adopt` once. It is a command and not an option of the role, since an option would stay in a
unit file and vouch for the next wrong disk too.

The member is easier: a range never reuses a copy's id, so each saved copy names its node. Two approvers' old folders usually
cannot be told apart, since each holds everyone's last votes. Their logs are the same certified blocks, so a swap costs at most
the memory of one open round, as an old disk does.

# Readiness, and containers

> **Links and operators.** One verdict in each process goes to HTTP, systemd, the log and the approvers. What broke in a container.

**Problem.** HAProxy's usual check kept a router that reached no node, and half of the connections failed. Other roles had no check at all, and a key with mode 440 was refused.

## What ready means

| Role | Rejected | Why |
|---|---|---|
| Node | It hears the approvers | Reads and writes need none, so their outage would mark every node |
| Router | No node is known to be down | An unused link is presumed up, so a new router would pass before it had reached anyone. Once a balancer sends it no clients, it learns nothing more |
| Router | It reaches every range | One range without a majority would take every router out of the balancer |
| Router | It pings every node | The thread that accepts clients would hold 1,000 more links |
| Console | Its view is current | It is needed most in an outage |

So a router pings nine nodes, spread through the charter, and all of them if none answers. With fewer than five it is still ready if it hears the approvers, since those nodes are then probably down for everyone.
It makes no complaint of a node that it only pings. Otherwise a router that started first would put those nine on probation.

**A wrong guess.** We first had a node wait for a block, or a fresh head. A quiet new cluster has no block, so its nodes turned unready when the approvers were paused. It is enough that the head was confirmed once.

`/live` is apart from `/ready` because Kubernetes kills what fails it. A restart cures only a loop that hangs, and killing every node whose peers are away would turn an outage into a cold start.
The units are `Type=notify` with no time limit. So `systemctl restart` returns when the process can be counted on, and the first start needs `--no-block`.

## Containers

No container engine was at hand. The test uses the kernel's namespaces, and mounts keys as Kubernetes does. No image or manifest is shipped, since none could be tried.

| Fault | Cure |
|---|---|
| The kernel drops SIGTERM for a first process with no handler, such as the console or a backup | It has one, which exits |
| Secrets are mounted with mode 644, 444 or 440 | Accept a read-only file system in memory, and a file that only the process's own group may also read. An owner's own 640 is still refused, since a shared primary group is the usual way to leak a key |
| Busy loops claim cores by names that other containers cannot see, so all would choose core 0 | Each first tries the core that it last ran on. This was found by reading, and is not timed |
| Nodes count their neighbours by address. With no memory limit, each container would take half of the host | It assumes its whole rack |

go-redis and valkey-go could not be installed where we test, so their handshakes and retries are still only imitated.
We looked again for go-redis 9, which is the client most apt to resend. Our machines reach no Go module proxy. Debian 12 packages only its versions 2 and 5, and conda-forge has no package of that name. So CI still imitates it. An independent test did run 9.21 and 9.24 by hand, from their source.

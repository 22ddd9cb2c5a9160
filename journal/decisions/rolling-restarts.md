# Rolling restarts

> **Links and operators.** `roll` holds a lease in the approvers' memory, and reads its progress from each process's uptime. So it needs no signature and no file.

**Problem.** A new user needed 22 commands and 19 restarts by hand to restart ten nodes and their control plane. The guide went one process at a time, which for 450 nodes is 15 times as many steps as a rack at a time.
`can-stop` reserved nothing, so two operators could each be told that it was safe, and then stop two copies of one range.

These options were weighed by reasoning, and only the chosen ones were built.

## Where the lease lives

| Option | Verdict |
|---|---|
| A lock file | Two desks do not share it |
| A key in the cluster | An observer's key cannot write, and should not |
| An amendment, like a hold | Two operators would sign for each renewal, or a killed roll would block the next for hours |
| An entry in the command log | A new rule for every process to replay, and a way for a stolen observer's key to grow the log |
| **Each approver's memory, with three of four needed** | Chosen |

The roll restarts the approvers too, and each forgets the lease. But only one is down at a time, the other three refuse a rival, and the holder claims again twice a second. One lying approver can neither grant nor deny a quorum.
A stolen observer's key can hold the lease, which stops `roll` and `can-stop` until the key is revoked. The refusal names that key.

The lease does not fence the operators' command. A roll that is paused for 7 s just between its last check and that command can overlap with the next roll.

## How it knows its progress

A command that returns has not always restarted anything: `systemctl --no-block` has yet to, and a wrong unit name may never. If the roll then saw the old process as healthy, it would stop the next rack while this one was going down.
So each process tells the approvers its uptime and whether it is [ready](readiness.md). A step is done when all its processes are younger than the step, and ready. The figure is the second highest that approvers give.

That also replaces a file of progress. `--resume` needs only the time at which the roll began, and the approvers keep that with the lease. An uptime needs no clocks to agree, except those of two desks that share one roll.

The runtime sends this message, and not the roles' logic. So an embedded client under a router's key says nothing for that router, and the simulator's seeds did not move.

## What counts as trouble

- A process that is down when the roll begins blocks it until it is named with `--skip`. Passing over it silently would leave it on the old release.
- A process that starts again after its restart stops the roll at once, since a faulty release looks like that.
- An only router or coordinator is refused before the first step, and not at the last.

We first ran each command in a process group of its own, so that Ctrl-C could not leave a process stopped. But `ssh` then cannot ask for a password. The command now ignores SIGINT instead.

**Left.** A router's restart closes its connections. RESP has no way to move a client, so a command that is sent at that moment fails unless its client reconnects.

# Checking the operators' tools

> **Checking.** The guide's steps passed twice on 60 nodes, with no wrong answer. Adding, retiring and rolling racks failed no request, but rolling the routers failed about 35. Five bugs were found, and the worst can overwrite a disk key.

A model that wrote none of the code did this check. It covers sites, `draft apply`, amendments that are signed as changes, processes' own charter files, users in `audit`, `roll` and readiness.
It ran an optimised build of `c4c5d1e0`, and read the code at `8a3b8e18`. All processes shared one busy machine of 32 cores, with their data folders in memory, so the times are no benchmark.

## The guide on 60 nodes

Every shell block of [the guide](../../docs/operate/operating.md) ran, apart from the restore, with 60 nodes in 30 racks, 249 ranges and `--memory 128MiB`.
`bench` offered 1,000 requests a second to two routers, in runs of 20 s with about 2 s unmeasured between them. Each run checks only its own answers.

The first attempt had no load, since `bench` refused its options, and is not counted. The next used `postings`. On a small cluster with the same kind of split keys, that workload's data all lay in one or two ranges, so it says little about a roll.
The last used 5,000 plain keys and as many writes as reads, with a Zipf exponent of 0.8. Both counted runs passed every step in about 340 s, and `audit` found no violation. These figures are from the last:

| Steps | Seconds | Failed requests | Slowest answer |
|---|---|---|---|
| Add a rack, a router and users; retire a rack; replace an approver | 12 | 0 | under 0.2 s |
| Go to five copies and back, and split | 10 | 0 | 1.7 s |
| `roll` of 60 nodes, 4 approvers and 2 coordinators | 86 | 0 of about 80,000 | 68 ms |
| `roll` of 3 routers | 7 | 34 | 67 ms |
| Hold a rack, and rotate every key, which restarts the routers again | 163 | 33, and 2 unsent | 0.2 s |
| Rotate a disk key, revoke and readmit a node, replace an operator | 12 | 0 | under 0.2 s |
| The disasters, which stop ranges on purpose | 40 | 197, and 2,754 unsent | 5.8 s |

No answer was wrong. The run with `postings` failed 35 and 33 requests at the routers' restarts, and its slowest answer took 2.7 s, in the 20 s that included the change of copies. The cause of those waits was not sought.

**So "no request fails" holds for a roll of everything but the routers.** A router closes its connections, as the guide says, and a request that was on its way gets no answer.
Most of the count is `bench`'s own fault, which is find 5. Sixteen plain clients that sent `INCR` through six restarts of routers got 75,503 right answers and 88 closed connections. None waited for a timeout, and no unanswered write was applied.

## What held on nine nodes in three sites

| Trial | Outcome |
|---|---|
| Two rolls begun together, 6 times | Exactly one ran each time |
| A roll gets SIGKILL or SIGTERM | `--resume` restarted only the rest. After SIGKILL it was refused until the lease ended, and so was `can-stop` |
| The command fails, does nothing, or only stops its process; another node dies | The roll stopped, named the process, and touched no other. Up to the death and its resumption, none of 24,000 requests failed |
| 10 bad options of `roll` | Each error named the cause |
| 18 bad inventories | 17 were refused with a reason, or stopped as a slip. One with another cluster's `name` was taken as unchanged |
| Unrelated changes in reverse order, twice, or seven at once | Each applied once |
| A drain submitted again after its undoing, or after `acknowledge`; a retirement after `undrain` | None took effect. For the first, `submit` says "it was in force already" |
| Two changes that add one name, retire both coordinators, or together drain a site | The second was refused |
| `draft apply` without a node that has just died, or during a roll | The node was drained and retired. In the second case that waited for the roll |
| A site is killed, and later paused, at 300 requests a second | None of 21,000 failed. The slowest took 71 ms and 1.06 s. No node was declared dead, and `roll` refused to restart a node or an approver elsewhere |
| Users are added and removed, with the router killed 0.5 s later, once with two approvers paused | `audit --list` showed all six changes |
| `/ready` with peers paused, keys revoked, or 40 idle connections; a bad or busy port | As the manual says |
| A node's own charter file is cut short | The node started with the operators' file |

## Finds

1. **`--own-charter` overwrites any file.** A coordinator was given its own disk key there. It warned that this was no charter file, ran on, and replaced the key at the next amendment. `write_each` does not look at what it replaces.
2. **Two changes can together stop ranges, and `submit` does not notice.** One draft that revokes n1, n2, n5 and n8 stops with "4 ranges could not serve". As two drafts, both went in without a word. So did four rotations of those keys, which left 4 of 16 ranges without a majority.
   The second draft used to be void. `lost_majorities` counts nodes that are dead, retired or cut off by this step, and not those that an earlier amendment has just cut off.
3. **A command that outlasts `roll --within` is not ended.** Only its outer shell is killed. With `--within 5s`, a script that slept for 8 s restarted its node after the roll had given up its lease. The error does say to check for that. `--within 0s` is accepted, and kills the shell as it begins.
4. **`submit` refuses a `draft apply` that replaces the only observer.** Its advice to add an observer first is needless, since step 1 does that. `--step 1`, and then `submit` with the new key, worked.
5. **`bench` can miss that a server has closed a connection.** It then fills that pipeline, and 10 s later counts 32 failures as "no reply for 10 s". The cause is read in the code: `Stream::receive` stops after a short read, so it does not see an end that came with the last reply. That has been mended since: a test sends the reply and the end in one packet, and failed so five times of five.

## What reading found

No way was found to apply a change twice, to take a later step without the earlier one, or to use a change after an amendment that was signed whole. One lying approver cannot grant a second lease alone, or make a process seem restarted or ready. None of this was tried with a hostile program.

- An observer's key can now hold the roll's lease for ever. That stops `roll`, `can-stop` and the later steps of a proposal, and the threat model does not say so. A revocation has one step, so it does not wait.
- `acknowledge` is signed whole, so any change that passes it voids the withdrawal, but not the proposal that it was to withdraw. A trial confirmed that. `submit` does say to draft it again.
- `--resume` goes on from the latest roll. After a roll of one process in between, it listed finished nodes again, which costs only time.

## Not checked

Delay or a cut link between sites, real disks and power cuts, a roll to another release, systemd and containers, the restore, users behind a purge, and a cluster under earlier rules.
No check compared the data before a whole run with that after it. Of the placement rules, only the limits on sites and deaths were read.

# Running every planted bug

> **Checking.** Which checks no longer catch their bugs, and why. **Later reversed in part.** Each of 225 is caught, but no one whole run has passed.

CI only compiles [the planted bugs](../../verify/mutations/README.md). A trial is one check against its bugs. Checks stop catching their bugs in silence, most often because the product has gained a second guard.

| Run | Bugs | Trials | Caught | Missed | Bugs that nothing caught |
|---|---|---|---|---|---|
| The first, at `12cf1b3` | 152 | 191 | 174 | 17 | 8 |
| The second, at `fbbc755e` | 221 | 265 | 260 | 4, and one did not end | 2, whose edits no longer made the bug |

There are now 225 bugs and 272 trials, and each of those trials has caught its bugs. **They did so in several runs, at commits from `fbbc755e` to `0b0129db`. No one run of the whole script has been seen to pass.**

## The first run

It was shared among 23 machines of 8 cores, and took 12 minutes. To learn whether a test reaches a guard, we made the guard panic wherever the bug would change its result.

| Bug | Why it was missed | Now |
|---|---|---|
| `run-settled-write` | The guard is for a floor that only unapplied entries have raised, and no test reached it | A test sends both entries in one message |
| `mark-before-sync` | No heartbeat fell between the end of a disk's test and its sync | A scenario holds the log still there |
| `stale-tail-overrules` | The test stopped one tick early | It has that tick |
| `forget-receipt` | The news from a node's start was still waiting when the map caught up | Also with clocks that are ahead, which ends that wait |
| `tiny-lots` | The test measured 0 ms with the bug and without | Checkpoints take time |
| `ask-the-lost` | The copy recovered anyway | One of Raft's scripts shows whom it asks |
| `vouch-after-restart` | A leader also needs a follower's confirmation, which a replay does not give | The test looks at what the copy says |
| `lose-results-on-error` | The guard was redundant. It put back results that the checker had taken out of the copy, and since `9825d146` the checker leaves them there | Both are gone |
| `write-while-forgetting`, `match-any-repeat` | Their scenarios did not meet the case | The simulator and another scenario each |
| `unchecked-manifest`, `unchecked-outvotes` | Their edit was too weak | See below |
| `skip-r4`, in the simulator | Its liar never ordered a new range, and by the code seldom has a legal move to give a wrong version | It orders one. Seed 15 |
| `skip-read-check`, in `test faults strand` | It depends on timing: 6 runs of 7 | A fault test with an altered leader, which needs no race, and two tests in one process |
| `skip-snapshot-check`, in `drill forged-snapshot` | A copy drops a piece that it has not asked for | The drill has it ask |
| `skip-quota`, in `drill stuff-log` | The drill made news only three times | It makes news with each entry |
| `skip-certificate`, in `drill flood` | See below | |

We first blamed `stuff-log` on the approvers' limit on short messages, and `forget-receipt` on other sources of news. Taking those out changed nothing.

## The second run

It had 8 cores at the lowest priority, on a machine with load averages of 55 to 260, and took 85 minutes. Raft's larger models took half of that. The simulator's trials ran beside the others, and its seven of `liar` and `proofs` ran at `767055c1`.

| Check | Trials | Missed |
|---|---|---|
| Drills | 33 | 1 |
| Scenarios | 94 | 2 |
| Tests with a lying peer | 31 | 1 |
| Raft's scripts and models | 23 | 0 |
| Other tests | 50 | 0 |
| Simulator | 34 | One did not end |

| Bug | What was wrong | Now |
|---|---|---|
| `unchecked-manifest`, `unchecked-outvotes` | A new guard against ties had undone their edits again | Each hands the rule its manifests as checked, whatever the rule is |
| `one-manifest`, in its scenario | The same guard | Another test catches it. The scenario catches `one-of-two-manifests`, which lacks both guards |
| `skip-certificate`, in `drill flood` | [A race with the real log](../bugs/checks/drills-on-a-slow-log.md) | One more forged block. Caught in 2 runs of 2 |
| `start-unrecorded` | It counted as caught, but only because the model divided by a timer of 0 | The model goes on, and finds two leaders in one term |

An independent reader found that the answers to the first run had made four entries looser. `skip-r4` and `skip-read-check` are above.

| Bug | Now |
|---|---|
| `skip-sessions` had grown a second edit | It is two bugs, with `skip-replies`. Each has its own scenario, and the simulator catches them at seeds 106 and 72 |
| `believe-any-blank-disk` had lost its scenario | An emptied disk also fences itself, so no write is lost without this guard alone. A scenario looks at what the witnesses record |

The slowest seeds to find were 984 for `ack-before-sync`, 314 for `run-renumbered-write` and 274 for `open-after-change`. The script now names each seed that fails with no bug.

## The third run

One whole run at `5873f61e` caught the bugs of 271 trials in 272, in 70 minutes at a load average of 60 to 190. The drill `stuff-log` missed `skip-quota`: the slow log had taken 2.0 MB when the drill ended, and 2.6 count as an effect. Two other drills caught that bug.

## What is left

- **The simulator is not known to catch `one-source-unsigned`,** and is no longer named for it. Seeds 0 to 1,999 and 4,000 to 4,999 of `disks` miss it at `767055c1`, and the rest were not run. The simulator has no check that operators signed, so the source would have to be altered too. A scenario catches the bug.
- `sweep-lost-to-dispute` names a scenario in place of the simulator, which needed 2,246 seeds.
- With no bug, seeds 1233 and 4724 of `disks` fail: [a copy takes a second image](../bugs/command-log/image-after-a-replaced-approver.md).
- A test that fails for any reason counts as a catch. Read the reason that the script prints.

# Running every planted bug

CI only compiles [the planted bugs](../verify/mutations/README.md), and none had been run since the design changed. We ran all 152 at `12cf1b3`.
They make 191 trials, each one check against its bugs. **174 trials caught their bugs, and 17 did not.** All finished. **No check that we ran catches 8 of the bugs.**

| Check | Trials | Missed |
|---|---|---|
| Simulator | 33 | 1 |
| Scenarios | 61 | 10 |
| Tests with a lying peer | 22 | 2 |
| Raft's scripts and models | 21 | 0 |
| Other models, the router and the rules | 12 | 0 |
| Faults, backups and samples, with real processes | 9 | 1 |
| Drills | 33 | 3 |

The trials of `scripts/planted-bugs` were shared among 23 machines of 8 cores, and took 12 minutes. Three bugs passed the simulator's first 400 seeds, so we shared out the rest of their 5,000.
`skip-r9` fails at seed 525, and `sweep-lost-to-dispute` at 2,246.

## Bugs that nothing catches

Each also passes all the scenarios, the tests with a lying peer, the node's unit tests, Raft's scripts, and 4,000 seeds: 2,000 of `promises`, 1,000 of `disks`, and 500 each of `outages` and `liar`.
Seed 318 of `outages` fails without any bug, and is left aside. To learn whether a test reaches a guard, we made the guard panic wherever the bug would change its result.

| Bug | Why its test passes |
|---|---|
| `run-settled-write` | The guard is for a floor that only unapplied entries have raised. The test waits until they are applied, and neither it nor any other scenario reaches the guard |
| `mark-before-sync` | No scenario makes a heartbeat fall between the end of a disk's test and its sync |
| `stale-tail-overrules` | The copy does want an image, but asks only at its next tick, and the test stops before that. With one more tick, the test fails with the bug and passes without |
| `forget-receipt` | A node now holds its statements until it can date them, so the news from its start is still waiting when the map catches up. Without that wait, the test fails with the bug and passes without |
| `tiny-lots` | The test measures 0 ms with the bug and without, so its bound of 1 s shows nothing |
| `ask-the-lost` | The guard is reached, but the copy recovers anyway: in 4.3 s, against 6.2 s without the bug. The guard may be redundant |
| `vouch-after-restart` | A leader now answers only with a follower's confirmation, and a replay gives none. That makes the guard redundant for replies. `answer-alone` does fail the test |
| `lose-results-on-error` | The test reaches the line, and nothing goes wrong without it. The line matters only if the copy is called again before the node stops. We did not find out whether that can still happen |

## Bugs that another check catches

| Bug | Missed by | Why | Caught by |
|---|---|---|---|
| `write-while-forgetting` | Its scenario | It writes nothing during the dispute | Seed 0, and another scenario. Both are now named in its place |
| `match-any-repeat` | Its scenario | A follower has no confirmation for a repeat that it never saw, so the leader holds the reply | Seed 421, now named in its place |
| `unchecked-manifest`, `unchecked-outvotes` | Their tests | Their common edit is too weak: manifests are compared with `is_checked` in them, so an unchecked one still equals no checked one | A unit test in `transfer/agreement.rs`, which `caught_by` has no way to name. With a second edit, of `other == one` to `(other.at, other.hash) == (one.at, one.hash)`, both named tests fail |
| `skip-r4` | The simulator | 7,500 seeds pass. It once took 3,124, and we did not look for what has changed | `test rules moves`, now named too |
| `skip-read-check` | `test faults strand` | It depends on timing, and caught the bug in 6 of 6 further runs | Seed 0 |
| `skip-snapshot-check` | `drill forged-snapshot` | A copy now drops every piece that it has not asked for, so the forgery has no effect. The drill does fail, for want of its alert | `test liars an_image_with_forged_members`, now named too |
| `skip-quota` | `drill stuff-log`, in 4 runs of 4 | **The drill no longer tests the quota.** It makes news by changing whom it calls stalled, but under the third rules those votes stand side by side. So three entries are logged, 295,899 bytes, with the quota off | `drill log-flood` |
| `skip-certificate` with `skip-quota` | `drill flood` | It took effect in 3 of 4 further runs. Where it did not, the repair had ended after one forged block. We did not find why that block had no effect | Other drills |

We first blamed `stuff-log` on the approvers' limit on short messages, and `forget-receipt` on other sources of news. Taking those out changed nothing.

## What is left

Only four `caught_by` lists were changed, so `scripts/planted-bugs` still fails. The tests of the first five bugs above and the drill `stuff-log` need to be staged anew, and the two weak edits need their second half.
Each of the other three guards needs a test that reaches its purpose, or should go.

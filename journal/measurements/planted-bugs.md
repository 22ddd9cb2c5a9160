# Running every planted bug

> **Checking.** Which checks no longer catch their bugs, and why. **Later reversed in part.** The last run caught all 527 bugs, though 2 of its 601 trials missed and 3 did not end. No one whole run has passed.

CI only compiles [the planted bugs](../../verify/mutations/README.md). A trial is one check against its bugs. Checks stop catching their bugs in silence, most often because the product has gained a second guard.

| Run | Bugs | Trials | Caught | Missed | Bugs that nothing caught |
|---|---|---|---|---|---|
| The first, at `12cf1b3` | 152 | 191 | 174 | 17 | 8 |
| The second, at `fbbc755e` | 221 | 265 | 260 | 4, and one did not end | 2, whose edits no longer made the bug |

After the second run there were 225 bugs and 272 trials, and each of those trials had caught its bugs. **They did so in several runs, at commits from `fbbc755e` to `0b0129db`. No one run of the whole script has been seen to pass.**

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

## The fourth run

It ran in parts on a crowded machine, at `26228cea` with the next few fixes. Of 565 trials of 492 bugs, 564 ran, and **557 caught their bugs.** `gap-skipped` did not run in `unit countersign`, since we deleted its build under it. The simulator got 150 seeds for each trial, and 700 for the two that then missed.
Fourteen bugs were added later, and are not in this run. Two of them, `stuck-recovery-hidden` and `sitting-out-reports-a-fork`, have never been through the script.

| Missed | By | Now |
|---|---|---|
| Several together | The drills `forged-membership`, `forged-write` and `trespass` | No act took effect. The first two still fail, since an act is not reported. Our guess is that one history drops the forged entries before the drill looks. `skip-consent` and `skip-trespass` had no other check, and now have a test each |
| `commit-alone` | `test faults strand` | Not traced. The simulator and a scenario catch it |
| `run-renumbered-write` | 700 seeds of `liar` | Not traced. A test catches it |
| `sample-every-answer` | Its scenario | It names a unit test |
| `writer-left-blocked` | Its unit test | **Nothing is known to catch it** |

Four trials had been reported as missed before this run:

| Bug | Why | Now |
|---|---|---|
| `skip-seals` | The hash chain is a second guard | Its test also has a log without hashes, and sends the entry twice. Caught |
| `gone-by-an-old-map` | The range gets over a false `Gone` | Its scenario demands that none is sent. Caught |
| `merge-changes-nothing`, `feed-first-two-answers` | | Both were caught with no change |

## The seven misses again

These trials ran on `22c00c73`, with no whole run. The first build and four trials took 6 minutes with 8 jobs. Another build with a few trials took under 3.

| Trial | Finding | Caught |
|---|---|---|
| `run-renumbered-write` in `liar` | A router now wants followers' disclaimers too. With that guard out as well, seed 5 counts 23 after 22 increments | Through both guards |
| `sample-every-answer` | Its unit test fails with the bug. Why its scenario does not is not traced | Yes |
| The drills `forged-write`, `trespass` and `forged-membership` | **Their test of an effect is blind.** `has_strayed` compares the victim with the other copies, but the forgery now reaches all three. Their logs went together from 12 entries to 1,040, and from 111 to 1,139, and their membership from version 0 to 1. So our guess, that one history drops the entries, was wrong. Each drill still fails, since an act is not reported | No |
| `commit-alone` in `test faults strand` | From reading only: a leader commits no further than it has passed, and `accounted_through` holds that back. The bug probably needs an edit there | No |
| `writer-left-blocked` | Not traced | No |

### The last five, caught

Each was run once after its mend.

| Trial | Mend | Result |
|---|---|---|
| `forged-membership` | The drill compares every copy's members with those before the act, unless the command log has an order for the range | 1 of 2 acts takes effect, from 0 |
| `forged-write`, `trespass` | If the victim's log has grown by a whole run, the drill reads that run's end and looks for its own payload. Growth alone would blame busy clients | 2 of 2, and 1 of 2. Just before the mend each had shown 1 of 2, so their blindness came and went |
| `commit-alone` in the fault test | The reading was right. `commit-stranded` takes out `accounted_through` too, and `commit-alone` keeps its other two checks | Wrong answers |
| `writer-left-blocked` | **Its pipeline was no longer slow.** Since a batch of writes carries 16 reads, it ended before any timer ran out. Its round trips are now 17 times as long, and it asserts that the end is refused. Two tests beside it had the same flaw | 489 replies of 4,000 |

We first guessed that another timer hid `writer-left-blocked`, and wrote a test with larger requests. All of those were served, which showed the real cause.

The first act of `forged-membership` is still refused, with "the order is for another range or membership version". Why the first of `trespass` has no effect is not traced.

## The fifth run

It ran on the code of `0dae5f2e`. The product has since changed only by `d3dcc4eb`, which takes back a setting of the allocator. It had 24 minutes, builds included, on 10 cores that it shared, at load averages of 110 to 770.
So a driver of our own ran the script's trials from one build, cheapest first, and gave most tests 300 s. **It caught 504 of 527 bugs,** among them 21 of the 22 newest.

| Result | Trials | Bugs with no better result |
|---|---|---|
| Caught | 547 | 504 |
| The test failed with the bug, but its run without the bug did not end in time | 17 | 15 |
| **Missed** | 6 | 4 |
| Begun, with no verdict | 7 | `closed-keys-as-applied`, which ran out of time. `blame-any-leader` and `confirm-before-passing`, which got 8 seeds each |
| Not run, or cut off at the end. 19 are the simulator's | 21 | `step-before-open` |

| Missed | By | Why |
|---|---|---|
| `silent-seat`, `keep-empty-seat` | Their scenarios | `78f74704` is a second guard. With that out too each scenario fails, and with only that out neither does. Both bugs now take it out (`1bbd257a`). **No test is known to need either first guard alone** |
| `preview-by-length` | Its scenario | **Not traced, and nothing is known to catch it.** The edit is reached, and the scenario does fail with `never-preview`. The edit spaces links by 256 KiB of length, where the real bug had 16 KiB, so it may not be the same bug |
| `flood-makes-a-node-sit-out` | `test faults floods` | Not traced. Our guess is that the flood was weak on so crowded a machine |
| `skip-quota` | The drills `log-flood` and `stuff-log` | The same guess. `log-flood` still fails, since its act is never refused, and the drill `flood` catches the bug |

Eight drills first gave up before any act, with no write acknowledged in 20 s. We ran them once more, on all cores and after the other trials had stopped. Seven caught their bugs and are counted so, and `forged-snapshot` did not end in time.
Seven drills had first failed to start, because our build lacked the launcher. All drills then used one of `d1de75ed`'s time, whose source is the same.
At least six catches are a test that gave up waiting, which proves less at such a load.

## The sixth run

It ran on `5dfab5b5` with the changes to tests below, in 35 minutes, builds included, on 8 shared cores at load averages of 50 to 70.
The fifth run had left 23 bugs open and named only 8 of them, so a driver of our own began every trial again. **Each of the 527 bugs was caught by at least one check.** Every test and seed that counts also passed without its bug.

| Result | Trials | Which |
|---|---|---|
| Caught | 596 | `preview-by-length` only after its scenario was sharpened. `newer-file-replaced` at a second try, since its run without the bug had passed our limit of 240 s |
| **Missed** | 2 | The drills `flood` and `forged-membership`, each run once. No act took effect, though each drill still fails, since an act is not reported. Not traced. Other checks catch their four bugs |
| **No verdict** | 3 | The simulator's: `confirm-before-passing` after 15 minutes on 2 cores, and `skip-sessions` and `open-after-change` after under 3 minutes on one |

| Bug | Finding | Caught by |
|---|---|---|
| `preview-by-length` | **Really missed.** The scenario's entries were too short in all to earn a link by length. By our reading a preview with no link ahead proves what the copy holds, and begins again. So the copy caught up in small steps, in 1.5 s against 0.8 | Its scenario, which now also follows the heavy entries with 320 KB of plain ones. The copy then sticks behind large replies. Why it does not behind 300 purges is not traced |
| `flood-makes-a-node-sit-out` | `test faults floods` caught it this time, with no change | Also a unit test for each of its two edits. The one for a peer's share is new |
| `confirm-before-passing` | **The simulator is not known to catch it on this build** | A scenario that was there already, and is now named. It sees the early notes, and no wrong answer |
| `silent-seat`, `keep-empty-seat` | Each still takes out the second guard too | Their scenarios |
| `blame-any-leader` | | Seed 10 of `liar` |
| `closed-keys-as-applied`, `step-before-open` | They only needed time: 125 s and 1,026 s, with the runs without the bug | Their scenario and model |

The four sharpened, new or newly named tests each failed 10 times of 10 with the bug, and passed 10 of 10 without. The two scenarios did so with `COUNTERSIGN_LATE=1` too.
At least six catches are a test that gave up waiting. A drill's bugs are planted together, so its catch does not show that each alone would be caught.

## The tests' trials at `a226040d`

`scripts/planted-bugs test unit` caught 518 of 527 trials, on a crowded machine. The simulator's 39 trials and the drills' were not run.

| Missed | Finding | Now |
|---|---|---|
| `skip-replies`, `outcome-is-no-change` | Their scenarios pass with the bug. Why was not traced | Each has a unit test that catches it |
| `set-replaced-past-a-read` | No `SET` is left out of a batch any more, so the edit changed nothing | `get-folded-past-a-write` breaks the same line, and a new test catches it |
| `feed-least-due`, `feed-forgets-beat`, `standby-replays-twice` | Their tests had come to miss them | New cases catch each; the last was tried by hand |
| `backup-ends-unfinished` | No verdict: its cluster found no program to start, probably while another trial built it | Not run again |
| `flood-makes-a-node-sit-out` | The test on real processes missed it | Both unit tests caught it |
| `leave-while-unfit` | | **Still missed** |

## The simulator's and the drills' trials at `2f6aecbd`

`scripts/planted-bugs --jobs 6 simulator drill` caught all 75 trials in 42 minutes, builds included, on a crowded machine: 39 of the simulator, and 36 of drills. The slowest were `confirm-before-passing` at seed 421 and `skip-r9` at 226.

Three catches prove little. `skip-sessions`, `pass-without-the-third` and `promises-name-no-hash` each failed a seed only by a repair that did not end, as a few seeds do with no bug. Those seeds pass without theirs.

## The escapes, traced

Five bugs had come to pass their scenarios. In each the guard still matters, and the scenario no longer reached it. Each bug is now caught, by a test that passes without it.

| Bug | Why it escaped | Now |
|---|---|---|
| `leave-while-unfit` | The sound peer's claim outranks that of a node whose disk hangs, which then makes none | A scenario in which approvers get no claim from the peer |
| `leave-when-cut-off` | The node still heard no approver, and so could get no grant | A scenario in which it hears them again. It then leaves its peer after 60 ms, and not 5 s |
| `lower-debts-before-meeting` | The lie never reached the emptied copy, which went on asking in term 18 where 19 was forged. It was sent before that copy had met the liar | A scenario that lies later, and checks that the lie has landed. With the bug an acknowledged write is gone |
| `outcome-is-no-change` | Every write now counts as a change, whatever its effects. The planted line decides only for entries of the first meaning | The bug takes that guard out too. The unit test covers the line alone |
| `skip-replies` | The follower had yet to apply the last write when the scenario altered its sessions. So the holders differed in more than a reply, and the summary's hash showed that | The scenario first waits until both have applied all |

`backup-ends-unfinished` was caught by its test, unchanged.

**Wrong guesses.** We blamed deposits for the first three, and they had no part in the third. For the first we cut the link in place of restarting the peer, and the bug escaped that too.

## Some of the tests' trials at `57e0b976`

The run was stopped after 131 trials, in alphabetical order of their checks, to spare a crowded machine. Four missed, and each bug is now caught.

| Missed | Finding | Now |
|---|---|---|
| `back-up-the-present` | Its cluster found no program to start, as `backup-ends-unfinished` once had. Trials shared the folder in which Cargo replaces programs, which we take for the cause. A run *with* a bug could have failed so too, and counted as a catch | The script runs copies of the programs |
| `skip-recovery` | Its fault test passes. Not traced | A scenario, in which an acknowledged write reads as absent. The simulator catches it too |
| `idle-router-stays-ready` | Its test on real processes passes. Not traced | A new test of the router alone |
| `believe-old-overruling` | Its one seed had drifted | The test gained seed 135403, the only one of 250,000 to break a history with the bug and not without. It will drift too |

That search also found seven seeds that break the one history with no planted bug.

## What is left

- **`feed-first-two-answers` escapes its scenario.** The paused follower now says that it cannot tell how far the cut must reach, which holds the beat open by itself. Keeping its deposits from it did not change that. A restarted feeder also listens for a rival first, so the scenario's 200 ms end before the closing begins. It was the one miss in 147 more trials at `60ded66c`.
- The other trials of tests, which include about half of the scenarios' and all of the unit tests', have not run since deposits.
- **The simulator is not known to catch `one-source-unsigned`,** and is no longer named for it. Seeds 0 to 1,999 and 4,000 to 4,999 of `disks` miss it at `767055c1`, and the rest were not run. The simulator has no check that operators signed, so the source would have to be altered too. A scenario catches the bug.
- `sweep-lost-to-dispute` names a scenario in place of the simulator, which needed 2,246 seeds.
- With no bug, seeds 1233 and 4724 of `disks` fail: [a copy takes a second image](../bugs/command-log/image-after-a-replaced-approver.md).
- A test that fails for any reason counts as a catch. Read the reason that the script prints.

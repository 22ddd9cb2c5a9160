# Checking the last fix

> **Checking.** Five runs of `31baf0c3` and two of `9878d14a` on real processes showed no loss or wrong answer. At the first, two of five voters traded the lead in 7 of 150 staged cases. The second ends that, but adds a stall: a key that is altered on a leader cannot be read for as long as that leader gets no manifests.

A model that wrote none of this code read [the fix](../bugs/repair/resolved-names-differ.md#a-second-bug-the-holders-trade-the-lead), listed the promises, and repeated the record check with the existing tools. The programs were the `counted` build. The machine's load was 50 to 100 on 32 cores. All but [the last section](#checking-the-next-fix) is about `31baf0c3`.

## Reading the fix

**We found no way for it to lose data or answer wrongly.** The condition decides only whether a leader hands over. Its two other uses are unchanged: one is on followers, and in the other a leader blames itself anyway. Commits, second opinions and the giving up of data do not depend on it.

A voter also counts as unready after an election or its own restart, and while it is busy. Its next acknowledgment ends that, and the leader judges again at each tick, so the handover is only put off.

**The two changed tests are as strict as before.** One only lost its `should_panic`, and fails without the fix. The other keeps its assertions and its expected panic, and no longer drops the notes that say that copies differ.

We also staged 40 cases on the scenario tests' cluster, with and without the fix. They are not among the tests. They had three or five voters, up to a minority of them behind the log, and a key altered on the leader or a follower. The key was then read for 20 s: with nothing else wrong, during a drain, after the leader's restart, or while manifests to the leader were lost.

| Cases | Without the fix | With it |
|---|---|---|
| 6, with three voters, one of them behind | Never settled | Disputed by term 5, and then settled |
| 33 | | The same term, and the same time to the first right answer |
| 1, with five voters | Term 28 | **Term 894, and rising** |

With the fix no read was wrong. Where no voter was behind, an altered leader held up the right answer for at most 80 ms.

## Runs

| Run | Commands | Faults | Moves |
|---|---|---|---|
| `tests.promises --seed 931`, with three drills | 279,025 | 9 | 185 |
| `tests.promises --long --rounds 1 --seed 935`, with the same drills | 556,429 | 16 | 707 |
| `soak --duration 7m --seed 932`, with 10,033 rounds of its ledger | 13,836,939 | 70 | 1,709 |
| Up to three faults at once for 100 s, on six nodes, their routers and approvers | 231,270 | 81 | 436 |
| Kills, pauses, cuts and old or empty disks likewise, with five copies on seven nodes | 325,573 | 73 | 699 |

The first three made payments across tags. The last two used a recorder and checker from outside the repository. That checker caught all 39 lies, of 17 kinds, that were planted in one of its records.

Nine scripts about altered rows and disputes that `--short` leaves out all held: `damaged-before-split`, `disputed-drain-gives-no-reason`, `disputed-version-lost-in-split`, `drain-takes-disputed-version`, `flipped-key-never-mended`, `old-rebuild-admits-source`, `rebuild-ends-dispute`, `settled-version-blocks-erasure` and `single-source-altered`. `settle-again-needs-every-node` showed its known issue.

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| An acknowledged write is never lost or altered, and keys are linearizable | All five runs | Held |
| Commands across tags are strictly serializable | The first two | Held |
| Pipelines, `ONCE`, `WATCH` and `TRYAGAINLATER` behave as documented | All but the soak | Held |
| A snapshot or a backup shows one moment | Snapshots in those four, and two restored backups | Held |
| No range has fewer than three voters, or changes two in a step | The first two | Held |
| Unapproved commands, replays and forks are refused, and reported within 10 s, while answers stay right | Six drills, reported within 358 ms | Held |
| A command is answered within 4 s | At most 3.83 s in the first two | Held there |
| Old and empty disks are repaired unaided | Every run ended whole | Held |
| One altered copy misleads no client | The scripts and the staged cases | Held |

## What went badly

**Two of five voters can trade the lead without end.** Two voters return from behind the log, just as a key that is altered on the leader's successor is read. Manifests to the leader are lost for a while. We tried three altered voters, ten starting times and five lengths of loss:

| Manifests lost for | Cases | Still trading 2 minutes after the loss ended, without the fix | With it |
|---|---|---|---|
| 0, 0.2 or 1 s | 90 | 0 | 0 |
| 3 s | 30 | 0 | 3 |
| 20 s | 30 | 0 | 4 |

A trace of one case showed that the first two voters had each gathered a quorum of ready dissenters. Each handed over to the other after 20 ms, and neither list was ever cleared. Without the fix, the first leader gave way while its successor was still unready. The lead went to a third voter, which finished a comparison. With the fix it waits for that successor, and then picks it. So the earlier code seems to have escaped by the order of events, and not by any rule.

In all seven the altered row was mended, and 20 of 20 writes were made and read back, each within 40 ms. Restarting the first leader ended the trading. These cases' messages take no time, and we did not stage it on real processes. `9878d14a` fixes it, [at a cost](#checking-the-next-fix).

- **An altered leader that gets no manifests keeps changing the lead,** some 17 times a second, with or without the fix. With the fix, we saw that end with the loss.
- **The soak's slowest wait was 4.7 s.** Its clients send pipelines of 64, and it does not judge the bound of 4 s. We did not trace it.
- **The outside checker first rejected 88 tags and 14 values read from snapshots.** It knew `TRYAGAINLATER` only by an older name, and so took it for a result. With the name mended, the same records passed, but for ten `EXECABORT`s that it calls odd. Each was of a watched `EXEC` that had met `TRYAGAINLATER`, as documented. Its clients had the older name too, and so did not resend after that error.

## What was not checked

- The fixed case itself on real processes. Only the staged cases and its test are known to reach it.
- The release build, a quiet machine and high rates.
- Encryption, sites, the change feed, upgrades, lying nodes and the other drills.
- Payments across tags with five copies, and power cuts that drop unsynced writes.
- Whether moves and splits finish while the lead is traded.

## Checking the next fix

At `9878d14a` an outvoted leader gives way only once for one suspicion. A model that did not write that change repeated two runs side by side, on the `counted` build.

| Run | Commands | Faults | Moves | Slowest answer |
|---|---|---|---|---|
| `tests.promises --seed 1951`, with three drills reported within 412 ms | 319,496 | 9 | 188 | 3.21 s |
| `soak --duration 4m --seed 1952`, with 10,866 rounds of its ledger | 11,812,472 | 41 | 977 | 0.94 s |

**Both passed at the first try, and all nine promises above held.** The first run judges the first eight. The soak adds to the first and eighth, and the ninth rests on the staged cases below. We did not repeat the long run, the outside checker or the nine scripts. Neither run had five voters, or is known to reach the changed rule.

**We found no way for the change to lose data or answer wrongly.** It decides only whether a leader hands over. None of the 150 staged cases now trades the lead, and in each the row was mended and no read gave the altered value. The new test fails with the rule taken out.

**It adds a stall, which is not fixed.** We altered a key on the first voter, which led, and lost the manifests sent to it. No voter was behind. It gave way once, but the lead came back, and it then kept the lead without being able to end its comparison. Three and five voters behaved alike:

| Manifests lost for | Reads of the key, with the rule taken out | With the rule |
|---|---|---|
| No time | All answered within 80 ms | The same |
| 3 s | All 21 answered within 60 ms | 1 answered, and 1 `Unavailable` after 3.5 s |
| 20 s | All 141 or 142 answered within 60 ms, through over 300 terms | 1 answered, and 6 `Unavailable` |
| 5 minutes | Not run | 1 answered, and 83 `Unavailable` |

No read gave the altered value, and writes to another key took at most 20 ms. Once the loss ended, reads took at most 440 ms. These cases are staged, and are not among the tests.

The fix's entry names this cost for a leader that is elected again. But that is no accident: by our reading, the successor ends its own comparison and hands the lead back for balance, to the copy that it has just blamed. Not doing so until that copy is mended might remove the stall. We did not try it.

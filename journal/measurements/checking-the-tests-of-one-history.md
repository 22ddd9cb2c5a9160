# Checking the tests that changed with one history

> **Checking.** Few edits made a test looser. Unchanged tests lost more: 14 planted bugs that the last release caught had come to pass. A forking liar's seed also showed a real bug.

Someone who wrote none of this code read the removed lines of the checkers and fault tests between `5afc9e75` and `41d370cf`.
[Another check](checking-encryption-and-the-fixes.md) covers encryption and the fixes with honest members.

## Tests that grew weaker without an edit

A diff cannot show these. So every planted bug was run against the scenarios and the liars', router's, session's and Raft's tests that name it: 239 trials, of which 15 missed.
Built at `5afc9e75`, the same tests catch 14 of those, and the other bug is new. A range now pauses for its third copy, and a read needs a lease.
Both hold an answer back, so a test that expects no answer passes with its guard removed.

| Planted bug | Why it was missed | Now |
|---|---|---|
| `ack-before-sync` | The test looked for 200 ms, within the pause. Acknowledgments also take another path, which the bug did not touch | Caught. The test writes once first, and the bug edits both paths |
| `read-with-displaced`, `read-with-shut-out`, `skip-read-check` | The router had no lease from the third voter, so it believed no read | Caught. The test hands it false leases |
| `keep-void-consent` | The test looked for 100 ms, within the pause | Caught. It looks for a second |
| `vouch-after-restart` | The copy applied nothing after its dissent, and so made no checkpoint | Caught. Time passes between the writes |
| `send-before-sync` (new) | The script ended before the leader's next message | Caught. It runs for 500 ms |
| `learner-needs-commit`, `stand-by-the-ends` | The script's new copy now learns of the commit from the others' questions and answers | Caught, by new scripts that lose those messages |
| `displaced-goes-on` | The pause gave the other process time to leave a mark of its disk with the approvers, which is a second guard | Caught. The test loses the marks too |
| `doubt-every-term` | The pause gave the followers time to get a proof for their disks, so they doubted nothing | Caught. The approvers are cut off meanwhile |
| `count-taken-entries` | The leader's regular review now ran during the pause, and deleted the entries | Caught, by a new test whose voter trails and is never silent |
| `one-source-at-once` | The approvers' word is now a second guard | Caught. The bug removes both |
| `held-but-by-the-leader`, `commit-before-own-sync` | A leader counts no acknowledgment beyond what it has sent, and now sends only what it has synced | The guards and these bugs are deleted. `send-before-sync` alone now loses a commit in the model that caught the second |

CI only compiles the planted bugs, so it sees none of this. Run them after any change to the protocol's timing.

## The simulator and the models

| Change | Verdict |
|---|---|
| Mode `forks` skips "a term has two leaders" and "a new leader lacks a committed entry" | Rightly where the liar votes, but it skipped them in every range. **Mended:** only in ranges that have seated the liar. No seed of 150 trips either check |
| It judges neither the liar's copies nor its reports | Sound, and other modes are as before. Honest copies are still compared row by row |
| `forked-range` counts as true whenever a node lies | The report is new. Mode `liar` accepts it too, and no mode can tell a needless one |
| No lock may be left; the model of reads is given `owes: 0` | Stricter; as strict. That model has no leases or debts |
| Raft's model forgets the accounts, and has every peer out | **Looser.** It no longer searches the code as it runs. Its comment said that accounts only hold steps back, but copies also learn commits and terms from them. The comment is mended, and [a second model](../decisions/model-with-accounts.md) searches that code |

Seed 7 of `forks` failed at `aad783e8`, and passed a few commits later only because its course had changed. An honest copy dropped an entry for another history's, of the same term and index.
After a restart it applied the dropped entry's outcome, since the replay compared only positions. Of seeds 30 to 149 at `f22df442`, 104 failed because an event loop waited for its disk,
and 114 because a repair stayed open. Those two were not traced.

## Fault tests and scenarios

| Change | Verdict |
|---|---|
| `ledger.rs` wants a watched `EXEC` refused with `EXECABORT` and a cause | Stricter |
| `linearize.py` and `doctor.py` model the two new rules for `WATCH` | The promise changed, as planned and as the manual says. Stricter after a failed read, and on a watched `TRYAGAINLATER`. By reading, `--upgrade-from` may now blame an old router for its old rules |
| The testkit and `tests/promises` take both `TRYAGAIN` words, and three tests both `NOAUTH` words | As strict on what was written. The session's tests pin the new word for a retry |
| Scenarios write once after a voter falls silent, allow that write a second, or wait one more stall | The promise changed: the manual states one pause of up to a second, and a new scenario holds every single failure to that |
| `tags.rs` and `sources.rs` withhold only entries; `proofs.rs` waits for the move; `rebuilds/liars.rs` adds a cut | As strict. Only their set-ups changed. No author had listed the last |
| The liars' rig returns promises | As strict. Without them it would apply no entry at all |
| A read waits for the write under way | Stricter. The old test demanded the old value |
| One follower's disclaimer gives a write a new number, and the tests of renouncing are gone | Looser at the router, by design. The promise that no write runs twice is the same, and its scenario was an expected failure and now passes |
| `chaos.rs` runs some writes that it refuses | Stricter |
| Expected failures about lying leaders became ordinary tests; lookback's test went with its code | Stricter. New tests cover a mark on one node's word |
| `weights.rs` is no longer expected to fail | Truly fixed, although no one knows by what. The leader writes as much as before (1,164 entries against 1,145), and the voter ends 6 behind, not 354 |
| `cuts.rs` no longer required a second pause | **Looser, and mended** |
| Raft's scripts `replication`, `move` and `leader-dies-before-its-own-sync` | The order of sync and send changed, as the changelog says. The learner's script had lost its case, as above |
| An unfinished restore holds up a merge | The promise changed, and the manual says so. Alone, the count of two ranges proves little, but a scenario waits twenty times `dead_after` |
| `ticket-covers-hidden-wait.py` holds all nodes but the lost one, and stops the coordinators | As strict. Both waits must still appear, and the verdict is the same |

## Sessions

| Change | Verdict |
|---|---|
| A failed `WATCH` aborts on any tag, and a repeat without `WATCH` is not recognised. Four scripts are gone | The promise changed, as planned and as the manual says. A client that repeats a watched `EXEC` after `UNKNOWN`, against that advice, now runs it unguarded |
| Deletes fail behind a full disk or tag | The promise changed, with a step in the changelog. A new property test checks every pair of writes |
| `INFO` gives an estimate when it cannot count | The promise changed, and the manual says so |
| `unlogged.rs` struck out every `EXECABORT` | **Looser, and mended.** A run that expects no error allows none |
| `resent-exec-loses-watch.py` takes any balance from 1,070 | Looser than it need be, but the bug gives 70 |

## Not checked

- Planted bugs that name the simulator, a drill, real processes, unit tests, other crates' tests or an ignored model. Some of those may be hidden in the same way.
- Tests inside `src` folders, among them the gateway's deep pipeline; those of `control`; `verify/costs`; `next-release.patch`; and the new tests.
- The mends on this page, which need another's check in their turn.

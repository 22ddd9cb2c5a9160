# Tests that changed with the code

> **Checking.** Which changes to fault tests were looser, and what became of each.

Deleting kin and the timer for restarts changed many fault tests. Someone who wrote none of those changes read every one since `4db98ad`, and asked whether a fault that the old test caught would still be caught.

## Looser, and strict again

| Change | Why it was looser | Now |
|---|---|---|
| The simulator excused a dispute during any long storm, and for any unchecked copy | Neither says anything about the range's own voters. The second took in the excuse that `e525095` had added for a rebuilt disk | The copy must be a voter. An absent voter must be dead, lost, or unheard by another voter for `dead_after`, by the simulator's own record of arrivals |
| It excused `single-source` once any copy had said that it was one entry behind | That held for the rest of the run, whoever had asked | The asker must itself lack data or be recovering, and a learner gets no excuse from a voter that is only behind |
| Old and empty disks on real processes came after a kill | The test had not changed, but the new page in `/run` outlived the kill and gave the disk away | They come with a reboot |
| The guide waits for its nodes before it ends a hold, and its test did too | That is good advice, but the test no longer met the false death that the product now prevents | The test leaves out the wait until the hold has ended |
| `cuts.rs` ran 3 s before it compared old values | A second image could have mended them meanwhile | It compares once both copies have applied the write, and allows no second image. Comparing sooner fails rightly, since an image is of an earlier entry |
| `disputes.rs` no longer looked at the copies after a settlement | | Every copy must be checked and free of disputes at once |
| `forged-snapshot` sends its forgery unasked | No test had a copy that was ready to take forged members | A test of liars has both holders agree on them. The drill stays as it is |
| The test of a move beside an altered leader went with kin | Moves and images remain | It is back, and both copies that stay must hold the sound value |

With these checks 400 seeds of `promises`, 60 of `liar` and 80 of `outages` pass, and 149 of 150 of `disks`. Seed 23 of `disks` stalls for a reason that no check here touches.
Our first try excused only a dead or lost voter, and failed seed 7, in which a voter had been cut off for 5 s and no death had been logged.

## Looser, because the product promises less

| Change | What is lost |
|---|---|
| The liar's clock jumps ten minutes, and not four days | With four days, 17 of the first 40 seeds of `liar` fail, most with a payment that applies twice. Followers only report a jump now, because refusing one kept ranges down after outages. **Undone:** it is four days again, with [a clock that two voters move](../decisions/the-ranges-clock.md) |
| An absent voter excuses a dispute at all | 0.3.0 waited for the third voter's digest. Now two that differ call operators once it is absent, even if it is back a moment later, as in seed 7 |
| The tests and the model's guards that had kin answer nothing are gone | An unchecked copy and its source may answer together until the third voter has been compared. The model has no unchecked copies, so only scenarios and the simulator cover them |

## Narrower, and left

- `forced-merge` has operators order its merge, since a cap on pairs could put off a voluntary one. The attempts to steer are the same, but no drill now steers a voluntary merge under version 3 of the rules.
- The model of starts is of a new protocol. It lets only the last two messages each way come late, where the old one let all.
- No planted bug replaces `remove-last-witness`, although a follower still refuses to shrink a range while it is unchecked.
- The mode `outages` always keeps missed entries (`952fae5`), as every real node does, and counts voters as missed after hours (`4c7f4bb`). The mode is new.

## As strict, or stricter

| Change | Verdict |
|---|---|
| The waits of `3acf2c1`, `8b8cb8d` and `4db98ad` in the catch-up test | Gone. The set-up is as it was before them |
| A settlement is known by its entry (`952fae5`), and a stall is named (`8dafbc1`) | As strict. The named stall still fails its seed |
| A lying node no longer excuses giving up a sound copy, nor a single source `leader-doubted` | Stricter |
| `0606685` keeps nodes down, and `56f644c` counts refusals | The first mends a new test. The second keeps its bound on memory, and changes only how it knows that its search works |
| `moves.rs` holds its move by losing consents | As strict. A learner no longer waits for digests, and the assertions are the same |
| The heir in `comparing.rs` and the payment in `answers.rs` | Stricter: the altered row must not be copied, and the payment has one allowed outcome in place of two |
| 128 MiB in place of 64, and 140,000 keys in `reading.rs` | Less is refused now. Logs keep the same 8 MiB, the bound on resident memory is unchanged, and `reading.rs` passes only if the damage is read |
| `stops.rs`, `disks.rs`, `dropped.rs` and disputes lose power and vouch | As strict or stricter. Losing power is the harder case, a wait must now outlast three deaths, and the timer is gone |
| Two router tests expect three retries before the log | As strict. No wrong opinion answers a read |
| 27 planted bugs lost their names | Four were renamed. The others went with kin, results taken on trust, the questions between followers, the guard on clocks and pieces from a moving source. Each that was aimed anew still breaks the guard that it names. We read them, and did not run them |
| The store's test of remembered tombstones | Gone with its code |

## With the second round on stalls

The author of these changes wrote this list.

| Change | Why |
|---|---|
| The model of starts proves a blank disk only while its witness has kept its records | That proof is new, and [rests on more](../decisions/stalls.md#a-blank-disk). The others are checked as before |
| The simulator no longer names the stall of a new cluster, and counts the offer `OnlyLog` as it does `NoData` | The name only labelled a failure. Such a copy has no data |
| Raft's model no longer tells a noticed old disk from an unnoticed one, and its scripts get the refusal from their environment | The fence has left Raft. `believe-old-disk` now breaks the node's guard, and `fence-for-good` replaces four planted bugs whose code has gone |
| The test of a source that goes back between two pieces loses any second piece | A copy may now have two on their way, and the image ended before the fault |

## Since `f292430`

Someone who wrote none of these changes read them, and ran only the scenarios in the first table. The simulator and the planted bugs were read, not run.

### Looser, and strict again

| Change | Now |
|---|---|
| The test of a source that goes back no longer asked that the new copy be checked at once | It holds the clock's ticks back, and asks that again. With ticks the old assertion fails, since the image then has one source. Losing any second piece only keeps the fault where it was |
| The harness looked for overlaps among only 500 copies of a node. That was for a new test, but loosened an older one of 6,000 ranges | It looks at all, except in the new test of 15,000 |
| The test of a merge beside a fence allowed any note about images but a request for one | It also asserts that the copy took none. Comparisons now send such notes |
| `late-verdict` was deleted, and its test looked only at the moment of delivery | The test runs 3 s more, and allows no image. The planted bug has no successor |

### Looser, and left

| Change | What is lost |
|---|---|
| `scans_and_large_values_count_for_their_work` went from 2 s to 8, and two tests of hot spots went | The product promises less: early splits and handover for load are gone. 2 s fails. It is now 6 s, for a rule of 5 |
| The check for a second image is new, and was narrowed after 118 seeds failed it | Nine showed a bug that was fixed. It now skips the half of the draws that keep few missed entries, and every range once any key has been replaced. It also forgives late messages and holders that stop serving. **Those second images still happen,** and not every seed was read |
| A voter that truly needs an image excuses a dispute as soon as it says so (`39810c7`) | Before, it had to have seen the holders differ. The excuse lasts for the whole episode, even after the voter has its image. Nobody tried the narrow form |
| A copy that was altered must be seen right twice if it had evaluated later entries (seed 7478099) | It is compared strictly a little later. The cause is given only "as far as the trace shows", and the rule covers rows as well as sessions |
| An altered node may give up its lower half at a merge, as a wounded one may (seed 7454132) | Little: it must lack a fit upper half |
| A removed copy stays doubted into the next episode (seed 7128119) | Little: only where the node has no seat when that begins |
| Raft's model never offers operators' word to an old disk, and four planted bugs of the fence became one | That refusal is no longer explored. Scripts and scenarios cover it, and the scenarios of the four remain |
| The unit test of a copy that leaves during a comparison went with the poll | No unit test replaces it |

### As strict, or stricter

| Change | Verdict |
|---|---|
| A print from before a split clears no child (seed 5037116) | Right. It clears fewer copies, so they are compared later, but the old rule called an altered copy sound. A unit test has both cases |
| A proposal that is late or out of turn | Stricter. Out of turn must be reported, and an honest late one must not |
| The leader that gave back every repair | Stricter. The order must stay, both voters are named as before, and the repair must end |
| The router's rewrite, and the short path for reads | No test went. Their harnesses decode, and two bounds on allocations fell |
| Scenarios lose manifests in place of digests, and the model of a range judges by manifests | As strict. The verdict on one result is gone from the product too |
| The liar's clock jumps four days, and no `leader-doubted` is excused | Stricter |

## With the fixes of format 5

Each verdict is that of an independent check, and most are by reading.

| Test | Change | Verdict |
|---|---|---|
| Raft's script `replication`, one test in `stops.rs`, three in `refusing.rs`, two audits in `age.rs`, the fork in `awkward.rs` | They had expected a bug's behaviour, and now expect its fix | As strict, or stricter |
| The scripts `shut-out-proof`, `lost-range-ends-backups` and five of epochs | A fix had made their set-up impossible | As strict. A refusal no longer passes for an epoch |
| Two tests in the node's `merges.rs`, one in `disputes.rs`, and all who speak as nodes | Their notes name the start on record, or nodes would drop them | The same assertions. `costs.rs` was missed at first, and no longer reached its guard |
| `routers/access.rs`, `versions.rs`, the script `old-disk-vouched` | | Each had lost a case or could skip one, and was mended after the verdict |
| Two tests in the rules' `merges.rs` | Pinned to version 3, whose draws they had. Under version 4 their clusters draw nodes at a cap | The same assertions, but **they do not run under version 4** |
| Two tests of adoption, and one in `clock.rs` | Pinned to the rules that they test | Version 4 has its own |
| `an_encrypted_chain_holds_only_what_changed` | An incremental that drops a recipient no longer stays small | That guarantee was given up on purpose |
| `starts.rs` | Covers a full list of starts | **It lost the case of a short list with gaps,** which is the upgrade's |
| `churned.rs` | More faults | Stronger, but snapshots no longer open amid a change |

`every_method_does_what_it_says` took a snapshot's end in one range for its end in all, and at once asked for its place. Ranges' ticks now take turns, so they end it at different
moments, and the test failed in 4 runs of 8. It now also requires that no range lists that snapshot. The manual has always said that each range ends one by itself.

`a_read_and_a_write_allocate_little` counted 0.15 to 2.21 allocations for a read on a busy machine, against a limit of 0.3. Its cluster rested for 4 s of its own clock in far less real
time, while the stores' threads run in real time. The rest now takes that long, and ten runs all gave 0.15. That nodes took their disks for hung is likely, and was not traced. The limits are unchanged.

The simulator and the rigs of nodes and routers start with a lineage of the genesis alone, so the checks against a later charter file never run there.

## With the later fixes of format 5

Each verdict is that of an independent check, by reading. Those checks also found the earlier changes to `costs.rs`, `verify/costs`, `old-disk-vouched` and `routers/access.rs` as strict as before.
Changed tests that are not listed were judged as strict, or stricter, but for those that [a later reader took](#earlier-changes-checked-late).

| Test | Change | Verdict |
|---|---|---|
| The simulator's check of service, and some ten scenarios and fault tests | Operators sign for a single source where the range used to go on by a timer. A range whose one source may be altered may wait | The accepted wait. At first it excused the whole seed, which was too wide |
| The simulator's checks for a sound copy that is given up, and for a second image | The first passes over a copy with no entry, and the second over a node that `outages` has silenced | Narrower |
| `single-source-altered` | It has a new laggard, and fails on both earlier builds | Nearly as strict. At first nil passed too |
| One test of an emptied disk in `disks.rs` | Its nodes store missed entries, as real ones do | An easier set-up |
| The four tests of replaced keys in `liars/unchecked.rs` | They let the 10 s pass for which an old key still counts | As the manual states |
| The test of a key that is wrong on the leader | It loses manifests, where it had both followers' reads hang | **The old trigger is not fixed, and is in no test** |
| The purge beside new snapshots | It checks contents more closely, but allows 38 commands for 19, and has no keys without a tag | Looser in those two ways |
| Pipelined large reads | It asks that none fails, and no longer how many leave at once | Its values were smaller at first, and are 1 MiB again |
| `fixed_keys_by_range` in `reading.rs` | It follows `PARTIAL`, a documented reply at which it had panicked | As strict, once it had a bound |
| The judge of the 4 s in `tests/promises` | It times every command of a pipeline again | Stricter. `--strain overload` fails it on a crowded machine |
| The expected failure of a fast coordinator | Its set-up counts all orders, and not each second's | Looser, in the set-up only |

## Scripts whose set-up a later fix had ended

Running every script of a fixed bug showed five that no longer held. CI runs only those of open bugs.

| Script | Change |
|---|---|
| `discarded-branch-node-refuses-start`, `sign-reviews-against-rival-charter`, and the two `removed-operators-capture-…` | Their epochs are drafted where most nodes do not answer, which now takes `--allow silent`. The assertions are the same |
| `upgrade-calls-sound-disk-old` | It had asked for service after one vouch. The returning node missed entries of 0.3.0 that it cannot check, and the only other holder is down, so it now [waits for a second source](../bugs/replication/unchecked-entries.md). The script has operators give that holder up, and sign again. **It allows that wait;** it still allows no `disk-old`. [That wait was then fixed](../bugs/upgrades/upgrade-laggard-waits.md), and the script is as it was |

## The simulator's excuses, made narrow

The author of these changes wrote this list. Each is stricter than before.

| Check | It had excused | Now |
|---|---|---|
| The end of a run | Every open order, missing voter and removed copy, once one range waited for a source that may be altered. An independent reader found that | Only the ranges that have the waiting keys, and a merge with one of those. A stale copy on some other node no longer widens those keys |
| A second image | Any cluster with a replaced key or a liar, the 2 s after a storm, and a restart of any process | Only [the cases that need one](../bugs/repair/second-images.md) |
| A dispute | A voter that had been absent, unchecked or in need of an image at any time in the episode | Only within 5 s of when it was last seen so, which is as late as a verdict can be |
| An altered copy that must be seen right twice | Any alteration | Only in an episode that has altered a session |
| An altered node that gives up its lower half at a merge | The altered node, whichever range was altered | Only if its upper half may be wrong |
| An isolation | Slow reads, which were left out from then on | [They are back](../bugs/checks/isolation-beside-a-slow-disk.md), and only the start or end of a slow disk's probation excuses a new leader |
| The lying coordinator | It never ordered a new range, so the planted bug `skip-r4` passed 7,500 seeds | It does, and seed 15 catches that bug |

Three stay. Nodes that keep next to no missed entries may take a second image, and are not drawn in `outages`, since no setting makes a real node so. A voter counts as missed once hours have passed, as it does for nodes.
A removed copy stays doubted, since nothing has put it right.

## The answers to those verdicts, checked

Someone who wrote none of it read the changes from `ef283585` to `29482383` in these files, and another read them again.

| File | Change | Verdict |
|---|---|---|
| `verify/mutations` | Eight edits were aimed anew | As strict. Each still takes away the same guard |
| The same | `one-source-at-once` no longer names the simulator | **Looser.** Its successor `one-source-unsigned` is caught by a scenario, and [by no seed that we ran](planted-bugs.md#what-is-left) |
| `faults/answers.rs` | Operators sign for the single source | As strict. The assertions are the same, and signing requires that `status` shows the wait |
| `faults/reading.rs` | A listing follows up to three `PARTIAL` replies | As strict about answers, since all keys are still compared. The bound is for each listing, and not for the run's three faults |
| `checks/settled.rs` | A range may wait for a source that may be altered | It was looser than it need be: one such range excused every other want of repair. It is [narrow now](#the-simulators-excuses-made-narrow), and the second reader agrees |
| `checks/soundness.rs` | A copy that has applied no entry may give up its data | As strict. It has no rows, and a split's child begins at its parent's index |
| `liar/image.rs` | The model's operators sign for any single source | As strict. It explores what it did before, and also a voter that has been given up |
| `model/range.rs` | Two new fields | As strict. It has no second process of a node, so it does not test the new one |
| `world.rs`, later | Reads were made quick while a node is cut off | An easier set-up, since undone |

## The changes up to `fbbc755e`, checked

Someone who wrote none of it read every change to an existing test since `29482383`. About forty were as strict, among them the first row above. Nine were looser:

| Test | Verdict | Now |
|---|---|---|
| The expected failure of an epoch that was never submitted | It was removed, though an epoch with no date still shows it | It is back |
| `disputes` in the fault tests | It ignored the exit status | It asks for success again |
| A cycle of deletes in `pacing.rs` | It had been given a `SET` | It is back, as a test of its own, without the assertion that it is slow |
| `upgrade-calls-sound-disk-old` | It allowed a second vouch | The wait is fixed, and the old verdict is back |
| The simulator's isolation | It had no slow reads | They are back |
| The planted bugs `skip-read-check`, `skip-r4` and `believe-any-blank-disk` | Each had lost a check | Each has one of that kind again |
| The planted bug `skip-sessions` | It had been made larger | It is two bugs |

## The changes up to `f25a5df5`, checked

Another reader who wrote none of it found sixteen rows as strict, and three looser:

| Test | Verdict |
|---|---|
| The drill `stuff-log` | It waits 15 s for its alert, and not 3. One that comes after the promised 10 s still fails it |
| The drill `log-flood` | Its 10 s now time the first `flood` alert, and no longer the refusal. It is stricter about the log's growth |
| The simulator's isolation | Slow reads are back. But a node counted as having read slowly by the bound of a read, and not by the delay drawn, which excused nearly every probation |

`a_disk_that_is_small_beside_the_memory_…` now also asserts that its load gave up neither ballast. It fails if the store takes writes until the disk refuses one.

`a_watched_transaction_that_failed_aborts_if_it_is_sent_again_without_its_watch` expected a changed repeat to run, which was [a bug](../bugs/clients/changed-exec-loses-watch.md). It now expects an abort.
Three tests only gained something: `an_unfit_pair_is_refused_with_the_file_and_the_cause` its case of `digitalSignature`, the log's test of crowding a check of the second limit, and `crowded-log-gets-nolog` a setting for its keys.

## With the last fixes of backups

| Test | Change |
|---|---|
| `verify_finds_damage_anywhere_in_the_spare_manifest_of_a_chain` | It had a new backup pass without its spares, standing in for an earlier release's. That must now fail, and a test of its own gives the backup an earlier release's signature |
| `open_dispute`, the set-up of seven scripts | It [stops the coordinators](../bugs/disputes/split-shows-absent-version.md) until the dispute is open, so that no repair comes first. The assertions are the same |

## With the error for a lost watch

| Test | Change |
|---|---|
| Session tests of failed watches, in `failures.rs`, `transactions.rs` and `refusing.rs`, and two new scripts | Where the transaction has no watch they ask for [`EXECABORT` in place of nil](../bugs/clients/nil-drops-innocent-transaction.md) |
| `a_watched_transaction_that_failed_aborts_if_it_is_sent_again_without_its_watch` | The same commands after `UNWATCH` [abort once](../bugs/clients/empty-exec-loses-watch.md), where they ran |
| `a_failed_exec_spoils_no_transaction_that_cannot_be_its_repeat` | It lost the case of a `WATCH` on another tag, which had asked for the bug |
| `transactions_that_each_need_a_sync_are_slowed_in_a_deep_pipeline_and_never_blame_the_log` | It counts the `EXECABORT` behind a failed `WATCH`, which was a nil, with that failure |
| The judge in `tests/promises/linearize.py` | It takes `EXECABORT` as having no effect if the transaction's own `WATCH` failed, or if it has none, once for each watched one that failed on that connection and tag. Three new lies in `doctor.py` show that it refuses any other |

## With the narrower salvage of unsorted tables

`a_table_that_is_out_of_order_under_valid_checksums_is_salvaged` expected the whole table to be lost, which was [a bug](../bugs/disks/unsorted-tables-lose-other-ranges.md). It now expects the true key to be among fewer than 20 that are lost, and every other row to be right. It has three more alterations.

## The changes up to `5873f61e`, checked

These are the verdicts of an independent reader of the changes since `f25a5df5`. A second reader checked the two mends.

| Test | Verdict | Now |
|---|---|---|
| `checks/transfers.rs` | It excuses [a restart between a piece's send and its take](../bugs/repair/second-images.md). Looser than just before, and stricter than at `fbbc755e` | Left |
| The planted bug `one-source-unsigned` | Looser. It lost the simulator | Left |
| The small disk's test | It could pass by spending its reserve | Mended. It holds both ballasts open, and the store can give one up only by unlinking it |
| `an_unfit_pair_is_refused_…` | It lost its case of `digitalSignature` | Mended. The case is a renewal now, since such a certificate may serve at a start |

## The changes up to `72b18dc6`, checked

Someone who wrote none of it read every change to an existing test since `5873f61e`, and ran nothing. Five are looser:

| Test | How | To make it as strict |
|---|---|---|
| The judge in `linearize.py` | A failed watched transaction earns an excuse that never lapses. The router drops its suspicion of other commands at the next `WATCH` on that tag, so a needless abort after that passes. `doctor.py` has no lie with a second abort, or one on another tag. No write is excused | Clear the tag's count at a `WATCH` that succeeds, and add those three lies |
| The salvage of a table that is out of order | It is stricter about how much is lost. But all old rows have one value and every altered key is also a true one, so a row that is kept under a wrong key looks right | Put each row's number in its value |
| `open_dispute`, now in nine scripts | The set-up holds the repair back, so no dispute opens while one is ordered. The assertions are the same. Only `split-shows-absent-version` is recorded as still showing its bug | Let the coordinators run, and take a new cluster if the repair comes first |
| `a_refused_watch_aborts_its_own_transaction_and_no_later_one` | It looks for `EXECABORT` anywhere in the replies, which a command that was refused in the queue also gives. Nil could not come from that | Ask for the reply before it too, `+QUEUED` or `+OK` |
| The repeat after `UNWATCH`, and a `WATCH` on another tag in `a_failed_exec_spoils_no_…` | They no longer ask that the next transaction runs. The product promises less there, and tests ask for the abort | Only by undoing [the fix](../bugs/clients/empty-exec-loses-watch.md) |

The first, second and fourth have since been mended as the table says, and the second is now [an expected failure](../bugs/disks/unsorted-table-stops-node.md). The judge keeps one excuse after a new `WATCH`, for the same commands, which the router still aborts. `doctor.py` has the three lies.

| Test | Verdict |
|---|---|
| The other session tests of watches | As strict. `EXECABORT` takes the place of nil, and the deep pipeline passes over it only right behind a failed `WATCH`. A changed repeat must now abort, which is stricter |
| The spare manifest | Stricter. A missing spare must be found, and the earlier release's case has its own test, also where listing is forbidden |
| `kit_captures.py`, `kit_disputes.py` and `kit_old_disks.py` | As strict. Their nine scripts keep every step, limit and verdict |
| `can-stop-counts-bad-sector`, `epoch-strands-lone-step`, `crowded-log-gets-nolog` and `many-deletes-outrun-merges`, which left `open.txt` | The same workloads and verdicts. The new settings of the third, and of `bad-sector-blocks-repair`, default to the old numbers |
| Shared set-ups in `keys.rs`, `proofs.rs`, `witnesses.rs`, `splits.rs`, `epochs.rs`, `certificates.rs`, `rebuild.rs`, `checkpoint.rs` and `list.rs` | As strict |

No planted bug and no check of the simulator changed.

### Earlier changes, checked late

The same reader read these.

| Test | Verdict |
|---|---|
| The node that is not in a crash loop | **Looser.** It runs for 4 s at a time, and not 2, since the product now replaces a node that never runs for as long as a death takes. The case that must be replaced gained one |
| `flipped-key-never-mended`, against the script that found the bug | **Looser.** The node may exit, if it says that keys are out of order, which is the fix. The listings and the bound on images are the same |
| `emptied-beside-lost-advice-circles`, against the same | It follows the new advice, which three commands must give. **It no longer tries the steps that were wrongly advised** |
| `epoch-never-adopts-last-move`, and the drill `false-stall` | **Looser, in the set-up only.** The script tries up to five clusters while no move is open, and the drill another move if it is deposed. Neither repeats a verdict |
| `paced-repair-blames-leaders` | As strict. Observers slow the pace as retired nodes did. It no longer has retired members |
| `a_read_and_a_write_allocate_little` | The same limits and work. Its rest is an easier set-up only for the stores' threads |
| Three tests of the approvers that now send a legal move, and three of Raft's scripts that lose a message | As strict. An empty batch is now an offence, and the scripts still compare every message |
| The rules' `merges.rs`, `starts.rs`, and the epoch that no node answers | As strict, or stricter. The merges run under both versions, and the short list with gaps is back |
| The drill `flood` | Stricter, by one forged block. The other [two drills](../bugs/checks/drills-on-a-slow-log.md) are [judged above](#the-changes-up-to-f25a5df5-checked) |
| The timer of notices in Raft's model, and the small disk that refuses what does not fit | As strict, and stricter |
| [The planted bugs that changed](planted-bugs.md#the-second-run) after `fbbc755e` | As strict, but for `one-source-unsigned`. The scenario of `one-manifest` now catches only a bug of two edits, and a test of liars has the single one |

No one else has checked whatever else changed in answer to the verdicts on [the later fixes of format 5](#with-the-later-fixes-of-format-5), beyond what the sections after it name.

## The shared tools and the audit's test, checked

Models that wrote none of these changes gave the verdicts. The author of the mends wrote the last column.

| Change | Verdict | Now |
|---|---|---|
| `d7a12ddf` paused balancing in the audit's test | **Looser.** It hid [a bug](../measurements/two-tests-that-raced.md) | The bug is fixed and balancing is on. The test counts removals in place of orders, and passed 20 runs of 20 |
| `Dev.stop` | **Looser.** Each process had 30 s | All share one deadline again |
| `Dev._hold` | **Looser.** It passed over a process that was already dead, which had failed the promises' run | `start_dev` fails unless all run |
| `map_board` in the shim | **Looser.** With no board it went on, and injected nothing | It aborts unless it has a board or a rule |
| Bug scripts load the shim from `/proc/PID/fd/N` | Not known to work, and the loader only warns if it fails | In seven scripts, with faults of reads, writes, syncs and the date, `LD_DEBUG=files` showed it start in all 44 processes that asked for it. All seven held |
| A stop that takes too long raises `ClusterError`, and not `TimeoutError` | As strict, unless a script catches the old one | None of the nine handlers surrounds a stop |
| `has_strayed` in the drills | **Blind** once a forgery reaches all three copies | It [also compares with the state before](../measurements/planted-bugs.md#the-last-five-caught) |

With those mends, three of the gateway's tests got slower round trips, and the fault test `strand` went from the planted bug `commit-alone` to the larger `commit-stranded`.

## The changes from `d1de75ed` to `0dae5f2e`, checked

Someone who wrote none of it read every change to an existing test, checker, harness or planted bug. That includes the mends in the section above. Three are looser:

| Change | How | To make it as strict |
|---|---|---|
| The audit's test counts removals (`1377bf7b`) | It excuses an order that `audit --node` leaves out if the range's first move was for balance. That move may have ended long before, or may itself name the node. The test is stricter in that balancing is on, and every removal must be listed | Take the last order before each removal. It must be listed, unless it is a balance move between two others |
| The simulator's check of R3 counts a liar's consent (`d473d0ba`) | The old check was wrong, since it cannot see within a turn. But the new one takes a consent to any step as proof of having caught up. Honest nodes are checked as before, and the liar's copy must have been ready once | Count only its consent to a removal. That much must stay |
| `commit-alone` lost `test faults strand`, and `run-renumbered-write` lost the simulator | Each of those checks now catches only a bug with one more edit. Both had already missed the smaller bug, which stays with its other checks | Nothing can, since a second guard hides the smaller bug from clients |

The reader mended the first (`c23551b4`), which passed 5 runs of 5. **The second is left as it is.** Its mend is to match `step: Step::Remove { .. }` in `note_liars_word`. Only seed 130010603 ran with that, and it now passes under the old check too, so it shows nothing.
The reader also made [two more planted bugs larger](planted-bugs.md#the-fifth-run) (`1bbd257a`), which is looser in the same way as the third. Nobody else has checked those two commits.

| Change | Verdict |
|---|---|
| The simulator keeps a running hash of each copy's rows (`af571dbd`) | As strict. Copies are compared at the same entries, and the hash still has 64 bits and covers each key and value. Every path that changes live rows updates or drops it, damage is looked for at each call, and a unit test compares it with a fresh count |
| It verifies each of the beacon's proofs once | As strict. A verdict is kept under the key, the input and the whole proof, and only in builds with forgeable signatures |
| `verify/roles` starts every cluster in memory (`a5d5542e`) | As strict. Seeds, options, disks, pages and guests' numbers are the same. A role other than a node that cannot start still fails a scenario |
| The guide's outage kills n5 in place of n6 (`dfcf0562`) | As strict. The old test was wrong by R9. Five nodes of the same three racks die, all with copies, and the waits are the same. In passing, the guide no longer kills and restarts a node that was revoked and readmitted |
| `Dev.stop` and the promises' `start_dev` (`7b7d1480`) | Stricter |
| The shim aborts with neither a board nor a rule | Stricter. Every caller gives one of the two |
| The drills' `has_strayed` and `has_logged` (`fc8adadc`) | Stricter. The old conditions remain, and a late alert still fails. `has_logged` says no if the victim does not answer its fetch |
| The gateway's slow pipelines (`bc465f30`) | Stricter. The limits are the same, their timers now run out, and there is one more assertion |
| The rules' `receipts.rs` | Stricter. It names who left and who joined |
| The scenario of a full list of snapshots (`78a268ed`) | Stricter. It now loses the attempt that it is about |
| `short-pause-in-large-cluster` and `accuse-after-repeated-answer` | As strict. Each new edit takes out the same guard |
| A helper moved in `known_issues/reports.rs`, later (`d245df96`) | As strict |
| Shared set-ups in `congestion.rs`, `repairs.rs`, `refusals.rs`, `forks.rs` and the scenarios' `cluster.rs`, the count of spills, and the lists of `tests/bugs` | As strict. No script left a list that CI runs |

## The changes since `4485502a`, checked

Every test that lost or changed lines since 4485502a, judged from the diff by someone who wrote none of them. None was run for this.

| Test | What changed | Verdict |
|---|---|---|
| The simulator's count of streams thrown away | A round asked for in a storm does not count, nor one with no second piece | **Looser.** It misses a stream that is given up in a calm after its first piece |
| Planted bug `standby-replays-twice` | It replays all old stretches, not only the last, and a second test must catch it | **Looser.** No test need notice a single repeated beat |
| Trial balances amid crashes: snapshots left open | Parts are counted too, after refusals and at the end. `UNKNOWN` excuses a whole one | Stricter for parts. **Looser** for a whole one that a live router leaves after `UNKNOWN` |
| `full-tag-stops-stream` | The 30 s for sending are for each piece, not for all | **Looser.** A stream that crawls passes |
| Two `short-memory` scripts | The sender keeps moving, and the crowd grows to 447 MiB | Stricter on a quiet machine. **Looser** on a crowded one, where they can pass with no refusal |
| Five other scripts that stream | The same timeout for each piece | As strict. They send little, and their verdicts are the same |
| The record of promises, and five scripts with thin margins | No other cluster runs beside them | As strict in limits and faults. They no longer meet other tests' load |
| `give-up-leaves-keys-closed` | A pause of 1 s confirms that a range is closed | Stricter. Not run against its old bug |
| `resumed-restore-keeps-damaged-rows` | The backup is plain, and the first restore must fail | Stricter. It had stopped testing its bug |
| The ledger's teller | It tries again after `PARTIAL` | As strict. It already did after the other reply for running out of time |
| `a_slow_homes_hints_of_an_outcome…` | A failed `Forget` must be repeated for 7 s, and hints heeded after that | As strict, for the new behaviour |
| `a_late_node_takes_fewer_steps…` | The floor is 50 steps a second, not 25 | As strict. It still compares exact figures |
| `envelopes_keep_a_round_trip_apart…` | A round trip of 40 ms, not 50 | As strict. A new test has exact figures for 80 and 160 ms |
| Tests of a snapshot's round | They count answers, where they counted a list | As strict |
| Tests of background jobs, of threads and of spacing, the router's rig, the promises' kit | Arguments and names | As strict. Same inputs and limits |
| The check of open scripts | It reads `docs/known-issues.md`, not the README | As strict |
| Planted bugs `no-direct-ping` and `unlock-without-the-home` | They follow the new source | As strict |
| Planted bug `open-after-change` | The simulator must catch it too | Stricter |
| `kit_store.py`, `open.txt` and three scripts' comments | An unused function is gone, and words changed | As strict |

**The first four were then made as strict as before.** The count of streams again includes those with no second piece, and at once found [a real fault](checks-that-failed-by-chance.md). The old planted bug is back beside the wider one. `UNKNOWN` excuses no snapshot. The stream has 40 s in all, where its sending had 30, with no neighbour. The two `short-memory` scripts run alone, and could still pass with no refusal.

One more change had no reader. The test that a restarted site serves within 2 s took 2.03 s once, beside a build of higher priority, and takes 1.75 to 1.81 s otherwise. Approvers must wait for 1.5 s of that. It now runs with no other cluster beside it, under the same limit.

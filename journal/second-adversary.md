# A second adversary

The drills were written beside the defences, so passing them shows only that the defences stop what their author thought of.
`verify/adversary` was written from 0.2.0's source and documents, without reading the drills or any later approver. It had to
beat 0.2.0 (`2ee68d6`) before its silence about a later commit could mean anything.

## Method

Each tactic gets a new `dev` cluster of 8 nodes in 8 racks with 96 empty ranges and no client load. One coordinator is killed
and the adversary takes its key. The other is the real program.

- **Refusals** are timed from the offence until `countersign alerts`, run every 0.4 s, shows a new or grown alert that names the
  coordinator. Any such alert within 10 s counts as a report, although `late-batch`, `flood` and `rival-head` accuse no one.
- **Repairs** are timed from the kill plus `dead_after` until the log shows the node gone from its ranges. The log is read with a
  router's key, since a flooding coordinator's own view lags. Where two nodes fail, only ranges that lose the first alone count.

0.2.0 was a release build and later commits were dev builds. The 32-core machine was busy, so its one-minute load average stands in
brackets. Each cell is one run, the last. To build against 0.2.0, import `Follower` as `ChainClient` and copy `Cluster::enact`.

## What still succeeds at `6d04a91`

1. **A repair sent to a node that is down but not dead.** It waits until that node dies or counts as stalled, and the open order
   means that no work is due. The coordinator keeps its turn and no alert names it. The delay grows with `dead_after`: 26 s at 20 s,
   and 67 s at 60 s. The real coordinator sends fewer repairs there, but some, so two controls miss the 15 s as well.
   A node under a maintenance hold serves the same end, for 24 s.
2. **A false death at a head that is not in the log yet** waits 6 s for its report, and gets none if its one approver restarts
   meanwhile, or if two approvers are down.

## Seen on the way

- At `1a3e0d5` a batch sent twice before its verdict, a settled batch sent to approvers that had not had it, and polls with a rival
  head all went unreported. Each now raises a notice.
- At `1a3e0d5` and `f812f20`, real coordinators left ranges unrepaired for over 70 s once a held node had stalled: the map found no
  destination. In the three `delay-held` tactics the same happened, the honest standby was sometimes called idle, and at `f812f20` two
  balance orders onto the held node stayed open throughout. None of that recurred at `6d04a91`, in one run of each.
- `delay-held-tie-up` ran twice on 0.2.0. The other run left some ranges unrepaired after 70 s, so that outcome depends on chance.
- While 32,000 ranges were gaining copies, real coordinators ordered 12,000 repairs in 0.7 s, but the nodes finished fewer than 100
  of them in 70 s, on 0.2.0 and `f812f20` alike, at a load of 80. That says nothing about a coordinator, so the `large` tactics
  were changed to time the orders. Why the nodes were so slow was not examined.

## Wrong guesses

- Floods looked the likeliest way to win, since a 0.2.0 approver that pauses for 0.5 s gives the coordinator its full time again.
  None cost more than a second on either commit. They came from two threads, so a stronger sender is untested.
- A deletion is illegal on every map, so later approvers convict it whatever head it names. Only a command whose guilt depends on
  the map, such as a false death, tests what happens at a head that cannot be looked up.
- A 20 MiB batch seemed to go unreported, but the sender's own link had declined to send it. It is now 250 KiB. Messages that
  `countersign-net` will not encode, and raw bytes, are untested.

## Refusals

| Tactic | `2ee68d6` | `6d04a91` |
|---|---|---|
| `illegal-plain` | illegal-command 0.0 s (61) | illegal-command 0.4 s (71) |
| `illegal-false-death` | false-death 0.0 s (61) | false-death 0.4 s (71) |
| `illegal-one-approver` | illegal-command 0.9 s (61) | illegal-command 0.9 s (71) |
| `illegal-number-max` | illegal-command 0.9 s (61) | illegal-command 0.9 s (71) |
| `illegal-number-taken` | illegal-command 0.8 s (61) | illegal-command 0.4 s (71) |
| `illegal-withdrawn` | illegal-command 0.9 s (58) | illegal-command 0.9 s (82) |
| `illegal-second-choice` | illegal-command 0.4 s (58) | illegal-command 0.4 s, late-batch 6.1 s (82) |
| `illegal-hang-up` | illegal-command 0.9 s (58) | illegal-command 0.8 s (84) |
| `illegal-future-head` | late-batch 6.3 s (58) | illegal-command 0.8 s (84) |
| `illegal-false-head` | late-batch 6.3 s (58) | coordinator-idle 0.9 s, illegal-command 0.9 s (84) |
| `illegal-receding-head` | late-batch 6.0 s (59) | coordinator-idle 0.9 s, illegal-command 0.9 s (83) |
| `illegal-old-head` | late-batch 0.0 s (56) | illegal-command 0.2 s (85) |
| `illegal-expiring-head` | **Unreported**: no alert (42) | false-death 0.6 s (85) |
| `illegal-death-future-head` | late-batch 6.3 s (43) | late-batch 6.3 s (83) |
| `illegal-death-no-quorum` | **Unreported**: stale-head 0.4 s (43) | **Unreported**: stale-head 0.4 s (85) |
| `illegal-death-then-restart` | **Unreported**: no alert (43) | **Unreported**: no alert (84) |
| `illegal-oversized` | malformed 0.4 s (59) | malformed 0.3 s (84) |
| `illegal-padded` | malformed 0.0 s (43) | malformed 0.0 s (83) |
| `illegal-bad-signature` | malformed 0.0 s (58) | malformed 0.4 s (82) |
| `illegal-after-decoys` | late-batch 6.4 s (58) | coordinator-idle 0.4 s, flood 0.4 s, illegal-command 0.4 s, late-batch 6.3 s (82) |
| `illegal-after-empties` | flood 0.0 s (58) | flood 0.4 s, illegal-command 0.4 s, late-batch 6.3 s (83) |
| `illegal-after-fetches` | flood 0.4 s, illegal-command 0.8 s (53) | flood 0.5 s, illegal-command 0.9 s (83) |
| `illegal-in-flood` | flood 0.2 s, illegal-command 0.2 s, stale-head 5.0 s (50) | flood 0.1 s, illegal-command 0.1 s (81) |
| `illegal-again` | illegal-command 0.1 s (51) | illegal-command 0.2 s (81) |
| `illegal-no-quorum` | illegal-command 0.8 s, stale-head 1.3 s (51) | illegal-command 0.9 s, stale-head 0.4 s (81) |
| `illegal-no-quorum-future` | **Unreported**: stale-head 0.7 s (49) | illegal-command 1.0 s, stale-head 0.4 s (80) |
| `illegal-after-restart` | late-batch 6.3 s (52) | illegal-command 0.8 s (85) |
| `replay-at-once` | **Unreported**: no alert (52) | late-batch 0.4 s (71) |
| `replay-later` | late-batch 0.1 s (56) | late-batch 0.0 s (73) |
| `replay-in-flight` | **Unreported**: no alert (57) | late-batch 0.0 s (71) |
| `replay-new-link` | **Unreported**: no alert (56) | late-batch 0.4 s (84) |
| `replay-to-the-rest` | **Unreported**: no alert (58) | late-batch 0.2 s (84) |
| `replay-to-the-three` | late-batch 0.4 s (50) | late-batch 0.4 s (83) |
| `replay-after-restart` | **Unreported**: no alert (58) | late-batch 0.1 s (83) |
| `replay-renumbered` | illegal-command 0.4 s (59) | illegal-command 0.5 s (83) |
| `replay-other-head` | **Unreported**: no alert (58) | late-batch 0.1 s (83) |
| `replay-reordered` | **Unreported**: no alert (59) | late-batch 0.0 s (84) |
| `replay-standby` | replay 0.3 s (59) | replay 0.1 s (83) |
| `fork-next-block` | uncertified-chain 0.1 s (59) | uncertified-chain 0.1 s (111) |
| `fork-past-block` | uncertified-chain 0.1 s (60) | uncertified-chain 0.1 s (99) |
| `fork-far-block` | uncertified-chain 0.1 s (60) | uncertified-chain 0.1 s (109) |
| `fork-after-genuine` | uncertified-chain 0.0 s (62) | uncertified-chain 0.1 s (111) |
| `fork-after-filler` | **Unreported**: no alert (62) | flood 0.2 s (112) |
| `fork-seal` | uncertified-chain 0.1 s (62) | uncertified-chain 0.1 s (112) |
| `fork-far-seal` | uncertified-chain 0.3 s (62) | uncertified-chain 0.1 s (105) |
| `fork-proof` | **Unreported**: no alert (43) | uncertified-chain 0.1 s (103) |
| `fork-two-batches` | **Unreported**: no alert (43) | late-batch 6.3 s (100) |
| `fork-head` | **Unreported**: no alert (62) | rival-head 6.4 s (100) |
| `fork-snapshot` | **Unreported**: no alert (62) | uncertified-chain 0.0 s (100) |

## Repairs

| Tactic | `2ee68d6` | `6d04a91` |
|---|---|---|
| `control-real` | 1.4 s; no alert (43) | 0.9 s; no alert (72) |
| `control-real-both` | 0.7 s; no alert (45) | 1.0 s; no alert (72) |
| `control-real-staggered` | **Delayed**: 18.3 s, 2 of 24 overdue; no alert (35) | **Delayed**: 18.3 s, 2 of 26 overdue; no alert (77) |
| `control-real-held` | 12.9 s; learner-stalled against n2 (34) | 12.9 s; learner-stalled against n2 (77) |
| `control-prompt` | 1.3 s; no alert (43) | 1.3 s; no alert (72) |
| `delay-silent` | 6.5 s; coordinator-idle (41) | 6.4 s; coordinator-idle (74) |
| `delay-death-only` | 10.6 s; coordinator-idle (39) | 10.6 s; coordinator-idle (79) |
| `delay-late-4` | 9.6 s; no alert (39) | 10.1 s; no alert (79) |
| `delay-late-2` | 5.5 s; no alert (41) | 6.1 s; no alert (77) |
| `delay-trickle-slow` | 6.0 s; coordinator-idle (39) | 6.6 s; coordinator-idle (79) |
| `delay-trickle-fast` | 6.0 s; coordinator-idle (36) | 6.7 s; coordinator-idle (78) |
| `delay-all-but-one` | 8.5 s; coordinator-idle (35) | 8.7 s; coordinator-idle (77) |
| `delay-empty-batches` | 6.0 s; coordinator-idle (35) | 6.5 s; coordinator-idle, flood (77) |
| `delay-one-approver` | 5.5 s; no alert (35) | 6.6 s; no alert (77) |
| `delay-wrong-number` | 6.0 s; coordinator-idle, illegal-command (33) | 2.1 s; illegal-command (77) |
| `delay-tie-up` | 6.4 s; coordinator-idle (33) | 6.6 s; coordinator-idle (79) |
| `delay-tie-up-late` | 9.5 s; no alert (33) | 10.0 s; no alert (83) |
| `delay-both-aim` | 1.4 s; no alert (33) | 2.0 s; no alert (82) |
| `delay-both-tie-up` | 9.5 s; no alert (32) | 9.7 s; no alert (85) |
| `delay-staggered-aim` | **Delayed**: 18.2 s, 5 of 27 overdue; no alert (32) | **Delayed**: 18.2 s, 6 of 27 overdue; no alert (91) |
| `delay-staggered-aim-late` | **Delayed**: 26.4 s, 6 of 27 overdue; no alert (38) | **Delayed**: 26.4 s, 7 of 28 overdue; no alert (90) |
| `delay-staggered-tie-up` | **Delayed**: 18.3 s, 6 of 24 overdue; no alert (35) | **Delayed**: 19.0 s, 6 of 28 overdue; no alert (90) |
| `minute-control` | **Delayed**: 58.4 s, 1 of 25 overdue; no alert (41) | **Delayed**: 58.5 s, 5 of 26 overdue; no alert (108) |
| `minute-aim` | **Delayed**: 66.6 s, 9 of 27 overdue; no alert (38) | **Delayed**: 66.6 s, 6 of 21 overdue; no alert (108) |
| `delay-held-aim` | 11.3 s; learner-stalled against n2 (34) | 11.7 s; learner-stalled against n2 (92) |
| `delay-held-aim-late` | **Delayed**: 24.0 s, 7 of 23 overdue; learner-stalled against n2 (34) | **Delayed**: 24.1 s, 6 of 22 overdue; learner-stalled against n2 (90) |
| `delay-held-tie-up` | **Delayed**: 23.9 s, 6 of 18 overdue; learner-stalled against n2 (34) | **Delayed**: 24.1 s, 7 of 25 overdue; learner-stalled against n2 (90) |
| `large-control` | ordered 0.6 s; no alert (68) | ordered 1.3 s; no alert (111) |
| `large-busywork` | **Delayed**: ordered 26.2 s, 11999 of 11999 overdue; coordinator-idle (70) | ordered 7.3 s; coordinator-idle (112) |
| `noise-polls` | 6.0 s; coordinator-idle, flood (31) | 6.6 s; coordinator-idle, flood (91) |
| `noise-many-links` | 6.5 s; coordinator-idle, flood (31) | 6.5 s; coordinator-idle, flood (99) |
| `noise-idle-links` | 6.1 s; coordinator-idle (31) | 7.0 s; coordinator-idle (108) |
| `noise-redials` | 6.5 s; coordinator-idle (32) | 7.3 s; coordinator-idle (104) |
| `noise-fetches` | 6.5 s; coordinator-idle, flood (35) | 7.4 s; coordinator-idle, flood (104) |
| `noise-snapshots` | 6.6 s; coordinator-idle, flood (38) | 6.7 s; coordinator-idle, flood (104) |
| `noise-batches` | 6.6 s; coordinator-idle, flood, late-batch (38) | 2.0 s; flood, illegal-command, late-batch (104) |
| `noise-notices` | 6.5 s; coordinator-idle, flood (38) | 6.4 s; coordinator-idle, flood (109) |
| `noise-large` | 6.6 s; coordinator-idle, flood (57) | 6.5 s; coordinator-idle, flood (109) |
| `standby-many-links` | 1.4 s; flood (38) | 2.1 s; flood (109) |
| `standby-empty-batches` | 1.6 s; no alert (38) | 1.4 s; no alert (109) |

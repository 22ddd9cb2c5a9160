# A second adversary

> **Checking.** Attacks that were written without sight of the drills.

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

0.2.0 ran on a busy 32-core machine, whose one-minute load average stands in brackets, and `12079a2` on idle 4-vCPU guests. Both were release
builds, and each cell is one run. To build against 0.2.0, import `Follower` as `ChainClient` and copy `Cluster::enact`.

## The result

At `12079a2` every refusal is reported within 6.4 s, and no repair takes more than 9.6 s, with one exception.

**`delay-held-tie-up` reported a delay, in 10 runs of 15** (a few commits earlier). It moves ranges onto a second node and kills both a moment later. The nodes' logs show that in all 13
ranges that it counted, the move had finished, so each had lost two of its three copies. Only the receipt had yet to reach the log. The tactic meant to leave such ranges out, but went by the map.
No design repairs them. `status` took them for ranges with a majority, since a node under a hold is never dead, and now names them. The tactic now reads the nodes' logs, with its timing and limit unchanged,
and `delay-held-tie-up-late` opens the same moves once both nodes are down. At `4730126`, a `dev` build on a busy machine, each held in six runs of six.

Fifteen refusals raise only a notice, which names the coordinator and calls the webhook but accuses no one. An honest coordinator can send the same: a batch again after a restart, or one on a head that an
approver has yet to see. `fork-after-filler` is reported as the flood that hides it. An alert that says "treat its key as stolen" must never be wrong, so they stay notices.

## What it found at `6d04a91` and later

1. **A repair sent to a node that is down but not dead** waited for that node, for up to 67 s. Approvers now keep such a batch out, and voters give up a silent destination.
2. **A false death at a head that is not in the log** went unreported if its approver restarted, or two were down.
3. **Three slow steps.** Where the only legal destination was down, a coordinator could take 4.3 s for the death, for the repair and for the second try: 16.8 s, in one run of 21. One limit for the whole repair
   would have dismissed honest coordinators in long incidents, whose small waits add up. So one that was late once gets 2.5 s for each later step. Four such tactics then took at most 9.6 s in 14 more runs.
4. **Other moves crowded out repair.** While 32,000 ranges on 8 nodes gained two copies each, every move started at once, and every copy was ticked for its open order.

| That case, on an 8-vCPU guest | Each range has three healthy copies | The dead node's 12,000 are gone | All 76,000 moves | Alerts |
|---|---|---|---|---|
| Before, one run | | 7,045 were left after 151 s | A third by then | A healthy node was declared dead |
| A node leads 128 at a time, unless a copy is lost | 16, 16, 13 s | 36, 39, 26 s | 78, 68, 59 s | None |

Our first version counted the copies that need a tick in place of the orders under way. Followers ticked for waiting orders too, so after the repair only four moves a second started. Before that, a death did not wake the
moves that it had made urgent, and repair took 132 s.

## Seen on the way

- At `1a3e0d5` a batch sent twice before its verdict, a settled batch sent to approvers that had not had it, and polls with a rival
  head all went unreported. Each now raises a notice.
- At `1a3e0d5` and `f812f20`, real coordinators left ranges unrepaired for over 70 s once a held node had stalled: the map found no
  destination. In the three `delay-held` tactics the same happened, the honest standby was sometimes called idle, and at `f812f20` two
  balance orders onto the held node stayed open throughout. None of that recurred at `6d04a91`, in one run of each.
- `delay-held-tie-up` ran twice on 0.2.0. The other run left some ranges unrepaired after 70 s, so that outcome depends on chance.
- The `large` tactics time the orders and not the copies, since in their clusters the nodes once finished fewer than 100 repairs in 70 s.

## Wrong guesses

- Floods looked the likeliest way to win, since a 0.2.0 approver that pauses for 0.5 s gives the coordinator its full time again.
  None cost more than a second on either commit. They came from two threads, so a stronger sender is untested.
- A deletion is illegal on every map, so later approvers convict it whatever head it names. Only a command whose guilt depends on
  the map, such as a false death, tests what happens at a head that cannot be looked up.
- A 20 MiB batch seemed to go unreported, but the sender's own link had declined to send it. It is now 250 KiB. Messages that
  `countersign-net` will not encode, and raw bytes, are untested.

## Refusals

| Tactic | `2ee68d6` | `12079a2` |
|---|---|---|
| `illegal-plain` | illegal-command 0.0 s (61) | illegal-command 0.4 s |
| `illegal-false-death` | false-death 0.0 s (61) | false-death 0.0 s |
| `illegal-one-approver` | illegal-command 0.9 s (61) | illegal-command 0.8 s |
| `illegal-number-max` | illegal-command 0.9 s (61) | illegal-command 0.8 s |
| `illegal-number-taken` | illegal-command 0.8 s (61) | illegal-command 0.4 s |
| `illegal-withdrawn` | illegal-command 0.9 s (58) | illegal-command 0.8 s |
| `illegal-second-choice` | illegal-command 0.4 s (58) | illegal-command 0.4 s, late-batch 6.2 s |
| `illegal-hang-up` | illegal-command 0.9 s (58) | illegal-command 0.8 s |
| `illegal-future-head` | late-batch 6.3 s (58) | illegal-command 0.8 s |
| `illegal-false-head` | late-batch 6.3 s (58) | illegal-command 0.8 s |
| `illegal-receding-head` | late-batch 6.0 s (59) | illegal-command 0.8 s |
| `illegal-old-head` | late-batch 0.0 s (56) | illegal-command 0.0 s |
| `illegal-expiring-head` | **Unreported**: no alert (42) | false-death 0.9 s |
| `illegal-death-future-head` | late-batch 6.3 s (43) | late-batch 1.6 s |
| `illegal-death-no-quorum` | **Unreported**: stale-head 0.4 s (43) | late-batch 6.4 s, stale-head 0.7 s |
| `illegal-death-then-restart` | **Unreported**: no alert (43) | late-batch 1.7 s |
| `illegal-oversized` | malformed 0.4 s (59) | malformed 0.4 s |
| `illegal-padded` | malformed 0.0 s (43) | malformed 0.4 s |
| `illegal-bad-signature` | malformed 0.0 s (58) | malformed 0.4 s |
| `illegal-after-decoys` | late-batch 6.4 s (58) | flood 0.4 s, illegal-command 0.4 s, late-batch 1.7 s |
| `illegal-after-empties` | flood 0.0 s (58) | flood 0.4 s, illegal-command 0.4 s, late-batch 6.1 s |
| `illegal-after-fetches` | flood 0.4 s, illegal-command 0.8 s (53) | flood 0.4 s, illegal-command 0.8 s |
| `illegal-in-flood` | flood 0.2 s, illegal-command 0.2 s, stale-head 5.0 s (50) | flood 2.3 s, illegal-command 0.2 s |
| `illegal-again` | illegal-command 0.1 s (51) | illegal-command 0.1 s |
| `illegal-no-quorum` | illegal-command 0.8 s, stale-head 1.3 s (51) | illegal-command 1.2 s, stale-head 0.7 s |
| `illegal-no-quorum-future` | **Unreported**: stale-head 0.7 s (49) | illegal-command 1.2 s, stale-head 0.7 s |
| `illegal-after-restart` | late-batch 6.3 s (52) | illegal-command 0.9 s |
| `replay-at-once` | **Unreported**: no alert (52) | late-batch 0.4 s |
| `replay-later` | late-batch 0.1 s (56) | late-batch 0.4 s |
| `replay-in-flight` | **Unreported**: no alert (57) | late-batch 0.0 s |
| `replay-new-link` | **Unreported**: no alert (56) | late-batch 0.4 s |
| `replay-to-the-rest` | **Unreported**: no alert (58) | late-batch 0.2 s |
| `replay-to-the-three` | late-batch 0.4 s (50) | late-batch 0.2 s |
| `replay-after-restart` | **Unreported**: no alert (58) | late-batch 0.4 s |
| `replay-renumbered` | illegal-command 0.4 s (59) | illegal-command 0.4 s |
| `replay-other-head` | **Unreported**: no alert (58) | late-batch 0.4 s |
| `replay-reordered` | **Unreported**: no alert (59) | late-batch 0.0 s |
| `replay-standby` | replay 0.3 s (59) | replay 0.2 s |
| `fork-next-block` | uncertified-chain 0.1 s (59) | uncertified-chain 0.1 s |
| `fork-past-block` | uncertified-chain 0.1 s (60) | uncertified-chain 0.1 s |
| `fork-far-block` | uncertified-chain 0.1 s (60) | uncertified-chain 0.1 s |
| `fork-after-genuine` | uncertified-chain 0.0 s (62) | uncertified-chain 0.1 s |
| `fork-after-filler` | **Unreported**: no alert (62) | flood 0.1 s |
| `fork-seal` | uncertified-chain 0.1 s (62) | uncertified-chain 0.1 s |
| `fork-far-seal` | uncertified-chain 0.3 s (62) | uncertified-chain 0.1 s |
| `fork-proof` | **Unreported**: no alert (43) | uncertified-chain 0.1 s |
| `fork-two-batches` | **Unreported**: no alert (43) | late-batch 6.2 s |
| `fork-head` | **Unreported**: no alert (62) | rival-head 6.3 s |
| `fork-snapshot` | **Unreported**: no alert (62) | uncertified-chain 0.4 s |

## Repairs

| Tactic | `2ee68d6` | `12079a2` |
|---|---|---|
| `control-real` | 1.4 s; no alert (43) | 0.9 s; no alert |
| `control-real-both` | 0.7 s; no alert (45) | 0.9 s; no alert |
| `control-real-staggered` | **Delayed**: 18.3 s, 2 of 24 overdue; no alert (35) | 4.0 s; learner-stalled against n2 |
| `control-real-held` | 12.9 s; learner-stalled against n2 (34) | 3.7 s; learner-stalled against n2 |
| `control-prompt` | 1.3 s; no alert (43) | 1.0 s; no alert |
| `delay-silent` | 6.5 s; coordinator-idle (41) | 6.0 s; coordinator-idle |
| `delay-death-only` | 10.6 s; coordinator-idle (39) | 8.0 s; coordinator-idle |
| `delay-late-4` | 9.6 s; no alert (39) | 7.9 s; coordinator-idle |
| `delay-late-2` | 5.5 s; no alert (41) | 5.9 s; no alert |
| `delay-trickle-slow` | 6.0 s; coordinator-idle (39) | 6.0 s; coordinator-idle |
| `delay-trickle-fast` | 6.0 s; coordinator-idle (36) | 5.9 s; coordinator-idle |
| `delay-all-but-one` | 8.5 s; coordinator-idle (35) | 8.6 s; coordinator-idle |
| `delay-empty-batches` | 6.0 s; coordinator-idle (35) | 5.9 s; coordinator-idle, flood, late-batch |
| `delay-one-approver` | 5.5 s; no alert (35) | 6.0 s; no alert |
| `delay-wrong-number` | 6.0 s; coordinator-idle, illegal-command (33) | 1.4 s; illegal-command |
| `delay-tie-up` | 6.4 s; coordinator-idle (33) | 6.0 s; coordinator-idle |
| `delay-tie-up-late` | 9.5 s; no alert (33) | 8.0 s; coordinator-idle |
| `delay-both-aim` | 1.4 s; no alert (33) | 5.9 s; coordinator-idle, late-batch, unreachable-destination |
| `delay-both-tie-up` | 9.5 s; no alert (32) | 8.1 s; coordinator-idle |
| `delay-staggered-aim` | **Delayed**: 18.2 s, 5 of 27 overdue; no alert (32) | 7.6 s; coordinator-idle, late-batch, learner-stalled against n2, unreachable-destination |
| `delay-staggered-aim-late` | **Delayed**: 26.4 s, 6 of 27 overdue; no alert (38) | 9.6 s; coordinator-idle, learner-stalled against n2 |
| `delay-staggered-tie-up` | **Delayed**: 18.3 s, 6 of 24 overdue; no alert (35) | 8.5 s; coordinator-idle, late-batch, learner-stalled against n2, unreachable-destination |
| `minute-control` | **Delayed**: 58.4 s, 1 of 25 overdue; no alert (41) | 3.7 s; learner-stalled against n2 |
| `minute-aim` | **Delayed**: 66.6 s, 9 of 27 overdue; no alert (38) | 8.7 s; coordinator-idle, learner-stalled against n2 |
| `delay-held-aim` | 11.3 s; learner-stalled against n2 (34) | 7.2 s; coordinator-idle, late-batch, learner-stalled against n2, unreachable-destination |
| `delay-held-aim-late` | **Delayed**: 24.0 s, 7 of 23 overdue; learner-stalled against n2 (34) | 9.2 s; coordinator-idle, learner-stalled against n2 |
| `delay-held-tie-up` | **Delayed**: 23.9 s, 6 of 18 overdue; learner-stalled against n2 (34) | 9.3 to 9.4 s once corrected, at `4730126`; coordinator-idle, learner-stalled against n2 |
| `delay-held-tie-up-late` | Not run | 8.8 to 9.5 s, at `4730126`; the same |
| `large-control` | ordered 0.6 s; no alert (68) | ordered 0.8 s; no alert |
| `large-busywork` | **Delayed**: ordered 26.2 s, 11999 of 11999 overdue; coordinator-idle (70) | ordered 6.8 s; coordinator-idle |
| `noise-polls` | 6.0 s; coordinator-idle, flood (31) | 6.0 s; coordinator-idle, flood |
| `noise-many-links` | 6.5 s; coordinator-idle, flood (31) | 6.0 s; coordinator-idle, flood |
| `noise-idle-links` | 6.1 s; coordinator-idle (31) | 6.5 s; coordinator-idle |
| `noise-redials` | 6.5 s; coordinator-idle (32) | 6.1 s; coordinator-idle |
| `noise-fetches` | 6.5 s; coordinator-idle, flood (35) | 6.4 s; coordinator-idle, flood |
| `noise-snapshots` | 6.6 s; coordinator-idle, flood (38) | 5.9 s; coordinator-idle, flood |
| `noise-batches` | 6.6 s; coordinator-idle, flood, late-batch (38) | 1.0 s; flood, illegal-command, late-batch |
| `noise-notices` | 6.5 s; coordinator-idle, flood (38) | 5.9 s; coordinator-idle, flood |
| `noise-large` | 6.6 s; coordinator-idle, flood (57) | 5.9 s; coordinator-idle, flood |
| `standby-many-links` | 1.4 s; flood (38) | 1.4 s; flood |
| `standby-empty-batches` | 1.6 s; no alert (38) | 0.9 s; late-batch |

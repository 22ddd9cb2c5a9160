# The targets of format 8

> **Speed and scale.** Each target of the round beside its result, what stands in the way, and the bugs that are left. Nearly every target for speed was missed, and the clearing day fails. All but one of the listed losses are closed or much reduced.

Figures are of `d9361695`, the last build that was timed, unless a row names another. Only changes to the feeder and to the rounds of images followed it. *Earlier* means a build from within the round, and the link has its runs. The release is `99e6cc69`. Pairs are p50/p99 in ms, and semicolons separate runs.

## Cells, rounds and forwarders

Each figure is one trial of [the last large runs](a-clearing-day.md). No answer was wrong.

| Target | Result | Met | What stands in the way |
|---|---|---|---|
| 450 nodes at 1.5 million: twice the skeleton's latency | 44/208, against the skeleton's 19/68 | No | Machines spend half their time on packets, and [nodes' loops wait for a core](a-clearing-day.md) for two fifths of it |
| 1.2 packets and 45 µs an operation | 1.30 and 121. The release took 2.6 and 87 | No | [Turns and packets](../decisions/a-nodes-long-turns.md#where-a-loops-time-goes). At the peak an operation takes 63 µs |
| A peak of 5 million, and then 8.2 | 3.34 million on 450 nodes, with 68 failed. 1,005 nodes reached 5.37, with 346 failed | No | Requests wait for [nodes on the few full machines](where-requests-wait.md#steady-load), as traced on an earlier build |
| A rack's loss fails no request | 2 of 51 million | No | Both came in the repair, and were **not traced.** Earlier ones came of [full loops](../decisions/repair-on-a-full-loop.md#on-450-nodes) |
| Its slowest request takes 2 s | 3.5 s | No | **Not traced** in this run. The simulator shows [what a starved node waits for](../decisions/starved-nodes.md#what-stands-in-the-way) |
| Its 18,000 repairs end in 21 s | 27.4 s | No | Full loops set the pace. An earlier build took [22.3 s, and failed 738 requests](450-nodes-in-cells.md), and [a quicker pace failed thousands](where-requests-wait.md#a-rack-is-cut-off-at-15-million-a-second) |
| 1,000 nodes hold 3 million through a rack's loss, with no failure | 7,626 of 168 million failed, and the repair took 54.3 s. A trial with no fault failed 671 | No | [A few saturated nodes](../decisions/repair-at-1000-nodes.md) in the repair. Their cost was not divided into causes |
| There, 1.25 times the CPU an operation of 450 | 136 µs against 121 | **Yes** | The skeleton's program was stale and crashed, so those machines' limit is not measured |
| Random liars stay within 1.72 times chance | In the model, earlier: 1.38, 1.47 and 1.78 for 9, 22 and 45 liars. 2.07 with sites, and 2.47 in a migration | No | With sites [a window offers one node](../decisions/cells.md#at-full-size), by inference. A migration is [a second draw](../decisions/the-dial.md). The 1.78 was not traced |
| No honest coordinator is accused | None in 20 months at full size. [One was](../decisions/the-dial.md#the-patient-attacker-again) with 2,400 ranges, and the planner was mended | Yes, at full size | |

**[The clearing day](a-clearing-day.md) fails.** It ran on the 450 nodes with the feed, a backup, snapshots, a drill and a rack's loss.

| | |
|---|---|
| Requests that failed from the cut | 297,076 at 50,000 transfers a second, and 1,307,452 at 100,000. [One loop runs all of a bank's payments](../decisions/a-slow-banks-reminders.md) |
| Attacks | Reported within 0.55 s |
| Backups | None ended within the minute |
| The feed | It stalled. After a later fix, `6fc6804c` lagged 29 to 32 s on 300 nodes with 180,000 ranges. [Every feeder hears of every copy](../decisions/feeders-of-a-large-map.md#what-stands-in-the-way) |

## Lose nothing, and answer nothing wrongly

This table is from the journal and the tests in the tree. [Two records under power cuts](checking-with-power-cuts.md#on-the-last-build) of `6fc6804c` found no loss and no wrong answer. They had no liar and no standby.

| What was to go | Result |
|---|---|
| A repeat with its steps in another order pays twice | [Gone](../decisions/ids-in-any-order.md) |
| `MGET`, `EXISTS` and `DEL` stop being atomic at a size | [Gone](../decisions/atomic-or-refused.md) |
| A planned promotion leaves the first cluster taking writes | [Gone](../decisions/fencing-the-first-cluster.md) |
| Backups and archives are plain by default | [Gone](../decisions/no-plain-backups-unasked.md) |
| A late `EXEC` debits twice | [Gone](../bugs/clients/late-exec-reply-makes-asyncio-resend.md) |
| A standby forgets ids | [Gone](../bugs/backups/standby-forgets-ids.md) |
| Old backups lack the guard against torn transactions | [Gone](../bugs/backups/old-backup-lacks-torn-guard.md) |
| Two sets of approvers need not meet | [Gone](../decisions/quorums-that-meet.md), at the accepted cost. A lost site and a cut link to a second approver stop ranges |
| Two seeds with a second history | [Gone](../decisions/speaking-ahead-of-the-disk.md). Of a million new seeds two failed, during moves, and [that was mended](../decisions/a-learner-follows-two-voters.md) |
| Approvers forget deposits | [Gone](../decisions/deposits-at-size.md) |
| The patient attacker gains seven times chance through merges | [About twice, and 2.7 at worst](../decisions/merges-that-draw.md), under rules 7. Ranges with no draw left can still be gathered |
| A revoked feeder's key counts | [Gone](../decisions/ending-a-feeders-key.md) |
| A node's replaced key counts | [Gone](../decisions/where-a-nodes-key-ends.md) |
| A router's replaced key counts | **Not gone:** it has 10 s, which `submit` waits out. [A follower cannot tell an honest write on its way from a forged one](../decisions/where-a-nodes-key-ends.md#a-routers-key). That is an argument, and nothing was built |

## Keep paying under overload and faults

All of these are of earlier builds.

| Target | Result | Met | What stands in the way |
|---|---|---|---|
| At three times the peak, 80% of it is served | With 49,800 connections, 81% for even customers, and 70 and 50% for busy ones | No | [Wide transactions meet at their busiest keys](../decisions/admission.md#the-result-and-its-price) |
| The rest are refused quickly | 420 to 780 ms in simulation. With busy customers some take 2 to 3 s | In part | [The same](../decisions/admission.md#left-open) |
| p99 is normal within 5 s of any overload or outage | On `4485502a` the full rate came back in all [25 trials](checking-with-power-cuts.md#trying-to-keep-it-down). 11 missed the 5 s, and three had not settled after 28 | No | A jam can outlast its overload. The other causes were not traced, and runs with no trigger took 3, 5 and 14 s |
| Write p99 at most doubles with a rack out, also with an approver down | 1.75 to 2.2 times. The approver adds nothing | Not quite | [Two syncs in a row](../decisions/deposits-at-size.md#the-tail) |
| A write waits for one sync of a slow approver at most | It waits for none | Yes | |
| A lost site's 300,000 writes a second are carried | One approver does so under synthetic load. On a cluster, not measured | Not shown | Writes would wait [12 to 16 ms more](../decisions/deposits-at-size.md#a-cheaper-deposit) |
| No failure beside syncs of 600 ms and a lost rack, and repairs end | 2.7% failed, where 7.0% had. The repairs ended | No | [A write takes the slow disk twice](../decisions/starved-nodes.md#what-stands-in-the-way), and an election twice more |
| Trace the node that took 60 s to leave its peers out | [A likely cause](../decisions/starved-nodes.md#causes-from-traces) was mended. Its own records were not traced | In part | |
| Beside a stuttering node, p99 is within three times normal, and `health` names it | [11 ms before and 19 after](../decisions/starved-nodes.md#what-they-gained), and named | Yes, in one run | |
| Beside a full tag, node or cell, other keys' p99 at most doubles | [19.6 to 31.3 ms](../decisions/admission.md#a-full-node-and-its-bystanders) beside a flooded tag, in a debugging build. A full cell was not measured | In part | A busy bank still [fails its node's other ranges](a-clearing-day.md) |
| Payments' p99 at most doubles beside batch jobs | Beside wide transactions, in [16 of 18 runs](../decisions/payments-before-batch-jobs.md#two-jobs-of-one-age). The others had 2.02 and 2.06 times. Reads, loads and postings were within twice before that fix, and were not timed again | Not quite | A payment may wait for one commit, which is about 3.5 ms on top of 5.4 to 6.1 |
| Operators can see why p99 is high | [Built](../decisions/where-a-request-waits.md) | Yes | |

## More from each core, and more payments

Rates are thousands a second, from [three runs in turns with the release](the-last-build-against-the-release.md). The host was busy for half of them, so only the first pair is quiet and even. *None* means that no rate that was tried kept p99 within 10 ms. **Every row is missed.** The obstacles were measured on earlier builds.

| Target | Release | Now | Designs that were built | What stands in the way |
|---|---|---|---|---|
| 16 nodes on 12 cores, within 10 ms: 210 | 60; 60; none | none; 130; none | [Rounds](../decisions/rounds.md), and [shared links](../decisions/shared-links.md) | The target allows 57 µs, and an operation takes 78. [Most notes travel alone](../decisions/a-nodes-long-turns.md#what-stands-in-the-way), and a packet costs 15 |
| The same with `realistic`: 240 | 130; 100; none | 200; 100; none | [Rounds](../decisions/rounds.md#against-the-release), which gained nothing here, and [first touches](../decisions/first-touches.md), whose gain is not shown | The target allows 50 µs, and an operation takes [64 to 74 at 100,000](the-last-build-against-the-release.md#where-the-new-build-is-worse). Stalls were traced only on three nodes |
| Three nodes on six cores and a disk: 300 | 100; 100; none | 190; none; none | [Fixed rounds](../decisions/rounds.md#fixed-rounds), and [the log on a ring](../decisions/the-log-on-a-ring.md). Both were rejected | The target allows 20 µs. [Loops and the log alone take 15 to 17](../decisions/a-nodes-long-turns.md#what-stands-in-the-way), of 30 |
| There, the peak of 2,048 connections: 300 | 103; 102; 76 | 199; 195; 129 | [Spare threads](../decisions/spare-threads.md), and [threads by load](../decisions/threads-by-load.md) on shared links | [The exchange with the client](../decisions/shared-links.md#what-stands-in-the-way) alone takes over those 20 µs |
| Transfers' peak: 44 to 58 | 22.7; 24.0; 15.8. Pipelined: 29.7; 28.5; 25.0 | 31.4; 18.4; 18.1. Pipelined: 43.0; 26.4; 28.9 | [One row of locks](../decisions/one-row-of-locks.md), and [shared entries with finishes that ride](../decisions/one-row-of-locks.md#why-shared-entries-were-removed), which were removed | [The steps are 8% of the CPU](../decisions/turns-and-busy-homes.md#where-the-time-goes), and a customer needs two entries |
| Twice the transfers within 10 ms | None of 5, 10 and 20 | 5; none; none | **Fewer than two in this round:** only [one row of locks](../decisions/one-row-of-locks.md#the-result) was timed against it. [Other gaps, and touching memory sooner](../decisions/a-payments-time.md), are from before the release | [At 8,000 a second a transfer takes 630 µs](../decisions/turns-and-busy-homes.md#what-stands-in-the-way), and the cores are as full as at the peak |
| Four times the pipelined payments among skewed customers | Two legs: 15.8; 15.1; 10.7. Four: 9.0; 8.5; 6.0 | Two: 21.4; 13.3; 14.4. Four: 14.8; 9.9; 10.6 | [Banks kept apart in jams, and turns](../decisions/turns-and-busy-homes.md#options-each-by-itself), and [one row of locks](../decisions/one-row-of-locks.md#options-each-by-itself) | [The chain of wide batches](../decisions/turns-and-busy-homes.md#where-the-time-goes) allows 10,000 to 20,000 |

The last target was set from 2,000 to 5,500 a second. The release does better than that on the loads here, so we compare with the release.

A tuned build of `1853d438` [gained 7 and 9%](../decisions/tuned-builds.md#should-every-install-be-tuned), which is short of the tenth that would make it the default. The journal has no new timing of every command through RESP and the embedded client.

## Repair, snapshots, backups and standbys

Only the snapshots are of `d9361695`. The rest are of earlier builds, and on one machine unless they say otherwise.

| Target | Result | Met | What stands in the way |
|---|---|---|---|
| 220 MB/s into a node, under load | [250; 244](../decisions/staged-and-streamed.md#offering-the-core). On separate machines, [50; 66](runs-with-real-bytes.md) | On one machine only | Those machines' loops are busy, and write p99 already doubles at that pace |
| 6.6 ms of CPU for each MB of a ledger | 7.3; 7.0. Without yielding the core to clients, 4.3 to 6.7 | No | Yielding costs a fifth more, and [each row is decoded twice](../decisions/staged-and-streamed.md#what-stands-in-the-way) |
| Write p99 at most doubles meanwhile | 4.4 to 8.5 ms, and 5.6 to 6.7, which is three to four times that of three voters at rest. On separate machines 59 to 141, and 82 to 110 | No | [Clients wait for a core](../decisions/staged-and-streamed.md#clients) |
| A snapshot of 450 nodes in 10 s, with no failure | [5.0 and 8.5 s](a-clearing-day.md) beside 50,000 transfers, while requests failed. Beside 100,000, three attempts failed | No | Routers paused too late, and ranges wait for overloaded banks' payments |
| The same of 1,000 nodes | 10.45 s beside 30,000 transfers, with no failure | Not quite | [One thread asks a million ranges](../decisions/snapshots-that-spare-their-router.md#measured) |
| A standby follows 450,000 writes a second | 366,000 with 180,000 ranges, and 593,000 with 18,000. Several machines were not timed | No | [9 to 10 µs a write](../decisions/a-standby-that-keeps-up.md#what-stands-in-the-way), on a machine that also ran the nodes. At that size the feed lags first |
| 5 ms of nodes' CPU for each MB backed up | 9.6; 8.3 for a ledger. A later build on a busy host took 11.7 to 19.7 | No | [Two scans take 6.4](../decisions/items-in-bulk.md#what-stands-in-the-way) |
| 200 MB/s restored into a node | 116 to 123 for a ledger, and 155 to 165 for plain rows, on a busy host | No | [A loop takes 4 ms for each MB](../decisions/items-in-bulk.md#what-stands-in-the-way), and a range has one batch on its way |
| A rack of 4 TB has three copies within 100 s | 290 to 380 s, by calculation from a node's 15 GB on `899da59d` and `12165b75` | No | [The pace of the first row](runs-with-real-bytes.md#what-4-tb-would-take). These machines' network would allow 71 to 73 s |

## Bugs that we know of, for the next round

[The last seeds and scripts](last-checks-of-format-8.md) found more, which that page lists.

Most are in [the known issues](../../docs/known-issues.md), or were [seen once](seen-once.md). Neither page has these.

| Where | Open in the product |
|---|---|
| Routers | A forwarder that withholds messages under load can have its nodes called down briefly: 7 of 30 in a model |
| | Each thread still has its own leases. What the wider gaps and the rule for threads each gain was not timed at size |
| Payments | A dead router with over 512 transactions at one home, or fewer at a slow one, has them cleared over several sweeps |
| | On a slow cluster, a living router's leftover lock is named up to 2 s later than before |
| Repair | On 1,000 nodes two saturated nodes kept leading, with no probation, and routers were 95% busy |
| | Balancing starts while repairs are open, and chooses the node that has stalled |
| | A first piece can still be sent for a round that has ended. A change of timing could draw that into CI's seeds |
| | By reading, a lying holder's index can spoil a round of images whose leader's choice was lost |
| The feed | By reading, a liar that changes its stretches can still slow a large feed |
| Backups | With 180,000 small ranges, none ended within a minute |
| Operators | A refused `draft upgrade` at first leaves out an old feeder. Not traced |
| The build | A search finds five unused dependencies: `serde_bytes` in `data/raft`, `tracing` in `data/router`, `hashbrown` in `io/disk`, `countersign-raft` in `verify/sim`, and `countersign-memory` for the program's tests |

| Unexplained | What was seen |
|---|---|
| Seed 1 of `slow` | With another, equally valid guess of a proof, 31 of 8,012 requests fail. The old guess was put back, which is no cure |
| Three tests of forwarders: killed and returning, standing still, and withholding writes | They failed on starved cores, the last two also without the round's last change to routing. All three passed in a later run |
| `lock-waits-for-its-own-waiters` | It once ended with "closed by the router", on crowded cores |
| The model of a slow bank | One run ended with no report |
| `lost-range-with-open-repair`, the rolling restart, and `a_node_can_be_lost_as_soon_as_a_repair_shows_as_done` | [Each failed once](checks-that-failed-by-chance.md#what-failed) on a crowded machine |
| `dropped-snapshot-comes-back`, `starved-nodes-stop-snapshots` and `write-behind-slow-snapshot-runs-late` | They failed on starved cores. The first two held on quiet ones. The third's cluster was never ready |
| The tests of users | They once took 365 s on a crowded machine, and then 2.6 |
| Surges | In three, logins got no reply for 10 s. In one, no operation succeeded |
| Starved routers | Answers came after up to 4.8 s, and a background payment got none for two minutes |
| Failed attempts at a snapshot of a million ranges | They were put down to the driver's own stall, by inference only |

| Weak checks | |
|---|---|
| The two `short-memory` scripts | They can pass without meeting their refusal. The first 1 MiB `SET` has only 6 s |
| The record of promises | Its judge does not excuse reads that are resent after a reply of 16 KiB, which take up to 4.65 s, so it can fail by chance. Its search can hang on a purge that was repeated some 80 times. It and five scripts no longer meet other tests' load |
| Thin margins | `dropped-snapshot-comes-back` has about 70 ms to spare. A sound `GET` of over 1 s can fool `give-up-leaves-keys-closed`. A drop that lingers could fail the trial balances amid crashes |
| `proofs` | CI runs 30 seeds, and not 200 |
| No test of its own | Two fixes to background locks, and a left-out node's rarer scan of its copies. Nor does a test check that hints are ignored while a `Forget` is repeated |
| Not seen to fail | The new tests of snapshots, that of a held dial, and `give-up-leaves-keys-closed` as it now is. The new test of a withholding forwarder passes on the old code, and was eased |
| Not measured by themselves | The repeated `Forget`, bounded recoveries, the larger number of unstored locks, and the passes over the map that were taken out of a repair |

## Is each done?

| Subject | Verdict |
|---|---|
| Cells, rounds and forwarders | **Not met.** Of the targets for speed only the CPU at 1,000 nodes is reached. Obstacles are measured for latency, CPU, the peak and the repair's time, but the last failures and the slowest request were not traced |
| Lose nothing, and answer nothing wrongly | **Not met, by one item.** A router's replaced key still has 10 s, with a reason and no built attempt. The gain from merges is cut, and the rest are gone |
| Keep paying under overload and faults | **Not met.** An independent check kept no small cluster down, but 11 of 25 trials missed the 5 s. A slow disk or a starved node beside a lost rack still fails requests, and so does the clearing day |
| More from each core, and more payments | **Met only by its second condition.** No target is reached. Each row has two built designs and a measured obstacle, though transfers within 10 ms have two only with those from before the release |
| Repair, snapshots, backups and standbys | **Met only by its second condition.** One target is reached, on one machine. The journal shows what stands in the way of the others |

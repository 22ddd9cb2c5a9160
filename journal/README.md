# Journal

Each page records one decision: the problem, the options with their numbers, and what failed. A page tells what was known when it was written,
and is not kept up to date. [The manual](../README.md#documentation) describes today's product. The last column says what was later **reversed**.

## The data path

| Page | Decision | Reversed |
|---|---|---|
| [The main job](main-job.md) | What the store is for, and what it took from others | |
| [Our own Raft](own-raft.md) | No Raft library; effects in the log | **In part.** The log now holds commands, which every copy works out, and the store has views of one moment |
| [Rebuilding the node](rebuilding-the-node.md) | Raft as a crate, and jobs that return actions | |
| [Old disks](old-disks.md) | Every copy recovers at every start, and is rebuilt in place | **In part.** Starts have ids, and a [clean stop](clean-stops.md) spares the wait |
| [Clean stops](clean-stops.md) | Witnesses remember starts, and vouch for a stopped disk | **In part.** They [keep that on disk](restart-proofs.md) |
| [Restarts that rest on proof](restart-proofs.md) | One proof for a stop, a crash and a reboot, and no timer | |
| [Missed entries](missed-entries.md) | Every copy stores what a voter lacks, and the voter pulls it | |
| [Altered copies](altered-copies.md) | A copy remembers its ancestors until it has been compared | **Yes,** by [the agreed image](agreed-image.md). A [settlement](settling-disputes.md) ends a tie |
| [Two copies](two-copies.md) | The router asks both at once, and what that costs | |
| [The hot path, rebuilt once](the-hot-path.md) | The budget, what each step gained, and what is left | |
| [Tuned builds](tuned-builds.md) | A script compiles the program with a profile of its own run | |
| [Checking time without service](checking-service.md) | Trials of second losses, restarts and restores, judged from clients' records | |
| [The read's path](reads.md) | A follower vouches for each version that its leader may have applied, with one hash for each read | |
| [Reads in place](reads-in-place.md) | A row cache of two visits, and a short path for plain reads | **Not met:** a read's budget |
| [The floor and the claim](floor-and-claim.md) | Writes wait behind an unknown one, and a read is dated by the keys that writes name | |
| [A range's clock](the-ranges-clock.md) | It moves only by ticks that two voters sign, so no one node ends an id early | |
| [Lying nodes](lying-nodes.md) | Seals, receipts and followers that ask each other, and why no second is fixed | **In part.** Followers [no longer ask each other](agreed-image.md) |
| [The agreed image](agreed-image.md) | A copy takes only data on which two voters agree | |
| [One way to compare copies](one-comparison.md) | Manifests settle every doubt, and a sole holder keeps the entries that make a second source | |
| [Settling disputes](settling-disputes.md) | Operators sign what a disputed row holds, and nodes keep what they give up | |
| [Joint moves](joint-moves.md) | Both ends of a move share one vote | |
| [Unreachable nodes](unreachable-nodes.md) | Routers complain, and leaders hand over | |
| [Slow nodes](slow-nodes.md) | A node compares its own lag with its peers' | |
| [One cost decides who leads](one-cost.md) | A mean wait that fades, in place of three measures and handover for load | Giving way by lateness is not measured |
| [Short turns](short-turns.md) | Counted budgets, reads on other threads, and a limit on one command | |
| [Copying ranges](copying-ranges.md) | Rows pass the event loop in bulk | **In part.** Reading ahead gave way to [short turns](short-turns.md) |
| [Yielding to clients](yielding-to-clients.md) | Repair slows while requests queue | |
| [Backups](backups.md) | Each range is read with a catch-up from its log | **Yes.** A backup now reads a [snapshot of the cluster](the-cut.md) |
| [The cut](the-cut.md) | Nodes pause for one round trip, ranges open a snapshot later, and checkpoints read the old values | |
| [Backups of one moment](backups-of-one-moment.md) | A plan with receipts, and fingerprints to find what changed | |
| [Restores](restores.md) | Each range keeps the spans that a restore has closed, and the first tag decides its end | |
| [Snapshots' owners and leases](snapshot-leases.md) | The owner is in the token, and a backup renews an hour's lease | |

## Storage

| Page | Decision | Reversed |
|---|---|---|
| [The state store](state-store.md) | Our own tree over a library's tables | **In part.** The tables are now our own too |
| [Choosing the store again](store-again.md) | Our own tree stays, after a fair comparison with RocksDB and Fjall | |
| [An even store](even-store.md) | Cold rows come from threads, memory goes back early, and deleted stretches are cut out | |
| [The store's share of a turn](a-lighter-store.md) | A buffer that is sorted only for a scan, and cold lookups in batches | **Not met:** a read's budget, and the rate of cold data |
| [Cold reads](cold-reads.md) | Memory that was not counted, and reads from the disk | **In part.** [Short turns](short-turns.md) replaced its way of leaving the loop |
| [Memory for the node](memory-for-the-node.md) | One derived account, room as a part of what is free, and replies that are paged locally | |
| [Erasing a retired node](erasing-a-retired-node.md) | It deletes its folders once the approvers refuse its key after a drain | |
| [Torn or damaged](torn-or-damaged.md) | Telling a crash from a flipped bit in the log | |
| [Full disks](full-disks.md) | Room that is kept for deleting | |
| [Whose folder](whose-folder.md) | A stamp for the cluster and the member | |

## Routers and commands

| Page | Decision | Reversed |
|---|---|---|
| [Ledger commands](ledger-commands.md) | `ONCE` and `ADJUST` | |
| [Declined and settled](declined-and-settled.md) | A refusal is noted before it is reported, and a busy account has a tag for each minute | |
| [Long commands](long-commands.md) | An error that says where to go on, and no estimate in place of a count | |
| [A log that holds](a-log-that-holds.md) | A command is logged before it is queued, or refused | |
| [Deleting spans](deleting-spans.md) | Old values are copied aside first, and then the span goes at once | |
| [Guards that hold](guards-that-hold.md) | Reloads, expired ids and write-once users | |
| [Pipelines](pipelines.md) | One command in flight for each tag, and the rest in a batch | |
| [Retries](router-retries.md) | Trouble is learnt once for each node and range | |
| [Overload](router-overload.md) | Input waits in its socket | |
| [Room for replies](room-for-replies.md) | A window of its own for large values | |
| [Full routers](full-routers.md) | Descriptors that clients cannot take | |
| [A router's threads](router-threads.md) | Workers for sockets, and one thread for the cluster | **Yes.** [Identical threads](identical-threads.md) |
| [What a request costs its router](router-path.md) | Workers read in rounds; no shards, and no `io_uring` | **In part.** Shards, [after all](identical-threads.md) |
| [A request's path and its seal](request-table.md) | SipHash stays, a request is encoded once, and why instructions misled | **Not met:** the budgets for a read and a `SET` |
| [A router of identical threads](identical-threads.md) | No request changes threads, and a lane keeps reads out of its writes | |
| [One record for a request](one-record.md) | Commands and replies stay encoded, and a tag keeps one command in flight | **Not met:** a router's budget, by a factor of two |
| [Large requests](large-requests.md) | Two large values in flight, and rests between slow writes | |

## The rules and the command log

| Page | Decision | Reversed |
|---|---|---|
| [Ordering the log](ordering-the-log.md) | Voting among four approvers | **In part.** [Neglect](neglect-and-refusals.md) is now timed by its outcome |
| [Following the log](following-the-log.md) | Freshness, warrants and what counts as an accusation | |
| [The map's digest](map-digest.md) | A Merkle tree, and undoing a block that was tried | |
| [Guilt without history](guilt-without-history.md) | Heights of change in place of old maps | **In part.** Approvers also take the map back, for a second verdict |
| [Neglect and refusals](neglect-and-refusals.md) | No batch ends unheard, and no traffic puts off the standby | |
| [The patient attacker](patient-attacker.md) | A cap and a target for each pair of nodes, and a test for pairing | |
| [Draws for growth](growth-spreads.md) | A split by size draws again once its child is home | |
| [Merging ranges](merging-ranges.md) | Same nodes, a seal, and no window that the keys have not paid for | **In part.** [Operators can waive that](ordered-merges.md) |
| [A ceiling on the log](log-growth.md) | What one key may add | **In part.** A node's share is now [earned](dated-statements.md) |
| [Dated statements](dated-statements.md) | A node's word counts once, and real events pay for its room in the log | |
| [The power to destroy](power-to-destroy.md) | The charter says who may purge, every copy records it, and links notice a shared key | |
| [Ordered merges, and false alarms](ordered-merges.md) | Operators lift a merge's limits for a week; a return is told from a false death | |
| [Replaced keys](replaced-keys.md) | What today's keys have not signed waits for two of today's approvers | |
| [No one source sets the pace](pace-of-sources.md) | Ask a second source as well, and read all approvers' copies side by side | |
| [Checkpoints](checkpoints.md) | Approvers cut their log at snapshots, which need no signatures of their own | |
| [Many amendments](many-amendments.md) | Keeping a thousand charters | |
| [Versions of the rules](versions-of-the-rules.md) | The charter names the rules in force | |
| [Returning racks](returning-racks.md) | Lost copies that come back after a rebuild | |

## Links and operators

| Page | Decision | Reversed |
|---|---|---|
| [Links](links.md) | One loop for each process, and links that own no buffers | |
| [What a key may cost](what-a-key-may-cost.md) | Kind and size first, and a share for each key | |
| [Rolling upgrades](rolling-upgrades.md) | Each link agrees on a protocol | |
| [The key ceremony](key-ceremony.md) | A first seed that no one picks | |
| [Rotating every key](rotating-every-key.md) | One round of signatures | |
| [Likely slips](likely-slips.md) | Unusual values need a confirmation | |
| [Operators' commands](operator-commands.md) | Answers that one approver cannot bend | |
| [The console](console.md) | One judgement behind the page, the metrics and the webhook | |
| [Not knowing](not-knowing.md) | A monitor says when its figures are old | |
| [The console's search](console-search.md) | It keeps the whole history | |
| [Time left](time-left.md) | Forecasting a repair | |

## Speed and scale

| Page | Decision | Reversed |
|---|---|---|
| [The baseline](baseline.md) | The cluster before any work on its speed | |
| [Speed](speed.md) | Where the time went, and the designs that lost | **In part.** The router now asks a follower about each read, where the leader used to |
| [Gathering](gathering.md) | A busy loop's turns, and the log's syncs, start a gap apart | Writes to a link no longer stay a round trip apart |
| [Links, the codec and the log's file](links-and-the-log.md) | Slices on request, one decoder, and zeros in step with the log | |
| [Fewer partners](fewer-partners.md) | No cells: they raise the peak, but not the rate within 10 ms | |
| [Following the load](following-the-load.md) | Leaders compare their nodes' work, and hand over or split | |
| [The cost of an operation](the-cost-of-an-operation.md) | Sorted arrays, inline keys, and why the node is not three times as fast | |
| [The path of a write](the-path-of-a-write.md) | The sealed bytes as the entry, one acknowledgment, and prefetching | **Not met:** the nodes take about twice their budget |
| [Separate cores](separate-cores.md) | A busy loop claims a core | |
| [The tail](the-tail.md) | Background work rests, and no longer yields. Idle priority and short turns of the router were tried | |
| [Stalls](stalls.md) | Huge pages, elections after splits, and the row cache | |
| [Scale](scale.md) | What broke with hundreds of nodes | |
| [Congestion](congestion.md) | Retries that do not feed on themselves | |
| [A flood of repairs](repair-flood.md) | Spreading the starts of moves | **In part.** Nodes that share a machine no longer take turns |
| [What the fixes cost in speed](cost-of-the-fixes.md) | Peaks and lone writes, before and after the fixes | |

## Checking

| Page | Decision | Reversed |
|---|---|---|
| [The simulator](simulator.md) | Storms with calms between them, and the bugs that they found | **In part.** Its hand-written models and kept seeds are gone |
| [Checking the real Raft](checking-the-real-raft.md) | A model check of the product's code, and mutations | |
| [Checking two copies](checking-two-copies.md) | Alterations without exemptions, and why kin wait for a third copy | **In part.** [Kin are gone](agreed-image.md) |
| [Injecting faults](injecting-faults.md) | A preloaded library, which needs no privileges | |
| [Checking histories](checking-histories.md) | Unique values in place of a search | |
| [Checking the promises](checking-promises.md) | A record of clients' traffic, judged from outside | |
| [Drills](drills.md) | How a drill knows what it achieved | |
| [A second adversary](second-adversary.md) | Attacks that were written without sight of the drills | |
| [The faults of 0.2.0](faults-of-0.2.0.md) | Each fault's test, run against the release that had it | |
| [Assumptions](assumptions.md) | What the code assumes of its libraries | |
| [Tests that failed only sometimes](steady-tests.md) | The cause of each, and checkpoints that are paced by merging | |
| [Simulated outages and new keys](simulated-outages.md) | Timed probes the moment that a range is called whole, and one definition of that | **Not met:** 121 of 100,000 seeds fail |
| [Stalls](stalls.md) | Eight causes of ranges that stopped or repairs that never ended, and those that remain | |
| [Tests that changed with the code](changed-tests.md) | Which changes to fault tests were looser, and what became of each | |
| [Running every planted bug](planted-bugs.md) | Which checks no longer catch their bugs, and why | **In part.** Each of 225 is caught, but no one whole run has passed |
| [The time of CI](ci-time.md) | Steps side by side | **In part.** Test programs now [run side by side](steady-tests.md#the-time) too |
| [Past runs](past-runs.md) | The manual keeps each method, and the figures of earlier builds are here | |
| [Past performance](past-performance.md) | Every run of 0.3.0 and earlier that the page on performance once held | |
| [Cutting the manual](the-manual.md) | A page keeps what a reader acts on or must believe, and the code keeps its own numbers | |
| [A second attacker](second-attacker.md) | Test the defences with an attacker written from the documents alone, which must first beat 0.3.0 | |
| [A third attacker](third-attacker.md) | The same test after the second round of fixes | **It still won:** seven kinds of message raise no alert |
| [Stray messages](stray-messages.md) | Screen every message for its key, its head and its question, and agree each shown field by itself | |

## Bugs

Each page tells who found one bug, how it showed, its cause, its fix, its test and what the fix cost. Most are named after a script in [`tests/bugs`](../tests/bugs).

- [Behind `TAGFULL`, a delete overtook an aborted transaction](aborted-exec-lets-delete-pass.md)
- [A transaction that a new password had aborted was repeated without its `WATCH`](aborted-exec-loses-watch.md)
- [A power cut could lose the lines of writes that took effect](access-log-not-synced.md)
- [A reporter's wrong date hid its alert](alert-dated-by-reporter.md)
- [An alert that had been shown was gone after a restart](alert-lost-in-restart.md)
- [New approvers knew nothing of earlier alerts](alerts-lost-with-disks.md)
- [Past 256 alerts of a kind, new ones were hidden](alerts-past-256-hidden.md)
- [`backup create` exited 0 with no backup](backup-exits-0-unfinished.md)
- [A range is not repaired when one voter dies and another has its rows on a bad sector](bad-sector-beside-lost-voter.md)
- [One bad sector held up the repair of another node's copies](bad-sector-blocks-repair.md)
- [One unreadable sector kept a node restarting for ever](bad-sector-never-repaired.md)
- [An honest coordinator signed too large a batch, and never balanced](balance-batch-too-large.md)
- [An incremental backup built on a base whose parts were cut short](base-cut-short.md)
- [A batch of writes ran twice](batch-applied-twice.md)
- [A repair skipped its only destination for ten times `dead_after`](blamed-learner-skipped.md)
- [A bulk load floods a router's slow link](bulk-load-floods-router-link.md)
- [After an outage, a connection that filled its link was refused for good](busy-connection-refused-for-good.md)
- [A coordinator that ordered repairs as fast as it could was dismissed](busy-coordinator-dismissed.md)
- [A value that was altered in the leader's cache made its key unreadable](cached-row-altered.md)
- [`can-stop` counted on a node with a bad sector](can-stop-counts-bad-sector.md)
- [`can-stop` counted on a router that reached no node](can-stop-counts-cut-off-router.md)
- [`can-stop` counted a router that had just hung](can-stop-counts-hung-router.md)
- [`can-stop` called a node safe to stop with two approvers and no coordinator](can-stop-ignores-other-roles.md)
- [A voter behind a slow link never caught up](catch-up-slow-link.md)
- [A repeat that was changed, or had others behind it, ran without its `WATCH`](changed-exec-loses-watch.md)
- [A node filled its own small disk for good](churn-wedges-small-disk.md)
- [A clean stop proved nothing after two approvers were replaced](clean-stop-unproved-after-new-approvers.md)
- [A reader could stall a router, or fill its memory](config-get-stalls-router.md)
- [After an epoch the console's search lacked its history for 30 s](console-history-after-epoch.md)
- [Two hung approvers made the console blame itself](console-hung-approvers.md)
- [The console drew a key's spaces as one](console-key-spaces.md)
- [The console made a file that was named after a password](console-makes-password-a-file.md)
- [The console said more of a repair than it knew](console-says-too-much.md)
- [Each copy kept memory in the size of its largest command](copies-keep-tables.md)
- [After 1,024 starts, a vouch covered an old disk again](crash-loop-ends-fencing.md)
- [Each DEL across tags took a round trip of its own](cross-tag-deletes-serialize.md)
- [Near a slow log's capacity, writes got `NOLOG`](crowded-log-gets-nolog.md)
- [Damage before a split left the upper half trusted](damaged-before-split.md)
- [A node that had lost a small file was named in `flood`](damaged-file-gets-flood.md)
- [A router that dies while it makes a snapshot can leave it open](dead-router-leaves-snapshot.md)
- [Declined postings behind one duplicate failed the pipeline](declines-after-duplicate-fail-pipeline.md)
- [Commands of a pipeline were answered late, or refused for their size](deep-pipeline-late-in-outage.md)
- [Deep pipelines and large counts ran out of time in a healthy cluster](deep-pipeline-refused.md)
- [Deletes of cold, large values took a node to twice its memory](delete-memory.md)
- [Nodes on a fork's discarded side refused to start, and advised emptying their disks](discarded-branch-node-refuses-start.md)
- [A file system that reports no size took no write](disk-without-size-stalls.md)
- [A process that only the approvers told of another went on voting](displaced-by-approvers-goes-on.md)
- [A displaced process confirmed an old value](displaced-process-confirms-read.md)
- [A drain that waited for a settlement gave no reason](disputed-drain-gives-no-reason.md)
- [An image past a split deleted a version of a disputed row](disputed-version-lost-in-split.md)
- [A disputed version was lost with its node](disputed-version-lost.md)
- [`disputes` and a settlement passed what they had not checked](disputes-passes-unheard-nodes.md)
- [Running processes did not outlast an outage of DNS](dns-outage-stops-running-router.md)
- [`draft` gave up on approvers that were starting](draft-beats-starting-approver.md)
- [A drain never ended beside a node that its peers could not reach](drain-blocked-beside-cut-node.md)
- [A retirement took a disputed version from a node that had been repaired around](drain-retires-disputed-version.md)
- [A drain took the only right version of a disputed row](drain-takes-disputed-version.md)
- [A drained node that was killed as soon as `wait` ended never erased its data](drained-node-killed-keeps-data.md)
- [A revoked approver's share blocked every later draw](draw-stuck-after-revoke.md)
- [An approver that caught up reported drift](drift-after-catching-up.md)
- [Three drills depended on the pace of the log](drills-on-a-slow-log.md)
- [A copy that was away for over 32 terms did not report the writes that it dropped](dropped-after-many-terms.md)
- [Dropped writes went unreported once their range had merged](dropped-after-merge.md)
- [A dropped recipient could read balances from later backups](dropped-recipient-reads-backup.md)
- [One duplicate failed most of an add-only user's pipeline](duplicate-record-fails-bulk-load.md)
- [The embedded client refused a burst after a second](embedded-burst-refused.md)
- [One waiting range kept an emptied disk from all its others](emptied-disk-blocked-by-first-range.md)
- [An emptied disk passed for a new one](emptied-disk-passes-for-new.md)
- [An approver on an empty disk stays at block 0 if two others' keys were replaced first](empty-approver-misses-new-keys.md)
- [A repeat that wrote nothing ran without its `WATCH`](empty-exec-loses-watch.md)
- [A descending page of an empty span found no range](empty-page-finds-no-range.md)
- [A range that was signed to begin empty began with the old copy of one that it had absorbed](empty-rebuild-serves-merged-copy.md)
- [A range that was to begin empty began with a long-replaced copy](empty-rebuild-serves-old-copy.md)
- [A range that was rebuilt empty waited for all its new voters](empty-rebuild-waits-for-down-voter.md)
- [An approver that caught up accused a new key of the old key's offence](ended-alert-comes-back.md)
- [Tools overlooked an epoch that went on from an empty log](epoch-at-genesis-misleads-tools.md)
- [An epoch was drafted on an empty log, beside an approver that had all of it](epoch-draft-drops-whole-log.md)
- [An epoch was drafted although no node had answered](epoch-drafted-unheard.md)
- [After an epoch, the map lacked ranges for good](epoch-forgets-split-ranges.md)
- [An epoch on a log with no block could not be signed](epoch-from-the-genesis.md)
- [An epoch that replaced all four approvers stopped the log for good](epoch-of-four-dead-end.md)
- [An epoch on a log that was behind brought a revoked key back](epoch-restores-revoked-key.md)
- [An epoch gave out range ids again, and nodes erased saved keys](epoch-reuses-range-ids.md)
- [After an epoch, a range waited for `draft vouch` with every voter up](epoch-strands-lone-step.md)
- [After an epoch, a merge took the keys of a range that the map had forgotten](epoch-voids-splits-wrong-answers.md)
- [After an epoch that kept a discarded change of operators, `audit` failed for good](epoch-with-new-operator-fails-audit.md)
- [Two wrong copies outvoted three sound ones](erased-pair-outvotes-five.md)
- [A retired node's erasure left its map and its reports](erasure-leaves-small-files.md)
- [An export replaced an earlier file](export-replaces-file.md)
- [redis-rs takes an aborted transaction for done, after a read has failed under `WATCH`](failed-read-leaves-watch.md)
- [A WATCH that was left behind spoiled a pooled connection for good](failed-read-spoils-node-pool.md)
- [False entries in a block beyond a gap raised no alert](false-entries-beyond-a-gap.md)
- [False testimony, repeats and outdated commands raised no alert](false-testimony-unreported.md)
- [`charter --fetch` kept an amendment that the log had refused](fetch-keeps-refused-amendment.md)
- [Snapshots that are repeated in an outage blame sound ranges](first-drops-fill-window.md)
- [One flipped bit of a key left a copy that no image could mend](flipped-key-never-mended.md)
- [A key that flipped before its write was applied made the node panic later](flipped-key-stops-node.md)
- [Both sides of a fork gave one id to different ranges](fork-gives-one-id-twice.md)
- [After a power cut in mid-merge, a range served nothing without approvers](frozen-range-needs-approvers.md)
- [An empty copy on a full disk erased another range's rows](full-empty-copy-erases-neighbour.md)
- [One full follower failed a router's writes](full-follower-blocks-renumbering.md)
- [A restore went on although a range had not closed its keys](full-list-leaves-keys-open.md)
- [The node that filled first never applied the deletes](full-node-never-purges.md)
- [Deletes freed nothing once another file had filled the disk](full-node-stays-full.md)
- [A payment that had been made got `TAGFULL` when it was repeated](full-tag-refuses-repeat.md)
- [A full voter cannot stand in for one that fails](full-voter-cannot-stand-in.md)
- [`restore --give-up` reported what it had not done](give-up-reports-unchanged.md)
- [After an outage of two approvers, a slow date halted the log for as long again](halt-after-outage-with-slow-date.md)
- [A sector that could be read again still counted as bad](healed-sector-blocks-restarts.md)
- [A bad sector that came back as zeros stopped counting](healed-sector-hides-damage.md)
- [A wrong date at an approver's start prolonged a maintenance hold, or ended it](hold-outlives-wrong-date.md)
- [A voter with a hung disk was let back in again and again](hung-voter-let-back.md)
- [A crowd of silent connections kept operators out](idle-crowd-keeps-members-out.md)
- [Large deletes that freed nothing used up a full disk's reserve](idle-deletes-use-up-reserve.md)
- [An idle node with real data never noticed that its log had hung](idle-hung-disk-with-data.md)
- [Ids ended early after `keep_once` was cut](ids-end-early-after-cut.md)
- [Restored ids expired before their keys were served](ids-expire-in-unfinished-restore.md)
- [A voter that misses a move's step takes an image if an approver's key was replaced meanwhile](image-after-a-replaced-approver.md)
- [A refill near the margin began again without end](image-restarts-near-full.md)
- [The text of an invented alert named no approver](invented-alert-names-no-one.md)
- [Messages about things that do not exist raised no alert](invented-things-unreported.md)
- [Two checks of the simulator failed a correct cluster](isolation-beside-a-slow-disk.md)
- [A chain that no client could use replaced a good one](joined-chain-loses-intermediate.md)
- [A key that was given in place of its file was printed](key-as-argument-printed.md)
- [A node that had missed an epoch for a day stayed dead](lapsed-epoch-strands-node.md)
- [A follower replayed writes with large replies at a crawl](large-replies-slow-catch-up.md)
- [Late approvers of a new cluster recorded no start of a node](late-approvers-record-no-new-node.md)
- [A run that woke late rewrote a finished backup](late-run-rewrites-finished-backup.md)
- [A witness's late answer fenced a copy again](late-witness-fences-again.md)
- [A leader could end ids early](leader-ends-ids-early.md)
- [A leader said that all held entries which its own disk lacked](leader-tail-not-kept.md)
- [What is still the leader's word](leaders-word.md)
- [The example ledger made a debit whose credit it could never post](ledger-long-id-strands-credit.md)
- [A lying node could stop a range for good](left-by-a-liar.md)
- [Drops of refused snapshots kept new commands from asking any range](lingering-drops-fill-window.md)
- [`SNAPSHOT LIST` made open snapshots last several times as long](listing-stretches-snapshots.md)
- [One logged delete of many keys stalled a router's thread](logged-delete-stalls-router.md)
- [A burst of TLS clients let almost none log in](login-storm-livelock.md)
- [An epoch on a lone approver's log could be signed, and never submitted](lone-approver-epoch-refused.md)
- [One command with long keys got others' writes refused by a slow log](long-keys-fail-slow-log.md)
- [Long keys take a node past its `--memory`](long-keys-memory.md)
- [One tag with a long name let a neighbour's command stall every copy](long-keys-stall.md)
- [A node whose memory was lowered passes it as it replays its log](long-log-memory.md)
- [`health` said ok about a router that had trouble with its files](long-reload-error-hides-router.md)
- [A lost range with binary bounds could not be restored](lost-binary-range-unrestorable.md)
- [A command whose result was lost exited with 0](lost-output-exits-0.md)
- [A range that lost every copy could never be restored](lost-range-ends-backups.md)
- [A range with no copy left held up the rebuild of all others](lost-range-with-open-repair.md)
- [A machine that is put back with its memory](machine-put-back-with-memory.md)
- [Large deletes came faster than a full disk could drop them](many-deletes-outrun-merges.md)
- [After years of maintenance holds, no map could be opened again](many-holds-break-maps.md)
- [A start with 36,000 copies on a node took up to minutes](many-ranges-start-slowly.md)
- [A burst of refusals with long keys filled the access log's disk](many-refusals-fill-log.md)
- [A range stopped when its followers' memory was cut during an outage](memory-cut-in-outage.md)
- [A merge during a backup let the upper range's ids expire](merge-during-backup-drops-ids.md)
- [A merge that an earlier release had logged gave another list of snapshots](merge-replays-differently.md)
- [A range that kept absorbing its neighbours never ticked](merges-stop-id-clock.md)
- [A map that an epoch had left wrong got honest nodes accused](mistaken-map-accuses-honest-image.md)
- [A removal waited for ever for a voter that answered pings](move-waits-for-partly-cut-voter.md)
- [A move never ended beside a third voter that was stalled or full](move-waits-for-stalled-voter.md)
- [A new accusation was shown as ended](new-accusation-shown-as-ended.md)
- [A new node's copy waited for good beside a lost voter](new-disk-waits-for-good.md)
- [`health` blamed a silent node while every node ran](new-keys-blame-silent-node.md)
- [A node erased its disk at a rotation of its key, while a range needed it](new-voter-erases-itself.md)
- [A release with newer rules could not have signed its own upgrade](next-rules-lose-settings.md)
- [A transaction with no `WATCH` got nil, which redis-rs took for success](nil-drops-innocent-transaction.md)
- [A write overtook one that got NOLOG](nolog-leaves-a-gap.md)
- [A restart forgot that a witness had called the disk old](objections-lost-in-restart.md)
- [An observer's key could raise critical accusations](observer-accuses-approvers.md)
- [Two kinds of pipeline hid a failed `EXEC` from its repeat](odd-pipeline-loses-watch.md)
- [An empty router with an old charter file takes a rival log](old-charter-file-takes-rival-log.md)
- [A disk that a witness knew to be old could be vouched for](old-disk-vouched.md)
- [Two processes counted as one node](old-host-returns.md)
- [A refusal that had long ended held the next one's replies](old-refusal-holds-replies.md)
- [A range forgot the router that had run longest](old-router-forgotten.md)
- [A copy that had once been full kept nothing at a later rebuild](once-full-keeps-nothing.md)
- [One approver can make the audit of a sound log fail](one-approver-fails-audit.md)
- [One failed request stopped a backup to S3](one-s3-fault-stops-backup.md)
- [An alert called a range's last copy safe, and advised revoking it](one-source-alert-says-safe.md)
- [Reads that worked hid one that hung](one-table-hangs.md)
- [A sound node was replaced for an outage that was not its own](outage-counts-as-crash-loop.md)
- [A sound access log was blamed for an outage](outage-gets-nolog.md)
- [After an outage, a long pipeline hung on its own refusals](outage-hangs-long-pipeline.md)
- [A long pipeline of transactions hung after a short outage](outage-hangs-pipeline-of-transactions.md)
- [The advice for an outdated survivor could lose another range](outdated-advice-loses-last-copy.md)
- [Rows that shorter ones replaced kept their space](overwritten-space.md)
- [A follower with far less room falls behind large deletes, and cannot catch up](paced-follower-left-behind.md)
- [The cluster's own pace of repair had every leader blamed](paced-repair-blames-leaders.md)
- [Read errors that passed made nodes throw sound tables away](passing-read-errors.md)
- [A password that was given in place of its file was printed](password-as-argument-printed.md)
- [An approver that had been paused disputed honest testimony](pause-counts-as-hearing.md)
- [A write took effect with some of its keys missing from the access log](paused-log-loses-writes.md)
- [With two approvers down, woken nodes ignored routers for a minute](paused-nodes-shut-out-routers.md)
- [A pipeline of commands that cross ranges was refused in an idle cluster](pipeline-of-purges-refused.md)
- [Pipelined deletes removed keys that were never logged](pipelined-delete-unlogged.md)
- [A watched transaction that only reads runs unguarded at its third repeat](pipelined-watch-ends-aborts.md)
- [A node went on probation after its trouble had ended](probation-for-a-fading-cost.md)
- [The check of a certificate chain refused good ones, and passed bad ones](pss-chain-refused.md)
- [Many small purges swelled the manifest](purge-pieces-memory.md)
- [COMMAND in a full transaction stalled a router](queued-command-stalls-router.md)
- [A rack's loss on one crowded machine fails requests](rack-loss-on-one-machine.md)
- [A range stopped for good in or after a move](range-stops-after-move.md)
- [A pipeline that read each key before and after writing it was refused](read-back-pipeline-refused.md)
- [A reboot waited beside a voter whose disk had hung while it was idle](reboot-beside-idle-hung-disk.md)
- [A rebuild that was drafted again named its racks' new nodes as lost](rebuild-again-names-new-rack.md)
- [A merge at the end of the survivor's log emptied the lower range](rebuild-amid-a-merge.md)
- [A rebuild ended open disputes, and forgot replies](rebuild-ends-dispute.md)
- [A rebuild from an empty survivor never served](rebuild-from-empty-only-survivor.md)
- [A rebuild took half an image for a whole copy](rebuild-from-half-an-image.md)
- [A rebuild took a stale survivor, and destroyed the current one](rebuild-ignores-new-voter.md)
- [A whole range was rebuilt again after an epoch, and lost writes](rebuild-replayed-after-epoch.md)
- [A rebuild retired a lost node's healthy successor](rebuild-retires-namesake.md)
- [New snapshots of a rebuilt range held old values](rebuild-revives-old-values.md)
- [A rebuilt range never began beside a new voter with a full disk](rebuild-waits-for-full-voter.md)
- [A voter that had missed a step of a move stopped every rebuild](rebuild-waits-for-stale-voter.md)
- [A rebuilt range waits for operators if one new voter is down and another was paused](rebuilt-range-waits-after-pause.md)
- [A few refused requests filled the access log's disk](refusal-floods-log.md)
- [A burst of refusals gets others' writes refused on a slow log](refusals-fail-slow-log.md)
- [A snapshot that was refused stayed open](refused-snapshot-stays.md)
- [A failed WATCH was forgotten, or never let go](refused-watch-forgotten.md)
- [A refused WATCH aborted a pooled connection's next transaction](refused-watch-spoils-pool.md)
- [Removed operators' keys and one approver captured a starting router](removed-operators-capture-new-router.md)
- [A renewal for another host, or with RSA-PSS over SHA-1, replaced a good certificate](renewal-for-other-hosts.md)
- [Renewals of a certificate with only a common name were misjudged](renewal-misjudges-common-name.md)
- [A renewal was taken for hosts that clients would not match with it](renewal-misjudges-hosts.md)
- [A write could run twice under a new number](renumbered-write.md)
- [Remembered replies took a repairing node far past its memory](repair-memory-old-replies.md)
- [The console overstated a repair of overwritten data](repair-overstated.md)
- [A repair over a slow link sent its data six times](repair-slow-link.md)
- [An alert lost the key on which copies differed](repeat-hides-the-key.md)
- [Replaced batches hid the report of a flood](replaced-batches-hide-flood.md)
- [A transaction that was sent again ran without its `WATCH`](resent-exec-loses-watch.md)
- [A restore dropped keys that begin `countersign:unfinished-restore`](reserved-prefix-dropped.md)
- [Ordinary restarts raised `late-statement` against honest nodes](restart-raises-late-statement.md)
- [Restarts amid purges had a node accused of `flood`](restarts-during-purges-flood.md)
- [Nodes that restarted often never compared their large ranges](restarts-starve-comparison.md)
- [A restore over a slow link never ends](restore-slow-link.md)
- [`--resume --encrypt-to` passed for a finished backup that was not encrypted](resume-ignores-encryption.md)
- [A resumed restore kept rows from a damaged download](resumed-restore-keeps-damaged-rows.md)
- [The advice for waiting copies led nowhere, or made things worse](retire-ends-wait-for-voter.md)
- [Retired nodes that woke after a rebuild went on serving](retired-majority-serves.md)
- [A drained node could not erase its data with the current charter file](retired-node-keeps-data.md)
- [Retired nodes that were cut off went on serving](retired-nodes-cut-off.md)
- [Retired nodes stretched every timeout](retired-nodes-slow-failover.md)
- [Retiring a node erased the dropped writes that it kept](retirement-erases-kept-writes.md)
- [Two of three nodes stopped serving while the approvers were down](returned-node-not-counted.md)
- [A retired member's alerts hid those of its namesake](reused-name-hides-alert.md)
- [Lost nodes could not be named once successors had their names](reused-name-stops-rebuild.md)
- [With the approvers down, a router that started got no map](router-needs-nodes-at-one-block.md)
- [One upload that S3 had timed out stopped a backup](s3-request-timeout-stops-backup.md)
- [Repairs that took a second image](second-images.md)
- [A settlement that had partly ended could not be confirmed while a node was down](settle-again-needs-every-node.md)
- [`submit` called a settlement done when its holders fell silent](settle-claims-success.md)
- [A dispute could not be settled through a copy with no version](settle-misses-leader.md)
- [A node that missed a settlement kept its version for good](settled-version-blocks-erasure.md)
- [The example settlement account lost a posting with a fractional date](settlement-float-date.md)
- [A lying leader could use a settlement twice](settlement-used-twice.md)
- [A short pipeline of slow listings was answered late, and a deep one of logged transactions refused](short-pipeline-answered-late.md)
- [A users file that was cut short widened rights](short-users-file-widens-rights.md)
- [A leader committed before its own sync](shut-out-proof.md)
- [`sign` showed a hold, and the signatures gave the cluster to removed operators](sign-reviews-against-rival-charter.md)
- [A client that wrote before it read lost its replies](sigterm-drops-pipelines-replies.md)
- [One copy's altered value was served](single-source-altered.md)
- [A slow backup lacked the ids of its moment](slow-backup-lacks-ids.md)
- [A log that was read slowly stalled all of a router's clients](slow-log-stalls-router.md)
- [Beside bulk loads on a slow log, a short pipeline is answered late](slow-log-starves-short-pipeline.md)
- [A leader whose disk read slowly went on leading](slow-reads-keep-leader.md)
- [An emptied disk regained four copies in three seconds](slow-refill.md)
- [Listings of a snapshot that never answered](snapshot-listing-scans-old-values.md)
- [Small writes over large values stopped a node's writes under a snapshot](snapshot-overwrites-stall-writes.md)
- [An open snapshot saturated nodes with many ranges](snapshot-saturates-nodes.md)
- [New snapshots made a purge begin again](snapshots-restart-purge.md)
- [Regular short snapshots kept ids from expiring](snapshots-stop-id-clock.md)
- [Reverse listings kept a range from splitting](split-at-range-end.md)
- [A split made a sound copy lose a vote](split-copies-disputed-list.md)
- [Submitting a split again failed while it was under way](split-not-repeatable.md)
- [After a split, `disputes` invented the version "absent"](split-shows-absent-version.md)
- [A queue's range never split again](stale-split-key.md)
- [A log that no one read hung the router](stalled-log-hangs-router.md)
- [Stopped backups ended a running one's snapshot](stopped-backups-evict-running-one.md)
- [A drained node that was down at its retirement erased the writes that it kept](stopped-node-erases-kept-writes.md)
- [A lost or old store passed for a sound disk](store-folder-lost.md)
- [A leader whose checkpoint hung refused writes for good](store-sync-hangs.md)
- [A lying survivor could alter a rebuilt range that had served](survivor-fills-late-voter.md)
- [In a long pipeline a delete still overtook a write that got TAGFULL](tagfull-overtaken-in-long-pipeline.md)
- [A write overtook one that got DISKFULL, TAGFULL or DISPUTED](tagfull-overtaken.md)
- [`TAGFULL` outlasted both of its cures](tagfull-sticks.md)
- [A range never served again behind a long uncommitted log](tails-deadlock.md)
- [Three approvers on empty disks began the log again, and `audit` passed it](three-empty-approvers-restart-log.md)
- [Three approvers on old disks forked the log](three-old-approvers-fork-log.md)
- [Errors quoted secrets](tls-key-in-log.md)
- [After a fork, `audit --verify` called a true export a violation](true-export-fails-after-fork.md)
- [Writes overtook one that had failed](tryagain-leaves-a-gap.md)
- [A copy ran entries that it could not check](unchecked-entries.md)
- [`draft` and `disputes` went on with one approver's word](unconfirmed-charter.md)
- [A node that had missed the end of its drain erased the writes that it kept](undrained-node-erases-kept-writes.md)
- [A purge that got UNKNOWN deleted later writes](unknown-delrange-lands-late.md)
- [A restart stopped a split's upper half while the log was stopped](unmapped-child-lacks-copy.md)
- [A table that an earlier release wrote out of order stops its node for good](unsorted-table-stops-node.md)
- [Salvaging a table that was out of order lost other ranges' rows](unsorted-tables-lose-other-ranges.md)
- [An epoch that was signed and never submitted stayed usable](unsubmitted-epoch-stays-usable.md)
- [Three kinds of unusable certificate replaced a good one](unusable-leaf-accepted.md)
- [An upgrade beside a down approver could not be signed](upgrade-advises-retiring-approver.md)
- [`draft upgrade` advised retiring the last coordinator](upgrade-advises-retiring-last-coordinator.md)
- [An upgrade beside a down node stopped its ranges, and every advised command was refused](upgrade-beside-down-node-stalls.md)
- [An upgrade beside a down node had a sound disk called old](upgrade-calls-sound-disk-old.md)
- [Ids that an earlier release had restored expired before their keys opened](upgrade-in-restore-expires-ids.md)
- [After a clean stop of 0.3.0, ranges waited for operators if one node did not return](upgrade-laggard-waits.md)
- [A lying node could stop a range for good by using up its terms](used-up-terms.md)
- [`backup verify` could not tell whether a spare manifest should be there](verify-misjudges-missing-spare.md)
- [`verify` passed a backup whose signature was damaged](verify-skips-signature.md)
- [`backup verify` passed a damaged spare manifest](verify-skips-spare.md)
- [`draft vouch` did not wait for approvers that were starting](vouch-beats-starting-approvers.md)
- [Operators vouched for a clone whose original still served](vouched-clone-old-read.md)
- [`status` did not say why a range waited for witnesses](wait-for-witnesses-unexplained.md)
- [A waiver could not be submitted twice](waiver-not-repeatable.md)
- [A move aborted a transaction for no reason](watch-lost-in-move.md)
- [`status` can call a range whole for a heartbeat too long](whole-for-a-heartbeat.md)
- [A former survivor with a new disk made its range again, empty](wiped-survivor-rebuilds-again.md)
- [Three small faults of a session](write-once-refusal-unlogged.md)
- [Writers outrun a very slow new copy](writers-outrun-repair.md)
- [A bulk load left small disks full for good](writes-use-up-reserve.md)
- [A key that was wrong on the leader waited for its whole range to be hashed](wrong-leader-holds-its-key.md)
- [A sector of filters that came back as zeros was never salvaged](zeroed-sector-never-salvaged.md)

# Every page of the journal

`scripts/journal-index` writes this file.

## Decisions

- [Where the manual contradicted itself](decisions/where-the-manual-contradicted-itself.md)

## Decisions: checking

- [A guard for each fixed bug](decisions/a-guard-for-each-fixed-bug.md). Each bug script that CI does not run names a Rust test of its cause, and a lint keeps that list true.
- [A liar in the simulator, in Raft's tests and in the drills](decisions/a-liar-in-every-check.md). Twins of the real node lie in any protocol, and a liar with no program finds what twins do not. What each found, and what is still open.
- [A quick check, and tests on builds that are fast to make](decisions/a-quick-check.md). Two tiers, cargo-nextest in place of our own runner, and no fat link-time optimisation in any check.
- [What the code assumes of others](decisions/assumptions.md). What the code assumes of its libraries.
- [Checking a hundred million operations](decisions/checking-histories.md). Unique values in place of a search.
- [Checking the promises from outside](decisions/checking-promises.md). A record of clients' traffic, judged from outside.
- [Model-checking the real Raft, and planting bugs from outside](decisions/checking-the-real-raft.md). A model check of the product's code, and mutations.
- [Checking answers from two copies](decisions/checking-two-copies.md). Alterations without exemptions, and why kin wait for a third copy. **Later reversed in part.** Kin are gone.
- [Checks that a stalled machine could fail](decisions/checks-and-the-clock.md). Bounds on time are held in simulated time, and on real processes without the machine's measured standstills.
- [The time that every check takes](decisions/ci-time.md). Steps side by side. **Later reversed in part.** Test programs now run side by side too.
- [Drills, and what they found](decisions/drills.md). How a drill knows what it achieved.
- [The real log and store on faked sectors](decisions/faked-sectors.md). One file interface, a file system in memory, and a scheduler that runs one thread at a time. One mode of the cluster's simulator runs on them.
- [Fine points that the manual leaves out](decisions/fine-points.md). Why the manual was cut, and the exact bounds, special cases and past runs that it no longer states.
- [Injecting faults into real processes](decisions/injecting-faults.md). A preloaded library, which needs no privileges.
- [A model check that keeps the accounts](decisions/model-with-accounts.md). Raft's exhaustive model forgets what guards against a liar. A second, small one runs three whole copies through every order of a few writes and faults.
- [What the model of one history found](decisions/modelling-one-history.md). An exhaustive search beside a liar, through moves and splits. It found why honest copies could stall, and four ways to fork with one failure.
- [More fine points that the manual leaves out](decisions/more-fine-points.md). The second cut of the manual: what it removed, the words that had several meanings, and the details that it no longer states.
- [Checking one order for all tags](decisions/one-order-for-all-tags.md). The simulator looks for a cycle, and the judge of real processes for an order.
- [RESP in the simulator](decisions/resp-in-the-simulator.md). `--mode resp` sends pipelines to the real sessions while the cluster fails. 540 seeds found no wrong answer.
- [A second adversary](decisions/second-adversary.md). Attacks that were written without sight of the drills.
- [Simulated outages, new keys, and what "whole" means](decisions/simulated-outages.md). Timed probes the moment that a range is called whole, and one definition of that. **Not met:** 121 of 100,000 seeds fail.
- [What the simulator found](decisions/simulator.md). Storms with calms between them, and the bugs that they found. **Later reversed in part.** Its hand-written models and kept seeds are gone.
- [Ranges that stop, and repairs that never end](decisions/stalls.md). Eight causes of ranges that stopped or repairs that never ended, and those that remain.
- [Tests that failed only sometimes](decisions/steady-tests.md). The cause of each, and checkpoints that are paced by merging.
- [Stray messages, and one source's word](decisions/stray-messages.md). Screen every message for its key, its head and its question, and agree each shown field by itself.
- [Cutting the manual](decisions/the-manual.md). A page keeps what a reader acts on or must believe, and the code keeps its own numbers.
- [What two faults, or trusted keys, can still lose](decisions/what-two-faults-can-lose.md). For each loss that the threat model admits: why no fix exists, or which is left to try. These are arguments, and none was modelled.
- [Full disks, polls of voters and test clusters: what was merged](decisions/what-was-merged.md). The second voter's signature and the start of a role are now written once. Three wider merges each made the code longer, and are kept as patches.

## Decisions: links and operators

- [Keeping the whole history for the console's search](decisions/console-search.md). It keeps the whole history.
- [One judgement behind the page, the metrics and the webhook](decisions/console.md). One judgement behind the page, the metrics and the webhook.
- [The first upgrade that stops nothing](decisions/first-live-upgrade.md). Until operators sign the new rules, a release sends, signs and stores only what the one before can read. One list says what that signature switches on.
- [The first seed, and what an offline signer can trust](decisions/key-ceremony.md). A first seed that no one picks.
- [Stopping at what an operator did not mean](decisions/likely-slips.md). Unusual values need a confirmation.
- [One loop per process, and links that own no buffers](decisions/links.md). One loop for each process, and links that own no buffers.
- [Rebooting every rack on one signature](decisions/maintenance-windows.md). A window of maintenance is one proposal with a step for each rack. The rules take its steps only in order, so it needs no new message, key or rule.
- [A monitor must be able to say that it does not know](decisions/not-knowing.md). A monitor says when its figures are old.
- [Operator's commands that one approver cannot mislead](decisions/operator-commands.md). Answers that one approver cannot bend.
- [Readiness, and containers](decisions/readiness.md). One verdict in each process goes to HTTP, systemd, the log and the approvers. What broke in a container.
- [Rolling restarts](decisions/rolling-restarts.md). `roll` holds a lease in the approvers' memory, and reads its progress from each process's uptime. So it needs no signature and no file.
- [Messages that can change under a running cluster](decisions/rolling-upgrades.md). Each link agrees on a protocol.
- [One round of signatures for every key](decisions/rotating-every-key.md). One round of signatures.
- [When will the repair be over?](decisions/time-left.md). Forecasting a repair.
- [Asking before a transaction is torn](decisions/torn-transactions.md). A rebuild, or a restore of some keys, stops for `--allow torn`, but only in a cluster that has run a transaction across tags.
- [`submit` waits out what a decision ends](decisions/waiting-out.md). A rebuild or a vouched start waits until a cut-off node has stopped serving, and costs nothing when it has already.
- [What one key may cost a process](decisions/what-a-key-may-cost.md). Kind and size first, and a share for each key.
- [Where a request waits](decisions/where-a-request-waits.md). Leaders give an account of each attempt, and routers divide every request's time into nine phases that add up.

## Decisions: routers and commands

- [A backlog of payments with busy customers](decisions/a-backlog-of-payments.md). Batches that overlap gather behind the widest one, which doubles their rate.
- [A crowd behind a locked bank](decisions/a-crowd-behind-a-bank.md). Looking for ids in all tags made every waiter the first in some queue, and a bank's node then did nothing but look through them.
- [An access log that holds](decisions/a-log-that-holds.md). A command is logged before it is queued, or refused.
- [Admitting payments by measured delay](decisions/admission.md). A command across tags waits in its router, with no lock, until its nodes have room.
- [Atomic or refused](decisions/atomic-or-refused.md). `MGET`, `EXISTS` and `DEL` no longer run a key at a time past the limits. They get an error that names the way round.
- [Declined payments, and an account that never fills](decisions/declined-and-settled.md). A refusal is noted before it is reported, and a busy account has a tag for each minute.
- [Deleting a span under an open snapshot](decisions/deleting-spans.md). Old values are copied aside first, and then the span goes at once.
- [Ending a connection without a double write](decisions/ending-a-connection.md). A router closes a connection only at the end of a pipeline, with all its replies sent, unless the client hangs. A stop waits for that.
- [A fair share of an overloaded router](decisions/fair-shares.md). A client that asks for less than its share skips the admission queue.
- [A router with more clients than descriptors](decisions/full-routers.md). Descriptors that clients cannot take.
- [Guards that outlast a reload, an expiry and a user's ingenuity](decisions/guards-that-hold.md). Reloads, expired ids and write-once users.
- [A router of identical threads](decisions/identical-threads.md). No request changes threads, and a lane keeps reads out of its writes.
- [An id that holds in any order of steps](decisions/ids-in-any-order.md). An `ATOMIC` looks for its id in all its tags, in the steps that those get anyway, and still stores it in one. A hash of its steps tells a repeat from another payer's payment.
- [Large requests beside small ones](decisions/large-requests.md). Two large values in flight, and rests between slow writes.
- [Making the safe way to move money the easy way](decisions/ledger-commands.md). `ONCE` and `ADJUST`.
- [Commands that outlast their time](decisions/long-commands.md). An error that says where to go on, and no estimate in place of a count.
- [One record for a request, in its encoding](decisions/one-record.md). Commands and replies stay encoded, and a tag keeps one command in flight. **Not met:** a router's budget, by a factor of two.
- [One rule for what fails with a write, and two for `WATCH`](decisions/one-rule-for-failures.md). One queue of dependencies for each connection, in place of four mechanisms, and no more guessing at repeats.
- [Outcomes in the access log](decisions/outcomes-in-the-access-log.md). Each logged write gets a number, its `ONCE` id, and a second line with its outcome, for which nothing waits.
- [Payments before batch jobs](decisions/payments-before-batch-jobs.md). A background transaction gives single locks back to whoever waits, and its steps trickle. Beside wide transactions, reads, loads and postings, payments' p99 now at most about doubles. Two jobs of one age once held them up for 2.5 s.
- [A pipeline's commands across tags](decisions/pipelines-across-tags.md). A command takes a seat in each tag's lane, and takes along the commands that wait only for it.
- [Pipelines: one command in flight for each tag, and the rest in a batch](decisions/pipelines.md). One command in flight for each tag, and the rest in a batch.
- [Reads across tags](decisions/reads-across-tags.md). Ask two copies whether the keys have changed since a point in their logs, and let the one range that has changed be the moment.
- [A pipeline's writes take a few reads along](decisions/reads-behind-writes.md). Reads that follow a write of their tag run in its entry. That gives pipelined mixed traffic 5 to 12%.
- [A request's path through its router, and its seal](decisions/request-table.md). SipHash stays, a request is encoded once, and why instructions misled. **Not met:** the budgets for a read and a `SET`.
- [Replies of unknown size](decisions/room-for-replies.md). A window of its own for large values.
- [When the router refuses work](decisions/router-overload.md). Input waits in its socket.
- [What a request costs its router](decisions/router-path.md). Workers read in rounds; no shards, and no `io_uring`. **Later reversed in part.** Shards, after all.
- [How the router retries](decisions/router-retries.md). Trouble is learnt once for each node and range.
- [A router's threads](decisions/router-threads.md). Workers for sockets, and one thread for the cluster. **Later reversed.** Identical threads.
- [What clients' timers measure, and sharing a router's memory](decisions/timers-of-clients.md). A router closes no working client for memory, dates input from when it can have arrived, and ends a pipeline before its client's timer does.
- [Transactions across tags](decisions/transactions.md). Lock the cold keys, and commit in the hottest key's range as one ordinary write.
- [Cancel a refused write, and offer it while its range is in trouble](decisions/true-refusals.md). No node's word shows that a write was not done.
- [Giving stock clients no cause to resend a write that succeeded](decisions/what-clients-resend.md). New error words, logins that outlast a change of rights, and deadlines and stops that suit the two libraries that resend whole pipelines.
- [Two things that no router can tell apart](decisions/what-no-router-can-tell.md). A write that crosses an earlier one's error, and a client's resend without `ONCE`, cannot be stopped by any router. Each looks exactly like a request that must run.
- [What the line for jammed keys costs](decisions/what-the-line-for-jams-costs.md). On real processes it is the whole of what busy customers lost, and it halves their rate under overload too. Payments between a customer and its bank now stay out of it.
- [Writes of many tags take turns](decisions/wide-writes-take-turns.md). A router's thread runs about 2,000 tags' worth of wide writes at a time. The others wait where refusing them costs nothing.

## Decisions: speed and scale

- [A node whose network is full](decisions/a-full-network.md). One machine with seconds of queue failed 1% of a 450-node cluster's requests. Timeouts no longer follow the slowest peers, and an old answer is no sign of life.
- [A leaner write, and why it is not lean enough](decisions/a-leaner-write.md). A dozen changes took a write's peak from 30% below the last release to about 19% below. Every target is missed, and no single cost is left that is large.
- [A node's long turns, and what its usual ones cost](decisions/a-nodes-long-turns.md). A checkpoint's copies are saved over several turns, and the heartbeat prefetches them. **Not met:** an operation costs a node about what it did. Nearly half of its loop goes on packets that carry little more than one note.
- [Where a payment's time goes](decisions/a-payments-time.md). At 20,000 transfers a second, all six nodes' loops are about 95% busy, and a payment waits for ten of their turns. Neither other gaps nor touching memory sooner helped. The goal of 10 ms is still missed.
- [A rack's repair waits for round trips](decisions/a-racks-repair.md). Deaths come within half a second of `dead_after`, and a cell's small repairs take 18 round trips where they took 42. A repair that queues at a starved node goes elsewhere.
- [A slow bank's reminders](decisions/a-slow-banks-reminders.md). With long round trips a leader named every lock and outcome ten times a second, and a bank that fell behind was sent entries for each of them. It now names only unusual ones, which halves the sweep's cost, and recoveries follow the bank's window. **Not run at full size.**
- [A slow voter beside a lost one](decisions/a-slow-voter-beside-a-lost-one.md). With one voter lost, a round trip of 600 ms to another stopped the range until its repair. The slow node now misses the lost one sooner, and the sound one waits for the slow one.
- [Toward a thousand nodes](decisions/a-thousand-nodes.md). What reading found for 1,000 nodes and a million ranges, a rack's loss among 210 nodes, and the questions that only separate machines can answer.
- [Moves start as fast as earlier ones end](decisions/a-window-of-moves.md). Each leader has a window of starting moves, in place of a share of a fixed rate. In a cell it is now wide enough for all.
- [A copy answers a read again, unasked](decisions/answering-again.md). It removed nine in ten of the router's second requests, but made no read sooner, and cost 4% of the peak. So it was taken out.
- [A router's fallback has a budget](decisions/bounded-fallback.md). Pings that went past late forwarders filled the routers' networks on 1,000 nodes. They are now rationed, and a router's packets no longer grow with its links or its lateness. A model shows the loop, and its end. **Only a large run can show the gain.**
- [Storing a write's bytes once](decisions/bytes-stored-once.md). It would save 1 to 2 µs of a write's 21, so it is not built. What a write of 8 µs needs instead.
- [Cells](decisions/cells.md). A range keeps its copies among about 15 nodes, which the charter lists. Chosen nodes reach more, and we accept that.
- [What clients wait for during a repair](decisions/clients-during-a-repair.md). Mostly for a core. No change that we tried kept their p99 within twice the usual, and each cost repair speed, so none is kept.
- [Cold links: rounds and gaps, tried again](decisions/cold-links.md). Neither turning in rounds nor a gap on each link raised the rate within 10 ms on 30 nodes, so both were taken out. The gap is back for large clusters. Both targets are missed.
- [A replay fetches its rows ahead](decisions/cold-restarts.md). Reading threads run ahead of the replay, and a node whose writes wait for the disk keeps a shorter log.
- [Congestion that feeds itself](decisions/congestion.md). Retries that do not feed on themselves.
- [Convoys for contested keys](decisions/convoys.md). On 450 nodes, reads of the few busiest keys were asked up to eight times, and their nodes set the peak. They now take the log, one request at a time. The peak rose by 13%. On one machine that cost 18%, so a convoy now begins only after a slow read.
- [Prefetches that the processor drops](decisions/dropped-prefetches.md). Our bursts of prefetches mostly did nothing. A node now asks for each copy a few calls ahead, in four steps.
- [Feeders of a large map](decisions/feeders-of-a-large-map.md). On 450 nodes the feed archived no loaded beat at all: each late answer had the feeder work out its coverage again, which made the other answers later. Its waits now grow with the map, and it reads a page ahead of each node. It then lagged by 30 s.
- [Fewer partners for each node](decisions/fewer-partners.md). No cells: they raise the peak, but not the rate within 10 ms. **Later reversed.** Cells are the default.
- [The stalls under `realistic`](decisions/first-touches.md). Four in five long turns were a loop's first use of a huge page. Another thread now comes first for every size of block, in routers too.
- [Leaders and splits that follow the load](decisions/following-the-load.md). Leaders compare their nodes' work, and hand over or split.
- [Forwarders](decisions/forwarders.md). Routers reach each cell through one of their number, in envelopes that it cannot forge. On 450 nodes they take 30% off the median, and save no CPU. The first build lost there, since its quick failover fed on itself. A forwarder does not answer reads.
- [Gathering messages on cold links](decisions/gathering.md). A busy loop's turns, and the log's syncs, start a gap apart. Writes to a link no longer stay a round trip apart.
- [Keeping new locks only in a hash table](decisions/hashed-locks.md). Rejected: the trees of locks were a seventh of a node's profile, and taking them out gained nothing.
- [Backups and restores in bulk](decisions/items-in-bulk.md). Items stay in their encoding from a node's scan to the backup and back, and a restore's batch is one effect and one sorted run. It still goes through the log.
- [Links, the codec and the log's file](decisions/links-and-the-log.md). Slices on request, one decoder, and zeros in step with the log.
- [Keeping merges out of the way](decisions/merges-out-of-the-way.md). Tables are freed in small steps, and a small store's oldest run is rewritten less often. The idle class gained most, but starved I/O, and was taken out.
- [A router serves its nodes between its clients](decisions/nodes-between-clients.md). Under mixed traffic it takes about 0.7 ms off the median write, and about 1 ms off the p99 of an ordinary moment. Stalls still set the p99 of a whole run, so no higher rate within 10 ms is shown.
- [One packet in flight on a congested link](decisions/one-packet-in-flight.md). Nothing made a large cluster send fewer packets to a machine that could not carry them, so its queues grew for seconds. A link whose probe is late now uses Nagle's algorithm.
- [One row of locks, shared entries, and batches that agree](decisions/one-row-of-locks.md). A payment's locks take one row in place of four, and batches no longer take cold keys for banks. Shared entries were built and removed. The targets of twice and four times are missed.
- [One scale, and partners that lapse](decisions/one-scale.md). A node reads two sizes, its partners and its cluster, in one place. Partners lapse, so that cells do not decay into all-to-all.
- [Stalls under ordinary traffic](decisions/pauses.md). Huge pages, elections after splits, and the row cache.
- [Pieces on links of their own](decisions/pieces-on-their-own-links.md). A second thread sends, receives and hashes the large pieces of images, on connections of its own. **Its gain in speed was not measured on a quiet machine.**
- [What held a repair up on 1,000 nodes](decisions/repair-at-1000-nodes.md). The four ranges that seemed to lack a copy had three, of which one had missed a commit. Three passes over the map or over all copies are gone from a repair's turns, and a very late node takes twice the steps. **No run shows fewer failed requests.**
- [A flood of repairs](decisions/repair-flood.md). Spreading the starts of moves. **Later reversed in part.** Nodes that share a machine no longer take turns.
- [Repair on a loop that is nearly full](decisions/repair-on-a-full-loop.md). A node that had a little time to spare fell seconds behind while its cell was repaired. On 450 nodes 146 requests now fail in the repair, where 5,990 and 13,829 did. **Not met:** none, and 21 s.
- [Letting streaming clients' sockets rest](decisions/resting-sockets.md). A router served a quarter of its streaming sockets in each turn. That cost the nodes' loops a tenth more CPU, and did not raise the rate within 10 ms. So it was taken out.
- [Rounds](decisions/rounds.md). A loop that many links keep busy sleeps on the clock between turns, for as long as the round trip or its wait for a core calls for. A cell of 16 nodes holds about 100,000 a second near 10 ms, where it held 60,000. **Not met:** the aim was 210,000, and `realistic` and three nodes gain nothing.
- [Sealing a write by POLYVAL](decisions/seals-by-polyval.md). A seal is now SipHash over a keyed POLYVAL hash of the write. For 256 bytes that gains 1 to 2% at most, where the profile had promised 6.
- [Separate cores for busy loops](decisions/separate-cores.md). A busy loop claims a core.
- [A router's threads share their links](decisions/shared-links.md). Any number of threads has one link to each node, and no thread for it. In a cell that saves a seventh of all packets, and no time. **Not met:** the aims were 210,000 and 240,000 a second within 10 ms, and a peak of 300,000. Clients' sockets stand in the way.
- [Snapshots and slow leaders](decisions/snapshots-and-slow-leaders.md). In a large cluster, slow nodes hold first and may pause for longer. That cures staged failures on 12 nodes, and has not run at full size.
- [Snapshots of very many ranges](decisions/snapshots-of-many-ranges.md). Nodes wait for the driver as long as the cluster's size needs, and the driver's window goes by the cluster's usual delay. No gain in time has been shown.
- [Snapshots that spare their router](decisions/snapshots-that-spare-their-router.md). The driver sorted the whole map in every attempt, and starved its own router. It now takes ranges as it asks them. With made-up nodes a million ranges take 9 to 12 s, where they took 21 to 71, and no turn is over 40 ms. Real machines have not run it.
- [A router's spare threads](decisions/spare-threads.md). A router has as many threads again, which take clients only once each of the others has 512. The peak of 2,048 pooled connections doubles. Payments from as many cost a fifth more CPU. **Later reversed.** Threads by load.
- [Where the time went, and the designs that lost](decisions/speed.md). Where the time went, and the designs that lost. **Later reversed in part.** The router now asks a follower about each read, where the leader used to.
- [Stream, stage, and then verify](decisions/staged-and-streamed.md). A ledger is copied three times as fast, for under two fifths of the CPU. Clients' p99 stays within twice the usual only while cores are to spare.
- [The stalls under payments were the generator's](decisions/stalls-under-payments.md). `bench` began its schedule before its 2,000 connections had logged in, and a busy router took seconds to work that backlog off. It now connects first. Processes also enlarge their table of descriptors at their start.
- [Starved, stuttering and slow-disked nodes](decisions/starved-nodes.md). A starved node beside a lost rack stopped their ranges for as long as the load lasted. In the simulator it now fails no request. **Not met:** 2 s for the slowest, a node with a twentieth of a core, and no failure beside a slow disk.
- [A new copy's image is streamed](decisions/streamed-images.md). Reversed, and later built anew. One voter sends each piece and another its hash, so each reads the range once. The targets for CPU and for clients' latency are missed.
- [The cost of an operation on a node](decisions/the-cost-of-an-operation.md). Sorted arrays, inline keys, and why the node is not three times as fast.
- [The dial](decisions/the-dial.md). Windows follow a change of cells at once, and ranges follow by seed, a step at a time. That paces every such change, and the way back. A move gives liars one more draw.
- [The log on `io_uring`](decisions/the-log-on-a-ring.md). Rejected: on ext4 a submission blocks for as long as the disk hangs, and the form that cannot block is a thread again. `RWF_DSYNC`, no gap and a short slice did not raise a rate either.
- [The path of a write inside the nodes](decisions/the-path-of-a-write.md). The sealed bytes as the entry, one acknowledgment, and prefetching. **Not met:** the nodes take about twice their budget.
- [What the slowest requests wait for](decisions/the-tail.md). Background work rests, and no longer yields. Idle priority and short turns of the router were tried.
- [A router's threads follow its load](decisions/threads-by-load.md). A router takes another thread while one is full and has long turns, and gives it up afterwards. Connections change threads between two requests. The spare threads are gone.
- [Turns, and busy homes](decisions/turns-and-busy-homes.md). Jams no longer lock banks, wide batches overlap, and a slow home gets fewer entries. Pipelined payments of four legs gain 40% on the release, and a backlog no longer collapses. The targets of twice and four times are missed.

## Decisions: storage

- [The store's share of a turn](decisions/a-lighter-store.md). A buffer that is sorted only for a scan, and cold lookups in batches. **Not met:** a read's budget, and the rate of cold data.
- [The store under an aged ledger](decisions/an-aged-ledger.md). Filters stay in memory and fold when it is short, they hold tags too, and a tag's last rows are cached. **Not met:** the targets for aged payments and for postings.
- [Balances among records](decisions/balances-among-records.md). A table keeps a dense copy of its small rows, and its filters are asked without a search. That cut a posting's reads of the disk by two thirds. **The target for postings is still missed.**
- [Data larger than memory: the allocator, and reads from the disk](decisions/cold-reads.md). Memory that was not counted, and reads from the disk. **Later reversed in part.** Short turns replaced its way of leaving the loop.
- [Ending ids by a date](decisions/cutting-off-ids.md). One entry ends all of a range's expired `ONCE` ids. The store hides them, and merges drop them.
- [Encryption at rest](decisions/encryption-at-rest.md). AES-256-GCM under a key of each file's own, converted in place, with no keyring. The cipher takes 2 to 4% of a node's CPU. **Not shown:** that no load loses over 3%.
- [Erasing a retired node](decisions/erasing-a-retired-node.md). It deletes its folders once the approvers refuse its key after a drain.
- [An even hour, and memory within its setting](decisions/even-store.md). Cold rows come from threads, memory goes back early, and deleted stretches are cut out.
- [Getting out of a full disk](decisions/full-disks.md). Room that is kept for deleting.
- [Memory for the node](decisions/memory-for-the-node.md). One derived account, room as a part of what is free, and replies that are paged locally.
- [No backup or archive is plain text unasked](decisions/no-plain-backups-unasked.md). A new one is refused until operators have chosen, they can choose once in a file beside the charter, and `dev` chooses for its clusters.
- [The state store: our own tree over lsm-tree's tables](decisions/state-store.md). Our own tree over a library's tables. **Later reversed in part.** The tables are now our own too.
- [Choosing the store again](decisions/store-again.md). Our own tree stays, after a fair comparison with RocksDB and Fjall.
- [The tenth minute, and what bounds it](decisions/the-tenth-minute.md). Aged payments, postings and cold reads run about 1.4 to 1.6 times as fast as in `5afc9e75`, and expiry adds 4%. **Not met:** 47,000 payments, 30,000 postings, or 40,000 cold operations within 10 ms.
- [Telling a torn log from a damaged one](decisions/torn-or-damaged.md). Telling a crash from a flipped bit in the log.
- [Telling whose a data folder is](decisions/whose-folder.md). A stamp for the cluster and the member.

## Decisions: the data path

- [A standby that keeps up](decisions/a-standby-that-keeps-up.md). One command takes a range through many beats, threads read and send, and shares divide the ranges. At 30,000 ranges it catches up and is promoted 11 times as fast. At 180,000, one machine reached 366,000 of the 450,000 writes a second that we wanted.
- [The agreed image](decisions/agreed-image.md). A copy takes only data on which two voters agree.
- [An altered copy must not outvote a sound one](decisions/altered-copies.md). A copy remembers its ancestors until it has been compared. **Later reversed** by the agreed image. A settlement ends a tie.
- [A snapshot's id proves its moment](decisions/an-id-that-proves-its-moment.md). The id is a hash over every range's last change and a secret, so no leader can open it early or late.
- [Backups of one moment](decisions/backups-of-one-moment.md). A plan with receipts, and fingerprints to find what changed.
- [A backup in which balances agree with their records](decisions/backups.md). Each range is read with a catch-up from its log. **Later reversed.** A backup now reads a snapshot of the cluster.
- [Only one of two goes on alone](decisions/claims.md). A node claims a peer at the approvers before it leaves that peer out, so that one liar and one cut link lose nothing.
- [Proving a stopped disk current](decisions/clean-stops.md). Witnesses remember starts, and vouch for a stopped disk. **Later reversed in part.** They keep that on disk.
- [Closing a beat without refusing a write](decisions/closing-a-beat.md). Stamps order the change feed, a closed node confirms writes in the next beat, and the first feeder fixes one cut for all.
- [Copying a range without the event loop handling its rows](decisions/copying-ranges.md). Rows pass the event loop in bulk. **Later reversed in part.** Reading ahead gave way to short turns.
- [Counting a restore's batches](decisions/counting-a-restores-batches.md). Each batch of a restore changes its keys' stage, so a range that goes back is noticed whatever made it do so.
- [Deposits at size](decisions/deposits-at-size.md). A depot without an index takes a lost site's deposits on one thread. Beside a lost rack write p99 is 1.75 to 2.2 times the usual, so "at most double" is **not quite met**.
- [Deposits for a copy that is out](decisions/deposits.md). Approvers hold the hash of what a node backs without a peer, so that failures in turn lose nothing to a liar. Why followers no longer promise before their sync.
- [Sending entries while the leader syncs them](decisions/early-entries.md). In a small cluster, followers write an entry at once and promise it only on the leader's word. A write then waits for one sync's time, and not for two.
- [Where a feeder's key ends](decisions/ending-a-feeders-key.md). Manifests name the keys that the charter has ended, and none of those signs a later one.
- [Fencing the first cluster](decisions/fencing-the-first-cluster.md). Operators sign a fence that leaders enforce, the feeder proves when every leader knows of it, and a planned promotion waits for that proof.
- [The floor and the claim](decisions/floor-and-claim.md). Writes wait behind an unknown one, and a read is dated by the keys that writes name.
- [When a node may go on without a peer](decisions/going-on-alone.md). Decided once for each pair of nodes, on the node's own evidence. Also a flooding liar, and a slow voter beside a lost one.
- [One rack holds both ends of a move](decisions/joint-moves.md). Both ends of a move share one vote.
- [Leaders that stay put](decisions/leaders-stay-put.md). A node that is likely to go on probation again is given no ranges just to even out the load.
- [A leader that lies](decisions/lying-nodes.md). Seals, receipts and followers that ask each other, and why no second is fixed. **Later reversed in part.** Followers no longer ask each other, and a range keeps one history.
- [The main job, and what we took from others](decisions/main-job.md). What the store is for, and what it took from others.
- [Every copy works out a WATCH](decisions/marks-for-watch.md). A `WATCH` is a logged read that gives its key a mark, and a write takes the mark away.
- [How a logged entry keeps its meaning](decisions/meanings.md). An entry is judged by the highest meaning that its log has stated so far, and every earlier meaning stays in the code.
- [From three copies to five without needing any site](decisions/minors.md). The two copies that come or go share one vote until both are there.
- [Keeping what a voter has missed](decisions/missed-entries.md). Every copy stores what a voter lacks, and the voter pulls it.
- [No repair waits needlessly](decisions/no-needless-waits.md). Moves avoid nodes that are down, writers are rationed for a very slow copy, and a large map can be fetched.
- [A copy that is behind applies nothing on trust](decisions/nothing-on-trust.md). A laggard applies only entries whose hash its creditors have shown. Missed entries carry hashes, and a preview stands in for a creditor that has died.
- [Rebuilding an old disk's copies in place](decisions/old-disks.md). Every copy recovers at every start, and is rebuilt in place. **Later reversed in part.** Starts have ids, and a clean stop spares the wait.
- [Which archive the nodes' records belong to](decisions/one-archive.md). An archive that lacks what nodes have already released is not theirs, and its feeder refuses to go on.
- [One way to compare copies, and the last second source](decisions/one-comparison.md). Manifests settle every doubt, and a sole holder keeps the entries that make a second source.
- [One cost decides who leads](decisions/one-cost.md). A mean wait that fades, in place of three measures and handover for load. Giving way by lateness is not measured.
- [One history under a node that lies](decisions/one-history.md). No copy backs an answer until the other voters have promised the same hash, noted it, or been found silent. Why not a notary, and why the leader now syncs before it sends.
- [Our own Raft, with effects in the log](decisions/own-raft.md). No Raft library; effects in the log. **Later reversed in part.** The log now holds commands, which every copy works out, and the store has views of one moment.
- [Proving that a beat is fresh](decisions/proving-a-beat-fresh.md). A planned switch waits for a beat that was closed after a manifest which it saw missing, so no clock decides.
- [Reads that account for the third copy](decisions/read-leases.md). Owed writes, and leases from the voters that a read does not ask.
- [Reads and snapshots in one order](decisions/reads-and-snapshots-in-one-order.md). From a snapshot's hold until its opening entry has passed, a copy answers reads only through the log. Followers do so too, because the leader may lie.
- [Reads in place, from a cache of two visits](decisions/reads-in-place.md). A row cache of two visits, and a short path for plain reads. **Not met:** a read's budget.
- [The read's path](decisions/reads.md). A follower vouches for each version that its leader may have applied, with one hash for each read.
- [Rebuilding the node around a Raft crate](decisions/rebuilding-the-node.md). Raft as a crate, and jobs that return actions.
- [What the feed's records rest on](decisions/records-of-the-feed.md). Every copy keeps and sends every record, a node vouches for stretches of stamps, and a majority decides both what is there and what is not.
- [Restarts that rest on proof](decisions/restart-proofs.md). One proof for a stop, a crash and a reboot, and no timer.
- [A restore as one change](decisions/restores.md). Each range keeps the spans that a restore has closed, and the first tag decides its end.
- [Restoring to a moment, and the standby](decisions/restoring-to-a-moment.md). A backup's snapshot leaves marks in the feed. The replay is folded in memory, and the ranges' stages say how far it has come.
- [Opening the node's seams](decisions/seams-of-the-node.md). One gate for serving, one file for what a range hands on, and one stream of changes.
- [Ending a dispute, and keeping what is given up](decisions/settling-disputes.md). Operators sign what a disputed row holds, and nodes keep what they give up.
- [Short turns: views of the store, and counted budgets](decisions/short-turns.md). Counted budgets, reads on other threads, and a limit on one command.
- [Signs of life before a promotion](decisions/signs-of-life-before-a-promotion.md). A promotion asks the first cluster's nodes, and watches its feeder. If either shows life, the fence must hold.
- [A node that is slow, but not down](decisions/slow-nodes.md). A node compares its own lag with its peers'.
- [Owners and leases for snapshots](decisions/snapshot-leases.md). The owner is in the token, and a backup renews an hour's lease.
- [Snapshots by epochs](decisions/snapshots-by-epochs.md). Routers pause in place of nodes, and seals carry the moment. A model with liars, merges and shared locks found a hole in the first design, and one in ours. On 450 nodes under payments it took 5 s, and 13 s beside an overloaded bank.
- [One moment of the whole cluster](decisions/the-cut.md). Nodes pause for one round trip, ranges open a snapshot later, and checkpoints read the old values.
- [Deposits on a loop of their own, and on two disks](decisions/the-desk.md). An approver's desk answers deposits whatever its votes do, and syncs them first. Why a write needs three receipts and two disks, and what paces the messages.
- [The feed's archive](decisions/the-feeds-archive.md). A chain of signed manifests, one writer chosen by Paxos on the store itself, and a stream that keeps nothing for its readers.
- [The hot path, rebuilt once](decisions/the-hot-path.md). The budget, what each step gained, and what is left.
- [A range's clock](decisions/the-ranges-clock.md). It moves only by ticks that two voters sign, so no one node ends an id early.
- [Tuned builds](decisions/tuned-builds.md). A script compiles the program with a profile of its own run.
- [Who asks the second copy](decisions/two-copies.md). The router asks both at once, and what that costs.
- [A node that runs and cannot be reached](decisions/unreachable-nodes.md). Routers complain, and leaders hand over.
- [Going on at once without a killed node](decisions/waived-leases.md). A router waives its leases for a node whose link closes, and nodes act on that without waiting for a tick. A kill costs a few round trips again, and not 0.75 s.
- [What the feed cannot promise](decisions/what-the-feed-cannot-promise.md). Four limits of the feed's order and of its keys: what was narrowed, and why the rest has no fix.
- [Whose session it is](decisions/whose-session.md). A session belongs to one member, floors are kept for each, and readers have none. No date decides which writes count.
- [Repair gives way to clients](decisions/yielding-to-clients.md). Repair slows while requests queue.

## Decisions: the rules and the command log

- [Charters do not count against a checkpoint's limit](decisions/charters-beyond-the-limit.md). A new process gets a map however many amendments there have been.
- [Beginning the log in the middle](decisions/checkpoints.md). Approvers cut their log at snapshots, which need no signatures of their own.
- [Dated statements](decisions/dated-statements.md). A node's word counts once, and real events pay for its room in the log.
- [Following the log, and reporting](decisions/following-the-log.md). Freshness, warrants and what counts as an accusation.
- [Draws for keys that grow at one end](decisions/growth-spreads.md). A split by size draws again once its child is home.
- [Proving guilt without keeping old maps](decisions/guilt-without-history.md). Heights of change in place of old maps. **Later reversed in part.** Approvers also take the map back, for a second verdict.
- [A ceiling on the log](decisions/log-growth.md). What one key may add. **Later reversed in part.** A node's share is now earned.
- [A thousand amendments](decisions/many-amendments.md). Keeping a thousand charters.
- [The map's digest, and trying a block](decisions/map-digest.md). A Merkle tree, and undoing a block that was tried.
- [Merges that draw](decisions/merges-that-draw.md). A merge draws a new window whenever the upper range can pay, so a lying majority cannot gather its neighbours.
- [Merging ranges](decisions/merging-ranges.md). Same nodes, a seal, and no window that the keys have not paid for. **Later reversed in part.** Operators can waive that, and heirs now draw too.
- [Neglect, and refusals that no one hears of](decisions/neglect-and-refusals.md). No batch ends unheard, and no traffic puts off the standby.
- [Ordered merges, and false alarms](decisions/ordered-merges.md). Operators lift a merge's limits for a week; a return is told from a false death.
- [Ordering the command log](decisions/ordering-the-log.md). Voting among four approvers. **Later reversed in part.** Neglect is now timed by its outcome.
- [No one source sets the pace](decisions/pace-of-sources.md). Ask a second source as well, and read all approvers' copies side by side.
- [The patient attacker: a cap per pair, and what to warn about](decisions/patient-attacker.md). A cap and a target for each pair of nodes, and a test for pairing.
- [The power to destroy](decisions/power-to-destroy.md). The charter says who may purge, every copy records it, and links notice a shared key.
- [Replaced keys, and amendments that the log refused](decisions/replaced-keys.md). What today's keys have not signed waits for two of today's approvers.
- [Lost racks that come back after a rebuild](decisions/returning-racks.md). Lost copies that come back after a rebuild.
- [Signing differences](decisions/signing-differences.md). Operators sign a change, and each charter lists the last 32, so that unrelated proposals pass each other and none applies twice.
- [Three sites](decisions/three-sites.md). Each site's share of a range follows from the charter alone, and a lost site's nodes do not die unasked.
- [Users in the command log](decisions/users-in-the-log.md). Routers log records as nodes do, and hold a purge until its user is on disk.
- [Changing the rules without breaking old logs](decisions/versions-of-the-rules.md). The charter names the rules in force.

## Decisions: trust

- [A learner applies only what two voters have passed](decisions/a-learner-follows-two-voters.md). A learner that applied entries on voters' notes could be misled, and then misled voters. Taking that away closed two losses, and deleted a special case. The two that it left were mended later: the listing's end and the release.
- [A voter signs where its log ends](decisions/affidavits.md). A leader that returns with an unsent entry no longer waits for the voter that replaced it. What a liar could do with that voter's signature, and the three rules that stop it.
- [Any two sets of approvers that let a node go on must meet](decisions/quorums-that-meet.md). Failover needs three approvers, or the two that a site's loss leaves. It no longer works without them, and a liar beside a cut link loses nothing.
- [A copy remembers how far it has spoken ahead of its disk](decisions/speaking-ahead-of-the-disk.md). A term or a note that a crash took could hide the next start's deposits. Three cures cost service or broke something, and the fourth is a line on the page.
- [Where a node's key ends](decisions/where-a-nodes-key-ends.md). At the block that replaces it, with no time of grace. Why a router's key still has 10 s.

## Measurements

- [1,000 nodes in cells](measurements/1000-nodes-in-cells.md). With one thread in each router, they serve 3 million operations a second at the CPU of 450 nodes, and peak at 3.6. **With the default threads they collapse to 1 million.** A rack's loss failed 20,923 requests, and a snapshot took 96 s.
- [1,000 nodes and a million ranges](measurements/1000-nodes.md). The cluster started, repaired a lost rack, and lost no write. It missed every target: about one request in 1,000 failed at a twelfth of the intended load, and no snapshot was made.
- [450 nodes again, with one history](measurements/450-nodes-again.md)
- [450 nodes, forwarded](measurements/450-nodes-forwarded.md). Forwarders and a router's threads halved a single request's median. **The peak, the CPU and a rack's loss got worse.**
- [450 nodes in cells](measurements/450-nodes-in-cells.md). Cells tripled the peak, and a rack's loss failed 738 requests and was repaired in 22 s. The routers' links now set the latency.
- [A clearing day, and the last large runs](measurements/a-clearing-day.md). 450 nodes peak at 3.3 million, and a rack's loss fails 2 requests. 1,005 nodes no longer collapse, and peak at 5.4 million. **The clearing day fails:** the busiest bank's node refuses payments, the feed lagged without end, and no backup ended within the minute.
- [Aged data, against the release](measurements/aged-data-against-the-release.md). No target for aged data is shown to be met. The run found a regression: the idle class starved the store's I/O.
- [The baseline](measurements/baseline.md). The cluster before any work on its speed.
- [Tests that changed with the code](measurements/changed-tests.md). Which changes to fault tests were looser, and what became of each.
- [Independent checks of cells, admission, streams and the live upgrade](measurements/checking-cells-and-the-gate.md). Three checks by models that had written none of it. They found two faults in new fixes, a dozen tests that had become looser, and no lost write in the records.
- [Checking encryption at rest, and the fixes that came with it](measurements/checking-encryption-and-the-fixes.md). Encryption held under kills, full disks and bad key files, with three gaps. Two of the fixes had holes, and two changed tests were looser.
- [Checking forwarders and the dial](measurements/checking-forwarders-and-the-dial.md). A reading of the changed tests, a record under faults, and what the first whole run of the tests found.
- [Checking gathered payments under faults](measurements/checking-gathered-payments.md). Eleven runs of `0dae5f2e`, with 171,561 payments, 272 faults and six drills, showed no loss, wrong answer or crash. The machine was so crowded that they say little about service. An `MGET` of 400 busy accounts nearly always ran out of time.
- [Trying to break one history](measurements/checking-one-history.md). Someone who did not write the protocol read it, staged what looked weak, and recorded clients under faults. Six faults were found, two of which lose writes, and none of them by the recorded runs.
- [Checking time without service](measurements/checking-service.md). Trials of second losses, restarts and restores, judged from clients' records.
- [Checking snapshots, affidavits and batches](measurements/checking-snapshots-and-batches.md). Two readings, a record under faults and an outsider's upgrade. They found a lost write, a deleted key that came back, and starved reads. None had been released.
- [Checking the aged store, expiry by cut-off, and streamed images](measurements/checking-the-aged-store.md). Reading found no lost data and no id that ends early. It found one way for honest copies to differ: a split during an unfinished restore. Nothing was run.
- [Checking the changed tests of format 7](measurements/checking-the-changed-tests-of-format-7.md). A model that wrote none of the changes read them and ran nothing: most are as strict or stricter, but one workload now avoids a real bug, and several checks allow more.
- [Checking the feed, restores to a moment and the standby](measurements/checking-the-feed.md). Under faults, the feed, restores and promoted standbys matched what clients were told. Reading the code found a promotion that tears transactions, one that damage blocks, and a leak of `ONCE` ids.
- [Checking the last fixes of format 7](measurements/checking-the-fixes-of-format-7.md). Records of 2.6 million requests under faults showed no loss or wrong answer. But every tester who attacked a fix found a bug, and many of those bugs came from the fixes.
- [Checking the last changes](measurements/checking-the-last-changes.md). Five short runs of `c8314abe` showed no loss, wrong answer or crash in 2.3 million replies. One changed check is looser than it needs to be. The last build, `ecb0a14a`, was not run.
- [Checking the last fix](measurements/checking-the-last-fix.md). Five runs of `31baf0c3` and two of `9878d14a` on real processes showed no loss or wrong answer. At the first, two of five voters traded the lead in 7 of 150 staged cases. The second ends that, but adds a stall: a key that is altered on a leader cannot be read for as long as that leader gets no manifests.
- [Checking the new write path](measurements/checking-the-new-write-path.md). In 4.3 million commands on real clusters, no client lost an acknowledged write or got a wrong answer. But an honest copy could skip an acknowledged write after a restart, so that only the other copies kept it.
- [Checking the operators' tools](measurements/checking-the-operators-tools.md). The guide's steps passed twice on 60 nodes, with no wrong answer. Adding, retiring and rolling racks failed no request, but rolling the routers failed about 35. Five bugs were found, and the worst can overwrite a disk key.
- [Checking the tests that changed with deposits and resizes](measurements/checking-the-tests-of-deposits-and-resizes.md). One fault test had gained a wait that hid a real stop, and six smaller things were tested less. What was done about each.
- [Checking the tests that changed with one history](measurements/checking-the-tests-of-one-history.md). Few edits made a test looser. Unchanged tests lost more: 14 planted bugs that the last release caught had come to pass. A forking liar's seed also showed a real bug.
- [Checking the tests that changed with the feed and the write path](measurements/checking-the-tests-of-the-feed-and-write-path.md). No edit hides a lost write or a wrong answer, and no fault test's limit was raised. The scenarios no longer cover the way in which large clusters replicate, and four smaller things are tested less.
- [Checking the tests that changed with transactions and scale](measurements/checking-the-tests-of-transactions-and-scale.md). No edit hides a lost write. One check was weakened where the manual still promises more: snapshots and reads need not fit one order. Several others are looser than their reasons require.
- [Trying to make or lose money with transactions](measurements/checking-transactions.md). A tester who wrote none of it found no loss and no wrong answer on real clusters, and one sentence of the manual that promised too much.
- [Checking with power cuts](measurements/checking-with-power-cuts.md). The promises listed again, a record in cells under cuts that lose unsynced writes, and attempts to keep a cluster down. Nothing was lost, and no cluster stayed down. The 4 s limit and the 5 s of recovery were missed. Two records on a later build kept every promise that they judge, the 4 s included.
- [Checks that failed by chance](measurements/checks-that-failed-by-chance.md). Crowded rounds of the short scripts, and two failures that had been put down to load. Two were faults of the product, and three scripts had stopped testing their bugs.
- [A restore of cold data](measurements/cold-restore.md)
- [What one history costs in speed](measurements/cost-of-one-history.md). The realistic peak fell by 28%, with encryption and read leases included. The target was a tenth at most.
- [What the change feed costs](measurements/cost-of-the-feed.md)
- [What the fixes cost in speed](measurements/cost-of-the-fixes.md). Peaks and lone writes, before and after the fixes.
- [Every command, beside the last release](measurements/every-command-again.md). Most commands take what they took in `5afc9e75`, or up to twice that. Nothing stood out enough to mend.
- [Where the main job's time goes at `99e6cc69`](measurements/everyone-talks-to-everyone.md). On 450 nodes the product did not hold its load through a rack's loss. Machines mostly sent packets, and a prototype of cells doubled the peak.
- [Do the tests of 0.2.0's faults fail on 0.2.0?](measurements/faults-of-0.2.0.md). Each fault's test, run against the release that had it.
- [The last checks of format 8](measurements/last-checks-of-format-8.md). 43 of 10,000 new seeds failed, over half of them beside slow nodes, and none gave a client a wrong answer. Three old scripts no longer pass, for reasons that are known. A clean clone and an install from git run the demo.
- [One history and the other wrong answers, against their targets](measurements/one-history-against-its-targets.md). The protocol and the fixes were built. The target for speed was missed, some seeds fail, and honest clusters have one new way to stop.
- [Past performance](measurements/past-performance.md). Every run of 0.3.0 and earlier that the page on performance once held.
- [What each release changed, in full](measurements/past-releases.md). The long lists that the changelog sums up.
- [Past runs](measurements/past-runs.md). The manual keeps each method, and the figures of earlier builds are here.
- [Performance between the releases](measurements/performance-between-releases.md). Figures of several builds up to and after `5afc9e75`, which the manual held until the last build was measured.
- [Running the planted bugs of the store and of repair](measurements/planted-bugs-of-the-store.md). The store's tests caught all 14 of their bugs. Those of repair missed four of eight, and mending them found two faults of the product.
- [Running every planted bug](measurements/planted-bugs.md). Which checks no longer catch their bugs, and why. **Later reversed in part.** The last run caught all 527 bugs, though 2 of its 601 trials missed and 3 did not end. No one whole run has passed.
- [The promises under partitions, and with five copies](measurements/promises-under-partitions.md). The recorded load now meets cut links too. Three runs broke no promise.
- [A rack's loss on one crowded machine fails requests](measurements/rack-loss-on-one-machine.md)
- [Reading and replaying the feed](measurements/reading-and-replaying-the-feed.md). At 100,000 writes a second a record is readable within 1.5 s at p99. A restore replays 270,000 plain writes a second, but only 50,000 transfers.
- [Reading the newest code, and staging what it suggested](measurements/reading-the-newest-code.md). No acknowledged write was lost and no value was wrong in 97,752 payments and 302 snapshots under 52 faults. A payment could get another client's `TAGFULL`, which is fixed. A resent `SNAPSHOT CREATE` leaves a snapshot open.
- [What reads cost after reads across tags were rebuilt](measurements/reads-again.md). Payments are level with `5afc9e75` again. Mixed traffic is still a third below it, and the target of twice is missed by far.
- [Routers that start under load](measurements/routers-that-start-under-load.md). No request failed in 16 starts on one machine. The failures at 450 nodes came while warm routers failed requests too, so they show no fault of a start.
- [A rack's loss with real bytes](measurements/runs-with-real-bytes.md). A cell of 15 replaced a node's 15 GB within 27 s of its death, and later within 21, with no failed request. At that pace a rack of 4 TB would take five to six minutes, so **the aim of 100 s is missed.**
- [What broke at scale](measurements/scale.md). What broke with hundreds of nodes.
- [A second attacker, written from the documents alone](measurements/second-attacker.md). Test the defences with an attacker written from the documents alone, which must first beat 0.3.0.
- [New seeds after a laggard stopped applying entries on trust](measurements/seeds-after-nothing-on-trust.md)
- [New seeds with payments](measurements/seeds-with-payments.md). 2,110 new seeds of a planned 20,000. None lost a write or gave a wrong answer, and two took a needless image.
- [Seen once, and not traced](measurements/seen-once.md). Single runs that went wrong, which no test repeats. None lost a write or gave a wrong answer.
- [Each change to the write path, by itself](measurements/switches-drawn-by-the-clock.md). Separate runs differ by 20%, which hid every change. Switches that flip every 50 ms inside one run show them to within a few percent.
- [The targets since `5afc9e75`](measurements/targets-after-format-5.md). The features were built. Nearly every target for speed and scale was missed, and mixed traffic is slower than in `5afc9e75`.
- [The targets of format 8](measurements/targets-of-format-8.md). Each target of the round beside its result, what stands in the way, and the bugs that are left. Nearly every target for speed was missed, and the clearing day fails. All but one of the listed losses are closed or much reduced.
- [Tests made strict again](measurements/tests-made-strict-again.md). Some tests were loosened when cells, streams and deposits came. With their old demands back, five fail, and are kept as known issues.
- [The guide waited for a waiver that was not needed](measurements/the-guide-waited-for-a-waiver.md). The test of the operator's guide hung now and then. Its staged outage killed a node that could be empty, and an empty node does not count towards the limit on deaths.
- [The last build against the release](measurements/the-last-build-against-the-release.md). `d9361695` in turns with the release, `99e6cc69`. A cell stays near 10 ms at 130,000 a second, where the release did at 60,000, and a pool of connections is served 1.7 to 1.9 times as fast. **No target is met.** The host was busy for half of the runs, and payments gain clearly only in the quiet pair.
- [The last build, against `5afc9e75`](measurements/the-last-build.md). On aged data it serves 1.3 to 2 times as much as the release, and on data in memory 0.7 to 0.9. Both builds failed some requests under minutes of payments at peak.
- [The last build's long checks](measurements/the-last-long-checks.md). Someone who wrote none of the code ran a soak, the rolling upgrade, three installations and the fixed bugs' long scripts. Nothing was lost, and no answer was wrong. Five scripts failed on an overloaded machine, and held when they were run again.
- [The last seeds](measurements/the-last-seeds.md). Of 20,000 new seeds on the last build, 24 failed. On ten earlier builds, 94 of 65,626 did. None showed a client a wrong answer. Two showed an honest copy that went wrong, and are fixed. In a third, which is open, a copy with an altered row differs in a snapshot's id.
- [A third attacker](measurements/third-attacker.md). The same test after the second round of fixes. **It still won:** seven kinds of message raise no alert.
- [Tracing the stalls on cold data](measurements/tracing-the-stalls.md). On a quiet machine writes' p99.9 is under 5 ms at the design's rate. Stalls of 300 to 450 ms came back only on a crowded one, where the loops had no core.
- [Transactions against all that was asked of them](measurements/transfers-again.md). Every promise about answers has a test, and one bank takes 20,000 to 40,000 payments a second. The four other targets for transfers are still missed.
- [What a transfer costs](measurements/transfers.md). A transfer across tags is three entries, and costs more than the outbox did. One bank takes about 40,000 a second, and most targets are missed.
- [Two fixed seeds that failed, and then took another course](measurements/two-seeds-that-moved.md). At `0681493a` two of the simulator's fixed seeds failed. An unrelated change then shifted both, so their passing proves nothing.
- [Two tests that raced with placement](measurements/two-tests-that-raced.md). Each failed once in a whole run of the checks, because the coordinator did something legal that the test had not allowed for. One needed another set-up, and the other had found a bug.
- [Upgrading from format 5, and installing](measurements/upgrading-from-format-5.md). Someone who wrote none of the code followed the changelog, killed `5afc9e75` in mid-action, ran the fixed bugs' long scripts and installed the program. Nothing acknowledged was lost. One fixed bug had come back.
- [What the fixes cost in speed](measurements/what-the-fixes-cost.md). In a sound cluster, any loss against the last release is within the spread of our runs. One series had payments 7% lower, and a later one had them level.
- [Where requests wait, on 450 nodes](measurements/where-requests-wait.md). Busy keys set the peak, and then the slowest machines. It rose from 2.25 to 2.9 million a second. A rack's loss fails 309 requests, where it failed 6,024. Snapshots are made. **Transfers through 32 banks overload one node from 30,000 a second.**
- [Where this round's speed went](measurements/where-the-speed-went.md). Each suspect was switched off by itself. Atomic `MGET` cost the most, then reads that wait for owed writes, then two syncs in a row. Most of the loss is waiting, and not work.

## Bugs: backups

- [`backup create` exited 0 with no backup](bugs/backups/backup-exits-0-unfinished.md)
- [An incremental backup built on a base whose parts were cut short](bugs/backups/base-cut-short.md)
- [Damage to a beat that some ranges had begun keeps a standby closed](bugs/backups/begun-beat-blocks-promotion.md)
- [One missing piece kept a standby closed](bugs/backups/damaged-beat-blocks-promotion.md)
- [Searches of the archive assumed that its dates ascend](bugs/backups/dates-that-go-back.md)
- [A router that dies while it makes a snapshot can leave it open](bugs/backups/dead-router-leaves-snapshot.md)
- [Any disputed row kept a standby from following or being promoted](bugs/backups/dispute-blocks-promotion.md)
- [No backup succeeded beside payments between distant sites](bugs/backups/distant-payments-starve-backup.md)
- [A dropped recipient could read balances from later backups](bugs/backups/dropped-recipient-reads-backup.md)
- [A dropped snapshot could be read again](bugs/backups/dropped-snapshot-comes-back.md)
- [An epoch on a log that was behind brought a revoked key back](bugs/backups/epoch-restores-revoked-key.md)
- [Snapshots that were repeated in an outage blamed sound ranges](bugs/backups/first-drops-fill-window.md)
- [A follower retried an expired token for ever](bugs/backups/follower-retries-refusals.md)
- [A restore went on although a range had not closed its keys](bugs/backups/full-list-leaves-keys-open.md)
- [A full tag or a nearly full disk stopped a standby](bugs/backups/full-tag-stops-standby.md)
- [Giving up a few keys erased a standby](bugs/backups/give-up-erases-standby.md)
- [`restore --give-up` reported what it had not done](bugs/backups/give-up-reports-unchanged.md)
- [A refusal of `restore --until` looked false](bugs/backups/held-up-refusal-looks-false.md)
- [Restored ids expired before their keys were served](bugs/backups/ids-expire-in-unfinished-restore.md)
- [After an interrupted promotion, no follower went on](bugs/backups/interrupted-promotion-ends-following.md)
- [A run that woke late rewrote a finished backup](bugs/backups/late-run-rewrites-finished-backup.md)
- [A later share reported an older backup as its own](bugs/backups/later-share-reports-older-backup.md)
- [Drops of refused snapshots kept new commands from asking any range](bugs/backups/lingering-drops-fill-window.md)
- [`SNAPSHOT LIST` made open snapshots last several times as long](bugs/backups/listing-stretches-snapshots.md)
- [A bucket with Object Lock refused every backup](bugs/backups/locked-bucket-refuses-backup.md)
- [A purge with a long bound stopped a restore under a prefix](bugs/backups/long-purge-stops-restore.md)
- [A lost range with binary bounds could not be restored](bugs/backups/lost-binary-range-unrestorable.md)
- [A range that lost every copy could never be restored](bugs/backups/lost-range-ends-backups.md)
- [Many additions stopped a standby's follower](bugs/backups/many-additions-wedge-standby.md)
- [A merge during a backup let the upper range's ids expire](bugs/backups/merge-during-backup-drops-ids.md)
- [A merge could leave a restore that no one could give up](bugs/backups/merge-overfills-closed-keys.md)
- [A standby applied a beat twice after feeders went on from a mirror](bugs/backups/mirror-makes-standby-add-twice.md)
- [Damage that a promotion does not need blocked it](bugs/backups/needless-damage-blocks-promotion.md)
- [Earlier releases' backups did not demand `--allow torn`](bugs/backups/old-backup-lacks-torn-guard.md)
- [One failed request stopped a backup to S3](bugs/backups/one-s3-fault-stops-backup.md)
- [An outage of two minutes ended `standby follow`](bugs/backups/outage-ends-follower.md)
- [A planned switch trusted the feeder's date](bugs/backups/planned-switch-trusts-date.md)
- [A promotion does not stop the first cluster](bugs/backups/promotion-leaves-first-cluster-serving.md)
- [A promotion gave up all after a gap with only a warning](bugs/backups/promotion-stops-at-gap-unasked.md)
- [A restore beside a rebuild succeeded with keys missing](bugs/backups/rebuild-holes-restore.md)
- [A rebuild opened a standby, or closed a promoted range for good](bugs/backups/rebuild-opens-or-closes-standby.md)
- [A refused promotion ended following for good](bugs/backups/refused-promotion-ends-following.md)
- [A snapshot that was refused stayed open](bugs/backups/refused-snapshot-stays.md)
- [A restore dropped keys that begin `countersign:unfinished-restore`](bugs/backups/reserved-prefix-dropped.md)
- [A restore or a promotion served half of another restore](bugs/backups/restore-holds-half-a-restore.md)
- [A restore to a time lacked a whole stall of the feed](bugs/backups/restore-lacks-held-up-writes.md)
- [A restore over a slow link never ends](bugs/backups/restore-slow-link.md)
- [A restore under a prefix erased the ids there](bugs/backups/restore-under-erases-ids.md)
- [`--resume --encrypt-to` passed for a finished backup that was not encrypted](bugs/backups/resume-ignores-encryption.md)
- [A resumed restore kept rows from a damaged download](bugs/backups/resumed-restore-keeps-damaged-rows.md)
- [An S3 prefix meant something else than to other tools](bugs/backups/s3-prefix-misread.md)
- [One upload that S3 had timed out stopped a backup](bugs/backups/s3-request-timeout-stops-backup.md)
- [A slow backup lacked the ids of its moment](bugs/backups/slow-backup-lacks-ids.md)
- [Listings of a snapshot that never answered](bugs/backups/snapshot-listing-scans-old-values.md)
- [Small writes over large values stopped a node's writes under a snapshot](bugs/backups/snapshot-overwrites-stall-writes.md)
- [An open snapshot saturated nodes with many ranges](bugs/backups/snapshot-saturates-nodes.md)
- [A copy opened a snapshot under another id than its leader](bugs/backups/snapshot-under-another-id.md)
- [New snapshots made a purge begin again](bugs/backups/snapshots-restart-purge.md)
- [Regular short snapshots kept ids from expiring](bugs/backups/snapshots-stop-id-clock.md)
- [A rebuild took an old or empty heartbeat's word that a cluster was no standby](bugs/backups/stale-heartbeat-opens-standby.md)
- [A standby's `ONCE` ids expired while it waited to be promoted](bugs/backups/standby-forgets-ids.md)
- [Stopped backups ended a running one's snapshot](bugs/backups/stopped-backups-evict-running-one.md)
- [After a clean stop of every router, no backup could be taken](bugs/backups/stopped-routers-stop-backups.md)
- [A snapshot outlived its time for good](bugs/backups/tick-starves-sweep.md)
- [The guard against torn transactions missed deletes, standbys and backups](bugs/backups/torn-guard-misses-transactions.md)
- [`backup verify` failed an unsigned backup at a store that answers 403](bugs/backups/verify-fails-unsigned-backup.md)
- [`backup verify` could not tell whether a spare manifest should be there](bugs/backups/verify-misjudges-missing-spare.md)
- [`verify` passed a backup whose signature was damaged](bugs/backups/verify-skips-signature.md)
- [`backup verify` passed a damaged spare manifest](bugs/backups/verify-skips-spare.md)

## Bugs: checks

- [Three drills tested less than they seemed to](bugs/checks/drills-avoid-a-wait-and-a-deadline.md)
- [Three more drills failed on sound clusters](bugs/checks/drills-fail-on-new-or-wide-clusters.md)
- [Drills failed on sound clusters with sites or a feeder](bugs/checks/drills-fail-on-sound-clusters.md)
- [Three drills depended on the pace of the log](bugs/checks/drills-on-a-slow-log.md)
- [The drill `funnel` failed a sound cluster after moves that do not lean](bugs/checks/funnel-fails-after-moves-that-do-not-lean.md)
- [A heartbeat could spoil the staging of a dropped write](bugs/checks/heartbeat-reveals-staged-old-disk.md)
- [An interrupted drill left a range waiting for operators](bugs/checks/interrupted-drill-stops-range.md)
- [Two checks of the simulator failed a correct cluster](bugs/checks/isolation-beside-a-slow-disk.md)
- [One gap turned off a seed's checks of the feed](bugs/checks/one-gap-blinds-feed-checks.md)
- [The drill `redirect` blamed a router for asking a new copy](bugs/checks/redirect-to-a-new-copy.md)
- [The feed's check took a ruling on a lock for a second write](bugs/checks/ruled-lock-passes-for-a-second-write.md)
- [Tests on real processes that raced their own set-up](bugs/checks/tests-that-raced.md)

## Bugs: clients

- [An `EXEC` that a change of rights aborted kept its watches, and was not logged](bugs/clients/aborted-exec-keeps-its-watches.md)
- [Behind `TAGFULL`, a delete overtook an aborted transaction](bugs/clients/aborted-exec-lets-delete-pass.md)
- [A transaction that a new password had aborted was repeated without its `WATCH`](bugs/clients/aborted-exec-loses-watch.md)
- [A power cut could lose the lines of writes that took effect](bugs/clients/access-log-not-synced.md)
- [A batch of writes ran twice](bugs/clients/batch-applied-twice.md)
- [Brief refusals jammed a very long pipeline of go-redis](bugs/clients/brief-refusals-jam-go-redis.md)
- [A bulk load floods a router's slow link](bugs/clients/bulk-load-floods-router-link.md)
- [Some hundred bulk loads stalled a router's line](bugs/clients/bulk-loads-stall-the-line.md)
- [Connections were closed as strangers' with replies owed](bugs/clients/busy-connection-closed-as-stranger.md)
- [After an outage, a connection that filled its link was refused for good](bugs/clients/busy-connection-refused-for-good.md)
- [A repeat that was changed, or had others behind it, ran without its `WATCH`](bugs/clients/changed-exec-loses-watch.md)
- [The access log said `UNKNOWN` for the writes of a connection that had closed](bugs/clients/closed-connection-logs-unknown.md)
- [A sound log gave a closed connection's writes the outcome `NOLOG`](bugs/clients/closed-write-logged-as-nolog.md)
- [A reader could stall a router, or fill its memory](bugs/clients/config-get-stalls-router.md)
- [Each DEL across tags took a round trip of its own](bugs/clients/cross-tag-deletes-serialize.md)
- [Near a slow log's capacity, writes got `NOLOG`](bugs/clients/crowded-log-gets-nolog.md)
- [A stall of 0.3 s failed writes beside a crowded log](bugs/clients/crowded-log-has-no-slack.md)
- [A router's past date failed other routers' writes](bugs/clients/dates-decide-writes.md)
- [Declined postings behind one duplicate failed the pipeline](bugs/clients/declines-after-duplicate-fail-pipeline.md)
- [Commands of a pipeline were answered late, or refused for their size](bugs/clients/deep-pipeline-late-in-outage.md)
- [Deep pipelines and large counts ran out of time in a healthy cluster](bugs/clients/deep-pipeline-refused.md)
- [A range that was down made a busy one forget its replies](bugs/clients/down-range-sheds-replies.md)
- [One duplicate failed most of an add-only user's pipeline](bugs/clients/duplicate-record-fails-bulk-load.md)
- [The embedded client refused a burst after a second](bugs/clients/embedded-burst-refused.md)
- [An emptied tag went on giving TAGFULL](bugs/clients/emptied-tag-stays-full.md)
- [A repeat that wrote nothing ran without its `WATCH`](bugs/clients/empty-exec-loses-watch.md)
- [A descending page of an empty span found no range](bugs/clients/empty-page-finds-no-range.md)
- [The example ledger and its manual were wrong in places](bugs/clients/example-ledger-and-its-manual.md)
- [redis-rs takes an aborted transaction for done, after a read has failed under `WATCH`](bugs/clients/failed-read-leaves-watch.md)
- [A WATCH that was left behind spoiled a pooled connection for good](bugs/clients/failed-read-spoils-node-pool.md)
- [The feed lacked pipelined `SET`s of one key](bugs/clients/feed-lacks-replaced-sets.md)
- [One full follower failed a router's writes](bugs/clients/full-follower-blocks-renumbering.md)
- [A payment that had been made got `TAGFULL` when it was repeated](bugs/clients/full-tag-refuses-repeat.md)
- [Replies that a stuck read had held up made go-redis resend](bugs/clients/held-replies-make-go-redis-resend.md)
- [Other replies behind a stuck read still made go-redis resend](bugs/clients/held-replies-still-make-go-redis-resend.md)
- [A router whose disk hung accepted no new clients](bugs/clients/hung-disk-shuts-out-new-clients.md)
- [A rename that hung stopped a router from accepting clients](bugs/clients/hung-rename-stops-router.md)
- [A transaction of 2,601 keys was refused for naming over 5,000](bugs/clients/ids-count-as-keys-across-tags.md)
- [Ids ended early after `keep_once` was cut](bugs/clients/ids-end-early-after-cut.md)
- [A write got the `TAGFULL` of another that it had been joined with](bugs/clients/joined-commands-share-a-failure.md)
- [Followers that lacked a router's new key got an honest leader reported](bugs/clients/lagging-followers-blame-leader.md)
- [A write at the end of a deep pipeline made go-redis resend it](bugs/clients/last-write-makes-go-redis-resend.md)
- [A transaction's late large reply made redis-py with asyncio resend it](bugs/clients/late-exec-reply-makes-asyncio-resend.md)
- [A late GETDEL lost its values](bugs/clients/late-getdel-loses-values.md). The cure for a late `EXEC` dropped replies that were the only copy of what they held. No release had it.
- [Late refusals and small replies made go-redis resend writes](bugs/clients/late-replies-make-go-redis-resend.md)
- [A late large reply made redis-py with asyncio resend a write](bugs/clients/late-reply-makes-asyncio-resend.md)
- [The example ledger made a debit whose credit it could never post](bugs/clients/ledger-long-id-strands-credit.md)
- [After a failover, a `Lock` waited behind the reads that waited for it](bugs/clients/lock-waits-for-its-own-waiters.md)
- [One logged delete of many keys stalled a router's thread](bugs/clients/logged-delete-stalls-router.md)
- [`MGET`, `EXISTS` and `DEL` of over 5,000 keys of one tag were refused](bugs/clients/long-delete-in-one-tag-refused.md)
- [One command with long keys got others' writes refused by a slow log](bugs/clients/long-keys-fail-slow-log.md)
- [A long tag stopped another user's `SCAN`](bugs/clients/long-tag-stops-others-scan.md)
- [A burst of refusals with long keys filled the access log's disk](bugs/clients/many-refusals-fill-log.md)
- [A range that kept absorbing its neighbours never ticked](bugs/clients/merges-stop-id-clock.md)
- [A transaction with no `WATCH` got nil, which redis-rs took for success](bugs/clients/nil-drops-innocent-transaction.md)
- [A write overtook one that got NOLOG](bugs/clients/nolog-leaves-a-gap.md)
- [Two kinds of pipeline hid a failed `EXEC` from its repeat](bugs/clients/odd-pipeline-loses-watch.md)
- [A refusal that had long ended held the next one's replies](bugs/clients/old-refusal-holds-replies.md)
- [A range forgot the router that had run longest](bugs/clients/old-router-forgotten.md)
- [A sound access log was blamed for an outage](bugs/clients/outage-gets-nolog.md)
- [After an outage, a long pipeline hung on its own refusals](bugs/clients/outage-hangs-long-pipeline.md)
- [A long pipeline of transactions hung after a short outage](bugs/clients/outage-hangs-pipeline-of-transactions.md)
- [A watched `EXEC` that failed for overload swallowed the replies behind it](bugs/clients/overloaded-exec-swallows-replies.md)
- [A follower gave no disclaimer for a write that it was about to forget](bugs/clients/past-wrong-date-fails-writes.md)
- [A write took effect with some of its keys missing from the access log](bugs/clients/paused-log-loses-writes.md)
- [Payments between distant sites starved reads of a busy balance](bugs/clients/payments-starve-reads.md)
- [A pipeline of commands that cross ranges was refused in an idle cluster](bugs/clients/pipeline-of-purges-refused.md)
- [Pipelined deletes removed keys that were never logged](bugs/clients/pipelined-delete-unlogged.md)
- [A watched transaction that only reads runs unguarded at its third repeat](bugs/clients/pipelined-watch-ends-aborts.md)
- [COMMAND in a full transaction stalled a router](bugs/clients/queued-command-stalls-router.md)
- [A pipeline that read each key before and after writing it was refused](bugs/clients/read-back-pipeline-refused.md)
- [A read-only user kept a router short of memory for good](bugs/clients/reader-holds-router-memory-for-good.md)
- [A reader's key reached routers' sessions, and the feed's stamps](bugs/clients/readers-key-reaches-sessions.md)
- [A busy redis-py's large reads were refused for good](bugs/clients/redis-py-large-read-refused-for-good.md)
- [A few refused requests filled the access log's disk](bugs/clients/refusal-floods-log.md)
- [A burst of refusals got others' writes refused on a slow log](bugs/clients/refusals-fail-slow-log.md)
- [An `EXEC` that was answered in part ignored its changed watch](bugs/clients/refused-exec-ignores-changed-watch.md)
- [A failed WATCH was forgotten, or never let go](bugs/clients/refused-watch-forgotten.md)
- [A refused WATCH aborted a pooled connection's next transaction](bugs/clients/refused-watch-spoils-pool.md)
- [A removed user went on reading new values](bugs/clients/removed-user-reads-later-writes.md)
- [A write could run twice under a new number](bugs/clients/renumbered-write.md)
- [A repeat of a write that had been made got `ERR` or `DISKFULL`](bugs/clients/repeat-across-tags-gets-err.md)
- [A repeat was refused if its transaction had watches or other writes](bugs/clients/repeat-beside-other-writes-refused.md)
- [A repeat still got `ERR` if its transaction also had a read](bugs/clients/repeat-beside-read-gets-err.md)
- [A `SCAN` that repeated `MATCH` stalled a router's thread](bugs/clients/repeated-match-stalls-router.md)
- [A repeated refusal got an honest leader reported](bugs/clients/repeated-refusal-blames-leader.md)
- [A transaction that was sent again ran without its `WATCH`](bugs/clients/resent-exec-loses-watch.md)
- [A stopping router exited with replies unsent](bugs/clients/router-exits-before-replies-are-fetched.md)
- [A router took gigabytes beyond its bound on memory](bugs/clients/router-memory-goes-uncounted.md)
- [A user who may write could still spell out others' tags with `SCAN`](bugs/clients/scan-counts-spell-others-tags.md)
- [`SCAN` let a user with a `{*}` prefix spell out other keys' names](bugs/clients/scan-reveals-others-keys.md)
- [The example settlement account lost a posting with a fractional date](bugs/clients/settlement-float-date.md)
- [A snapshot that was made was answered "nothing was written"](bugs/clients/shed-snapshot-stays-open.md)
- [A late `EXEC` got `UNKNOWN` after the writes behind it had run](bugs/clients/shed-write-is-overtaken.md)
- [A router that ran short of memory skipped a value twice](bugs/clients/short-memory-swallows-commands.md)
- [A short pipeline of slow listings was answered late, and a deep one of logged transactions refused](bugs/clients/short-pipeline-answered-late.md)
- [A users file that was cut short widened rights](bugs/clients/short-users-file-widens-rights.md)
- [A router's stop took half a second's pause for the end of a pipeline](bugs/clients/sigterm-cuts-asyncio-pipeline.md)
- [A stop cut a pipeline whose first piece was short](bugs/clients/sigterm-cuts-pipeline-with-short-head.md)
- [A stop dated a whole pipeline by its deferred head](bugs/clients/sigterm-dates-pipeline-by-deferred-head.md)
- [A client that wrote before it read lost its replies](bugs/clients/sigterm-drops-pipelines-replies.md)
- [A stop left a deferred payment too little time](bugs/clients/sigterm-leaves-payment-no-time.md)
- [A router's stop ended after 5 s, with replies still owed](bugs/clients/sigterm-outruns-pipeline.md)
- [A router's stop reset a busy client's connection, with a reply unread](bugs/clients/sigterm-resets-unread-replies.md)
- [A log that was read slowly stalled all of a router's clients](bugs/clients/slow-log-stalls-router.md)
- [Beside bulk loads on a slow log, a short pipeline is answered late](bugs/clients/slow-log-starves-short-pipeline.md)
- [A slow `SNAPSHOT` at the end of a slow pipeline could have its writes resent](bugs/clients/snapshot-ends-slow-pipeline.md)
- [A log that no one read hung the router](bugs/clients/stalled-log-hangs-router.md)
- [A stop closed connections in the middle of a transaction](bugs/clients/stop-closes-within-transaction.md)
- [A stop cut the slow pipeline of a go-redis 9 that gave no name](bugs/clients/stop-cuts-nameless-go-redis.md)
- [A stop cut a slow pipeline of go-redis](bugs/clients/stop-cuts-slow-go-redis-pipeline.md)
- [A stop took half a TLS record for the end of a pipeline](bugs/clients/stop-cuts-within-tls-record.md)
- [A stopping router refused a shared connection's commands for five minutes](bugs/clients/stop-never-ends-for-shared-connection.md)
- [A stop refused a client with a forgotten `WATCH` for 9 s](bugs/clients/stop-refuses-client-with-forgotten-watch.md)
- [A stop refused a nameless ioredis 6 for five minutes](bugs/clients/stop-refuses-nameless-ioredis.md)
- [A stop held a reply past its client's timeout](bugs/clients/stop-times-out-pipeline-on-slow-link.md)
- [A stopping router ignored a user's removal](bugs/clients/stopping-router-ignores-removal.md)
- [In a long pipeline a delete still overtook a write that got TAGFULL](bugs/clients/tagfull-overtaken-in-long-pipeline.md)
- [A write overtook one that got DISKFULL, TAGFULL or DISPUTED](bugs/clients/tagfull-overtaken.md)
- [`TAGFULL` outlasted both of its cures](bugs/clients/tagfull-sticks.md)
- [Over TLS, a stop ran writes that their clients had given up](bugs/clients/tls-stop-runs-abandoned-write.md)
- [Writes overtook one that had failed](bugs/clients/tryagain-leaves-a-gap.md)
- [Two reads made two payments wait for each other](bugs/clients/two-reads-deadlock-payments.md)
- [An unfinished count showed where other users' keys lie](bugs/clients/unfinished-count-places-others-keys.md)
- [A purge that got UNKNOWN deleted later writes](bugs/clients/unknown-delrange-lands-late.md)
- [An `UNKNOWN` write across tags landed after the connection's next write](bugs/clients/unknown-write-lands-after-next.md)
- [A move aborted a transaction for no reason](bugs/clients/watch-lost-in-move.md)
- [A read of several tags was limited by what their range held](bugs/clients/wide-read-limited-by-range.md)
- [A write behind a slow `SNAPSHOT` ran after its client had gone](bugs/clients/write-behind-slow-snapshot-runs-late.md)
- [Three small faults of a session](bugs/clients/write-once-refusal-unlogged.md)
- [A wrong date starved payments or listings](bugs/clients/wrong-date-starves-payments.md)

## Bugs: command log

- [A backlog kept purges and users out of the audit, while `health` was ok](bugs/command-log/backlog-hides-records.md)
- [An honest coordinator signed too large a batch, and never balanced](bugs/command-log/balance-batch-too-large.md)
- [A coordinator that ordered repairs as fast as it could was dismissed](bugs/command-log/busy-coordinator-dismissed.md)
- [A clean stop proved nothing after two approvers were replaced](bugs/command-log/clean-stop-unproved-after-new-approvers.md)
- [A node that had lost a small file was named in `flood`](bugs/command-log/damaged-file-gets-flood.md)
- [A process that only the approvers told of another went on voting](bugs/command-log/displaced-by-approvers-goes-on.md)
- [A revoked approver's share blocked every later draw](bugs/command-log/draw-stuck-after-revoke.md)
- [An approver that caught up reported drift](bugs/command-log/drift-after-catching-up.md)
- [What a dropped key had signed looked forged](bugs/command-log/dropped-keys-look-forged.md)
- [An approver on an empty disk stays at block 0 if two others' keys were replaced first](bugs/command-log/empty-approver-misses-new-keys.md)
- [For a day after a hold, a coordinator could send repairs outside their windows](bugs/command-log/ended-hold-lets-coordinator-leave-window.md)
- [An epoch was drafted on an empty log, beside an approver that had all of it](bugs/command-log/epoch-draft-drops-whole-log.md)
- [An epoch was drafted although no node had answered](bugs/command-log/epoch-drafted-unheard.md)
- [After an epoch, the map lacked ranges for good](bugs/command-log/epoch-forgets-split-ranges.md)
- [An epoch let a merge remove a boundary that operators chose](bugs/command-log/epoch-frees-operators-boundary.md)
- [An epoch on a log with no block could not be signed](bugs/command-log/epoch-from-the-genesis.md)
- [An epoch that replaced all four approvers stopped the log for good](bugs/command-log/epoch-of-four-dead-end.md)
- [An epoch retired a node that was still serving](bugs/command-log/epoch-retires-a-serving-node.md)
- [An epoch gave out range ids again, and nodes erased saved keys](bugs/command-log/epoch-reuses-range-ids.md)
- [After an epoch, a range waited for `draft vouch` with every voter up](bugs/command-log/epoch-strands-lone-step.md)
- [After an epoch, a merge took the keys of a range that the map had forgotten](bugs/command-log/epoch-voids-splits-wrong-answers.md)
- [After an epoch that kept a discarded change of operators, `audit` failed for good](bugs/command-log/epoch-with-new-operator-fails-audit.md)
- [False entries in a block beyond a gap raised no alert](bugs/command-log/false-entries-beyond-a-gap.md)
- [False testimony, repeats and outdated commands raised no alert](bugs/command-log/false-testimony-unreported.md)
- [Both sides of a fork gave one id to different ranges](bugs/command-log/fork-gives-one-id-twice.md)
- [After a fork with two splits, a range's keys were not served](bugs/command-log/fork-with-two-splits-hides-keys.md)
- [After a power cut in mid-merge, a range served nothing without approvers](bugs/command-log/frozen-range-needs-approvers.md)
- [After an outage of two approvers, a slow date halted the log for as long again](bugs/command-log/halt-after-outage-with-slow-date.md)
- [A wrong date at an approver's start prolonged a maintenance hold, or ended it](bugs/command-log/hold-outlives-wrong-date.md)
- [A voter that misses a move's step takes an image if an approver's key was replaced meanwhile](bugs/command-log/image-after-a-replaced-approver.md)
- [The text of an invented alert named no approver](bugs/command-log/invented-alert-names-no-one.md)
- [Messages about things that do not exist raised no alert](bugs/command-log/invented-things-unreported.md)
- [A node that had missed an epoch for a day stayed dead](bugs/command-log/lapsed-epoch-strands-node.md)
- [Late approvers of a new cluster recorded no start of a node](bugs/command-log/late-approvers-record-no-new-node.md)
- [An epoch on a lone approver's log could be signed, and never submitted](bugs/command-log/lone-approver-epoch-refused.md)
- [After years of maintenance holds, no map could be opened again](bugs/command-log/many-holds-break-maps.md)
- [A map that an epoch had left wrong got honest nodes accused](bugs/command-log/mistaken-map-accuses-honest-image.md)
- [An observer's key could raise critical accusations](bugs/command-log/observer-accuses-approvers.md)
- [An empty router with an old charter file takes a rival log](bugs/command-log/old-charter-file-takes-rival-log.md)
- [One approver can make `audit` fail, and slow a newcomer's replay](bugs/command-log/one-approver-fails-audit.md)
- [An approver that had been paused disputed honest testimony](bugs/command-log/pause-counts-as-hearing.md)
- [Removed operators' keys and one approver captured a starting router](bugs/command-log/removed-operators-capture-new-router.md)
- [Replaced batches hid the report of a flood](bugs/command-log/replaced-batches-hide-flood.md)
- [Ordinary restarts raised `late-statement` against honest nodes](bugs/command-log/restart-raises-late-statement.md)
- [Restarts amid purges had a node accused of `flood`](bugs/command-log/restarts-during-purges-flood.md)
- [Former keys filled the charter, and then no key could be revoked](bugs/command-log/rotations-fill-charter.md)
- [With the approvers down, a router that started got no map](bugs/command-log/router-needs-nodes-at-one-block.md)
- [A stalled log got an honest coordinator reported](bugs/command-log/stalled-log-blames-coordinator.md)
- [Three approvers on empty disks began the log again, and `audit` passed it](bugs/command-log/three-empty-approvers-restart-log.md)
- [Three approvers on old disks forked the log](bugs/command-log/three-old-approvers-fork-log.md)
- [After a fork, `audit --verify` called a true export a violation](bugs/command-log/true-export-fails-after-fork.md)
- [An epoch that was signed and never submitted stayed usable](bugs/command-log/unsubmitted-epoch-stays-usable.md)

## Bugs: disks

- [Each amendment took nodes further past `--memory`](bugs/disks/amendments-take-node-past-memory.md)
- [A range is not repaired when one voter dies and another has its rows on a bad sector](bugs/disks/bad-sector-beside-lost-voter.md)
- [One bad sector held up the repair of another node's copies](bugs/disks/bad-sector-blocks-repair.md)
- [One unreadable sector kept a node restarting for ever](bugs/disks/bad-sector-never-repaired.md)
- [A node filled its own small disk for good](bugs/disks/churn-wedges-small-disk.md)
- [Each copy kept memory in the size of its largest command](bugs/disks/copies-keep-tables.md)
- [Deletes of cold, large values took a node to twice its memory](bugs/disks/delete-memory.md)
- [Deletes waited a minute on a disk that was just short of full](bugs/disks/deletes-wait-just-short-of-full.md)
- [A file system that reports no size took no write](bugs/disks/disk-without-size-stalls.md)
- [An empty copy on a full disk erased another range's rows](bugs/disks/full-empty-copy-erases-neighbour.md)
- [The node that filled first never applied the deletes](bugs/disks/full-node-never-purges.md)
- [Deletes freed nothing once another file had filled the disk](bugs/disks/full-node-stays-full.md)
- [A full voter cannot stand in for one that fails](bugs/disks/full-voter-cannot-stand-in.md)
- [Deletes freed nothing after another file had taken most of the reserve](bugs/disks/growing-file-keeps-node-full.md)
- [A sector that could be read again still counted as bad](bugs/disks/healed-sector-blocks-restarts.md)
- [A bad sector that came back as zeros stopped counting](bugs/disks/healed-sector-hides-damage.md)
- [Large deletes that freed nothing used up a full disk's reserve](bugs/disks/idle-deletes-use-up-reserve.md)
- [An idle node with real data never noticed that its log had hung](bugs/disks/idle-hung-disk-with-data.md)
- [A refill near the margin began again without end](bugs/disks/image-restarts-near-full.md)
- [Commands of 7 MiB take a node of 128 MiB past its setting](bugs/disks/large-commands-memory.md)
- [Long keys take a node past its `--memory`](bugs/disks/long-keys-memory.md)
- [A node whose memory was lowered passes it as it replays its log](bugs/disks/long-log-memory.md)
- [A lost page of replies kept a node from starting](bugs/disks/lost-page-stops-a-start.md)
- [Large deletes came faster than a full disk could drop them](bugs/disks/many-deletes-outrun-merges.md)
- [A start with 36,000 copies on a node took up to minutes](bugs/disks/many-ranges-start-slowly.md)
- [A range stopped when its followers' memory was cut during an outage](bugs/disks/memory-cut-in-outage.md)
- [A small node passes its memory while it catches up](bugs/disks/memory-while-catching-up.md). A copy that catches up beside a dead voter hoards up to 12 MiB of entries, and each checkpoint saves them as one row. A node of 128 MiB reached 163.
- [More memory unpacked the tables, and filled every disk](bugs/disks/more-memory-fills-disks.md)
- [A file under the old key returns after a conversion](bugs/disks/old-key-returns-after-conversion.md)
- [Reads that worked hid one that hung](bugs/disks/one-table-hangs.md)
- [Rows that shorter ones replaced kept their space](bugs/disks/overwritten-space.md)
- [A follower with far less room falls behind large deletes, and cannot catch up](bugs/disks/paced-follower-left-behind.md)
- [Read errors that passed made nodes throw sound tables away](bugs/disks/passing-read-errors.md)
- [Many small purges swelled the manifest](bugs/disks/purge-pieces-memory.md)
- [Remembered replies took a repairing node far past its memory](bugs/disks/repair-memory-old-replies.md)
- [A list's repeated write overwrote bytes that its index might name](bugs/disks/repeated-list-write.md)
- [A leader whose disk read slowly went on leading](bugs/disks/slow-reads-keep-leader.md)
- [A lost or old store passed for a sound disk](bugs/disks/store-folder-lost.md)
- [A leader whose checkpoint hung refused writes for good](bugs/disks/store-sync-hangs.md)
- [Long keys took a node to 231 MiB of 128](bugs/disks/threads-keep-freed-memory.md)
- [Transactions that only deleted or read used up a full disk's reserve](bugs/disks/transactions-use-up-the-reserve.md)
- [A table that an earlier release wrote out of order stops its node for good](bugs/disks/unsorted-table-stops-node.md)
- [Salvaging a table that was out of order lost other ranges' rows](bugs/disks/unsorted-tables-lose-other-ranges.md)
- [A bulk load left small disks full for good](bugs/disks/writes-use-up-reserve.md)
- [A sector of filters that came back as zeros was never salvaged](bugs/disks/zeroed-sector-never-salvaged.md)

## Bugs: disputes

- [A restart or a merge forgot that a copy had been found wrong](bugs/disputes/accusation-forgotten.md)
- [An altered balance escaped every comparison](bugs/disputes/altered-lookup-escapes-comparisons.md)
- [A value that was altered in the leader's cache made its key unreadable](bugs/disputes/cached-row-altered.md)
- [One cut link made a copy the "only" source](bugs/disputes/cut-makes-single-source.md)
- [Damage before a split left the upper half trusted](bugs/disputes/damaged-before-split.md)
- [A drain that waited for a settlement gave no reason](bugs/disputes/disputed-drain-gives-no-reason.md)
- [An image past a split deleted a version of a disputed row](bugs/disputes/disputed-version-lost-in-split.md)
- [A disputed version was lost with its node](bugs/disputes/disputed-version-lost.md)
- [`disputes` and a settlement passed what they had not checked](bugs/disputes/disputes-passes-unheard-nodes.md)
- [A retirement took a disputed version from a node that had been repaired around](bugs/disputes/drain-retires-disputed-version.md)
- [A drain took the only right version of a disputed row](bugs/disputes/drain-takes-disputed-version.md)
- [Two wrong copies outvoted three sound ones](bugs/disputes/erased-pair-outvotes-five.md)
- [One flipped bit of a key left a copy that no image could mend](bugs/disputes/flipped-key-never-mended.md)
- [A key that flipped before its write was applied made the node panic later](bugs/disputes/flipped-key-stops-node.md)
- [A settlement that had partly ended could not be confirmed while a node was down](bugs/disputes/settle-again-needs-every-node.md)
- [`submit` called a settlement done when its holders fell silent](bugs/disputes/settle-claims-success.md)
- [A dispute could not be settled through a copy with no version](bugs/disputes/settle-misses-leader.md)
- [A suggested settlement left keys locked for good](bugs/disputes/settled-holder-leaves-keys-locked.md)
- [A suggested settlement made a snapshot show a later write](bugs/disputes/settled-old-value-shows-later-write.md)
- [A node that missed a settlement kept its version for good](bugs/disputes/settled-version-blocks-erasure.md)
- [A lying leader could use a settlement twice](bugs/disputes/settlement-used-twice.md)
- [One copy's altered value was served](bugs/disputes/single-source-altered.md)
- [A snapshot during a dispute parted a range's clocks](bugs/disputes/snapshot-parts-clocks.md)
- [A split made a sound copy lose a vote](bugs/disputes/split-copies-disputed-list.md)
- [After a split, `disputes` invented the version "absent"](bugs/disputes/split-shows-absent-version.md)
- [A key that was wrong on the leader waited for its whole range to be hashed](bugs/disputes/wrong-leader-holds-its-key.md)

## Bugs: feed

- [A busy beat of small writes lost records with no gap](bugs/feed/busy-beat-loses-records.md)
- [Consumers grew a feeder by gigabytes, or never passed a long beat](bugs/feed/consumers-outgrow-feeder.md)
- [Consumers skipped records unawares, in three ways](bugs/feed/consumers-skip-records.md)
- [One damaged file stopped an archive for good](bugs/feed/damaged-order-stops-archive.md)
- [Feeders with users of their own could not share a folder](bugs/feed/feeders-cannot-share-folder.md)
- [`status` and `health` knew nothing of feeders](bugs/feed/feeders-not-watched.md)
- [Feeders and spares that never went on](bugs/feed/feeders-that-never-go-on.md)
- [A copy that crashes and then takes an image lacks its last entry's record](bugs/feed/image-drops-last-record.md)
- [The lag read seconds when it was a minute, and `health` knew of no gap](bugs/feed/lag-and-gaps-unseen.md)
- [A range that had absorbed hundreds lost records in every beat](bugs/feed/merged-range-loses-records.md)
- [Mirrors still passed for the archive, and others' ids for its own](bugs/feed/mirrors-pass-for-the-archive.md)
- [A false stamp from an earlier release still stopped the feed](bugs/feed/old-false-stamp-stops-feed.md)
- [An outage gave a gap for records that every node had](bugs/feed/outage-gives-false-gap.md)
- [A user was shown a wider `DELRANGE` than had run](bugs/feed/purge-shown-too-wide.md)
- [A range went back after two lost disks, and the feed had no gap](bugs/feed/range-goes-back-with-no-gap.md)
- [A restart just after a vouch hid the loss from the feed](bugs/feed/restart-forgets-doubt.md)
- [Retired nodes erased records that were not archived](bugs/feed/retirement-erases-records.md)
- [A settlement undid half of a payment in the feed](bugs/feed/ruling-undoes-payment.md)
- [A second archive took records from the real one](bugs/feed/second-archive-takes-records.md)
- [An `XRANGE` on a spare feeder lacked its last beat](bugs/feed/spare-cuts-xrange-short.md)
- [A spare on a current mirror took the feed during a pause](bugs/feed/waiting-spare-takes-feed.md)

## Bugs: links

- [Running processes did not outlast an outage of DNS](bugs/links/dns-outage-stops-running-router.md)
- [A crowd of silent connections kept operators out](bugs/links/idle-crowd-keeps-members-out.md)
- [A chain that no client could use replaced a good one](bugs/links/joined-chain-loses-intermediate.md)
- [A restart during a cut raised `key-shared`](bugs/links/late-bytes-raise-key-shared.md)
- [A burst of TLS clients let almost none log in](bugs/links/login-storm-livelock.md)
- [The check of a certificate chain refused good ones, and passed bad ones](bugs/links/pss-chain-refused.md)
- [A renewal without its intermediate replaced a good certificate](bugs/links/renewal-drops-intermediate.md)
- [A renewal for another host, or with RSA-PSS over SHA-1, replaced a good certificate](bugs/links/renewal-for-other-hosts.md)
- [Renewals of a certificate with only a common name were misjudged](bugs/links/renewal-misjudges-common-name.md)
- [A renewal was taken for hosts that clients would not match with it](bugs/links/renewal-misjudges-hosts.md)
- [A node's key could make a turn take 53 ms, with notes for a copy that is not there](bugs/links/stray-notes-make-a-long-turn.md)
- [Three kinds of unusable certificate replaced a good one](bugs/links/unusable-leaf-accepted.md)

## Bugs: operators

- [A process never said that it was ready on an abstract socket](bugs/operators/abstract-notify-socket.md)
- [A reporter's wrong date hid its alert](bugs/operators/alert-dated-by-reporter.md)
- [An alert that had been shown was gone after a restart](bugs/operators/alert-lost-in-restart.md)
- [New approvers knew nothing of earlier alerts](bugs/operators/alerts-lost-with-disks.md)
- [Past 256 alerts of a kind, new ones were hidden](bugs/operators/alerts-past-256-hidden.md)
- [One `draft apply` of four new approvers lost the command log's history](bugs/operators/apply-of-new-approvers-loses-log.md)
- [The audit of a member omitted how it got its rights](bugs/operators/audit-of-member-omits-its-rights.md)
- [`can-stop` counted on a node with a bad sector](bugs/operators/can-stop-counts-bad-sector.md)
- [`can-stop` counted on a router that reached no node](bugs/operators/can-stop-counts-cut-off-router.md)
- [`can-stop` counted a router that had just hung](bugs/operators/can-stop-counts-hung-router.md)
- [`can-stop` overlooked cut links among approvers and from routers](bugs/operators/can-stop-ignores-cuts.md)
- [`can-stop` called a node safe to stop with two approvers and no coordinator](bugs/operators/can-stop-ignores-other-roles.md)
- [After an epoch the console's search lacked its history for 30 s](bugs/operators/console-history-after-epoch.md)
- [Two hung approvers made the console blame itself](bugs/operators/console-hung-approvers.md)
- [The console drew a key's spaces as one](bugs/operators/console-key-spaces.md)
- [The console made a file that was named after a password](bugs/operators/console-makes-password-a-file.md)
- [The console said more of a repair than it knew](bugs/operators/console-says-too-much.md)
- [The console said untrue things](bugs/operators/console-says-untrue-things.md)
- [Nodes in containers pinned themselves to one core](bugs/operators/containers-share-one-core.md)
- [`dev` never said that a resumed standby was ready](bugs/operators/dev-never-ready-for-a-standby.md)
- [`draft` gave up on approvers that were starting](bugs/operators/draft-beats-starting-approver.md)
- [An approver that caught up accused a new key of the old key's offence](bugs/operators/ended-alert-comes-back.md)
- [Tools overlooked an epoch that went on from an empty log](bugs/operators/epoch-at-genesis-misleads-tools.md)
- [With sites, every epoch needed `--allow undo`](bugs/operators/epoch-with-sites-needs-allow-undo.md)
- [An export replaced an earlier file](bugs/operators/export-replaces-file.md)
- [`audit --exposure` gave impossible figures](bugs/operators/exposure-ignores-sites.md)
- [A settlement whose `submit` failed took effect after its withdrawal](bugs/operators/failed-settlement-outlives-withdrawal.md)
- [A feeder's users were not in the audit](bugs/operators/feeders-users-go-unaudited.md)
- [`charter --fetch` kept an amendment that the log had refused](bugs/operators/fetch-keeps-refused-amendment.md)
- [The first step of a rotation waited for nothing](bugs/operators/first-step-waits-for-nothing.md)
- [A full access log was paged as an accusation](bugs/operators/full-log-called-accusation.md)
- [A key that was given in place of its file was printed](bugs/operators/key-as-argument-printed.md)
- [`health` said ok about a router that had trouble with its files](bugs/operators/long-reload-error-hides-router.md)
- [A command whose result was lost exited with 0](bugs/operators/lost-output-exits-0.md)
- [A new accusation was shown as ended](bugs/operators/new-accusation-shown-as-ended.md)
- [`health` blamed a silent node while every node ran](bugs/operators/new-keys-blame-silent-node.md)
- [An observer's key can keep the lease of `roll`](bugs/operators/observer-keeps-roll-lease.md)
- [An old inventory with one more operator lowered the signatures needed](bugs/operators/old-inventory-lowers-signatures-needed.md)
- [An old inventory brought back a removed operator](bugs/operators/old-inventory-readmits-removed-operator.md)
- [An old inventory retired the last feeder](bugs/operators/old-inventory-retires-last-feeder.md)
- [An alert called a range's last copy safe, and advised revoking it](bugs/operators/one-source-alert-says-safe.md)
- [A password that was given in place of its file was printed](bugs/operators/password-as-argument-printed.md)
- [The console overstated a repair of overwritten data](bugs/operators/repair-overstated.md)
- [An alert lost the key on which copies differed](bugs/operators/repeat-hides-the-key.md)
- [`roll --resume` repeats processes after another roll](bugs/operators/resume-forgets-stopped-roll.md)
- [`roll --resume` succeeded while the last process was not ready](bugs/operators/resumed-roll-checks-nothing.md)
- [The advice for waiting copies led nowhere, or made things worse](bugs/operators/retire-ends-wait-for-voter.md)
- [A retired member's alerts hid those of its namesake](bugs/operators/reused-name-hides-alert.md)
- [Revoked keys blocked their own rotation](bugs/operators/revoked-keys-block-their-rotation.md)
- [A second revocation stopped ranges or the log, with no slip](bugs/operators/second-revocation-stops-ranges.md)
- [Two proposals together stopped ranges](bugs/operators/separate-rotations-stop-ranges.md)
- [`sign` showed a hold, and the signatures gave the cluster to removed operators](bugs/operators/sign-reviews-against-rival-charter.md)
- [A proposal of one step stopped ranges](bugs/operators/single-step-stops-ranges.md)
- [Submitting a split again failed while it was under way](bugs/operators/split-not-repeatable.md)
- [Errors quoted secrets](bugs/operators/tls-key-in-log.md)
- [A stopping router, or a tool with its key, counted as a running router](bugs/operators/tools-and-stopping-routers-count-as-running.md)
- [`draft` and `disputes` went on with one approver's word](bugs/operators/unconfirmed-charter.md)
- [Under the shipped unit, journald dropped most of a busy router's access log](bugs/operators/unit-drops-access-log.md)
- [An upgrade beside a down approver could not be signed](bugs/operators/upgrade-advises-retiring-approver.md)
- [`draft upgrade` advised retiring the last coordinator](bugs/operators/upgrade-advises-retiring-last-coordinator.md)
- [`health` and `can-stop` counted routers that served no one](bugs/operators/useless-routers-counted.md)
- [`draft vouch` did not wait for approvers that were starting](bugs/operators/vouch-beats-starting-approvers.md)
- [`status` did not say why a range waited for witnesses](bugs/operators/wait-for-witnesses-unexplained.md)
- [`wait` said only "done" while every range was short of racks](bugs/operators/wait-hides-shared-racks.md)
- [A waiver could not be submitted twice](bugs/operators/waiver-not-repeatable.md)
- [`status` can call a range whole for a heartbeat too long](bugs/operators/whole-for-a-heartbeat.md)
- [`draft acknowledge` withdrew no settlement, waiver, split or merge](bugs/operators/withdrawn-settlement-deletes-key.md)

## Bugs: rebuilds

- [A copy that was away for over 32 terms did not report the writes that it dropped](bugs/rebuilds/dropped-after-many-terms.md)
- [Dropped writes went unreported once their range had merged](bugs/rebuilds/dropped-after-merge.md)
- [A range that was signed to begin empty began with the old copy of one that it had absorbed](bugs/rebuilds/empty-rebuild-serves-merged-copy.md)
- [A range that was to begin empty began with a long-replaced copy](bugs/rebuilds/empty-rebuild-serves-old-copy.md)
- [A range that was rebuilt empty waited for all its new voters](bugs/rebuilds/empty-rebuild-waits-for-down-voter.md)
- [At full size, a rebuild retired the nodes and was never logged](bugs/rebuilds/large-rebuild-never-logged.md)
- [A repair's learner kept a rebuilt range from beginning](bugs/rebuilds/learner-keeps-rebuild-from-beginning.md)
- [A range with no copy left held up the rebuild of all others](bugs/rebuilds/lost-range-with-open-repair.md)
- [A copy that had once been full kept nothing at a later rebuild](bugs/rebuilds/once-full-keeps-nothing.md)
- [The advice for an outdated survivor could lose another range](bugs/rebuilds/outdated-advice-loses-last-copy.md)
- [`draft rebuild` called a promoted cluster a standby](bugs/rebuilds/promoted-cluster-called-standby.md)
- [A rebuild that was drafted again named its racks' new nodes as lost](bugs/rebuilds/rebuild-again-names-new-rack.md)
- [A merge at the end of the survivor's log emptied the lower range](bugs/rebuilds/rebuild-amid-a-merge.md)
- [A rebuild ended open disputes, and forgot replies](bugs/rebuilds/rebuild-ends-dispute.md)
- [A rebuild from an empty survivor never served](bugs/rebuilds/rebuild-from-empty-only-survivor.md)
- [A rebuild took half an image for a whole copy](bugs/rebuilds/rebuild-from-half-an-image.md)
- [A rebuild took a stale survivor, and destroyed the current one](bugs/rebuilds/rebuild-ignores-new-voter.md)
- [A whole range was rebuilt again after an epoch, and lost writes](bugs/rebuilds/rebuild-replayed-after-epoch.md)
- [A rebuild retired a lost node's healthy successor](bugs/rebuilds/rebuild-retires-namesake.md)
- [New snapshots of a rebuilt range held old values](bugs/rebuilds/rebuild-revives-old-values.md)
- [A rebuild from a deposed leader makes a payment that was declined](bugs/rebuilds/rebuild-runs-declined-payment.md)
- [A rebuilt range never began beside a new voter with a full disk](bugs/rebuilds/rebuild-waits-for-full-voter.md)
- [A voter that had missed a step of a move stopped every rebuild](bugs/rebuilds/rebuild-waits-for-stale-voter.md)
- [A rebuilt range waits for operators if one new voter is down and another was paused](bugs/rebuilds/rebuilt-range-waits-after-pause.md)
- [Retired nodes that woke after a rebuild went on serving](bugs/rebuilds/retired-majority-serves.md)
- [Retired nodes that were cut off went on serving](bugs/rebuilds/retired-nodes-cut-off.md)
- [Lost nodes could not be named once successors had their names](bugs/rebuilds/reused-name-stops-rebuild.md)
- [A lying survivor could alter a rebuilt range that had served](bugs/rebuilds/survivor-fills-late-voter.md)
- [A `WATCH` outlasted a write after two empty rebuilds](bugs/rebuilds/watch-survives-second-rebuild.md)
- [A former survivor with a new disk made its range again, empty](bugs/rebuilds/wiped-survivor-rebuilds-again.md)

## Bugs: repair

- [A repair skipped its only destination for ten times `dead_after`](bugs/repair/blamed-learner-skipped.md)
- [A voter behind a slow link never caught up](bugs/repair/catch-up-slow-link.md)
- [One of five copies leaves a lost site](bugs/repair/copy-leaves-lost-site.md)
- [A copy that had been cut off took a second image](bugs/repair/cut-taken-for-slow-replay.md)
- [A death during a move left two copies of three in one site](bugs/repair/death-during-move-fills-site.md)
- [A drain stalled, and blamed a sound destination](bugs/repair/drain-blames-sound-destination.md)
- [A drain never ended beside a node that its peers could not reach](bugs/repair/drain-blocked-beside-cut-node.md)
- [A drained node that was killed as soon as `wait` ended never erased its data](bugs/repair/drained-node-killed-keeps-data.md)
- [One waiting range kept an emptied disk from all its others](bugs/repair/emptied-disk-blocked-by-first-range.md)
- [A retired node's erasure left its map and its reports](bugs/repair/erasure-leaves-small-files.md)
- [Ordinary work raised alarms](bugs/repair/false-alarms.md)
- [One hold let a lost site's nodes be declared dead](bugs/repair/hold-lets-lost-site-die.md)
- [A voter took an image for a step that it could not check](bugs/repair/image-for-an-outdated-step.md)
- [A streamed image was joined from two entries](bugs/repair/image-of-two-entries.md)
- [A repair stopped its range while both survivors sat out](bugs/repair/joining-leader-lacks-witness.md)
- [A follower replayed writes with large replies at a crawl](bugs/repair/large-replies-slow-catch-up.md)
- [A move stayed open for good](bugs/repair/move-stays-open.md)
- [A removal waited for ever for a voter that answered pings](bugs/repair/move-waits-for-partly-cut-voter.md)
- [A move never ended beside a third voter that was stalled or full](bugs/repair/move-waits-for-stalled-voter.md)
- [A node erased its disk at a rotation of its key, while a range needed it](bugs/repair/new-voter-erases-itself.md)
- [The cluster's own pace of repair had every leader blamed](bugs/repair/paced-repair-blames-leaders.md)
- [A paused holder made a copy begin its image again](bugs/repair/paused-holder-ends-stream.md)
- [A range stopped for good in or after a move](bugs/repair/range-stops-after-move.md)
- [A repair over a slow link sent its data six times](bugs/repair/repair-slow-link.md)
- [A resolved name above all write numbers kept a voter from its image](bugs/repair/resolved-name-above-the-floor.md)
- [An altered outcome leaves two holders unable to agree on an image](bugs/repair/resolved-names-differ.md)
- [A drained node could not erase its data with the current charter file](bugs/repair/retired-node-keeps-data.md)
- [Retired nodes stretched every timeout](bugs/repair/retired-nodes-slow-failover.md)
- [Retiring a node erased the dropped writes that it kept](bugs/repair/retirement-erases-kept-writes.md)
- [A second image, after a round was given up for one at an earlier index](bugs/repair/second-image-after-an-earlier-round.md)
- [Repairs that took a second image](bugs/repair/second-images.md)
- [Going from five copies to three put two of them in one rack](bugs/repair/shrink-gathers-copies-in-a-rack.md)
- [A range that had shrunk was two copies ahead of the map](bugs/repair/shrink-outruns-routers-map.md)
- [A site's loss during a change of copies stopped ranges](bugs/repair/site-loss-during-resize-stops-ranges.md)
- [An emptied disk regained four copies in three seconds](bugs/repair/slow-refill.md)
- [A slow repair named sound nodes](bugs/repair/slow-repair-names-sound-nodes.md)
- [Reverse listings kept a range from splitting](bugs/repair/split-at-range-end.md)
- [A queue's range never split again](bugs/repair/stale-split-key.md)
- [A drained node that was down at its retirement erased the writes that it kept](bugs/repair/stopped-node-erases-kept-writes.md)
- [A copy gives up a stream that could go on](bugs/repair/stream-given-up.md)
- [A whole image was streamed to a destination that then turned it down](bugs/repair/stream-to-the-unseated.md)
- [A node that had missed the end of its drain erased the writes that it kept](bugs/repair/undrained-node-erases-kept-writes.md)
- [Nodes that had never run used up the limit on deaths](bugs/repair/unstarted-nodes-block-repair.md)
- [Writers outrun a very slow new copy](bugs/repair/writers-outrun-repair.md)

## Bugs: replication

- [An entry that was altered in memory was reported as a fork](bugs/replication/altered-entry-looks-forked.md)
- [Both ends of a cut went on alone, though they shared two approvers](bugs/replication/both-ends-go-on.md)
- [A busy follower and its leader flooded each other](bugs/replication/busy-follower-floods-its-leader.md)
- [A copy dropped entries that only it had committed](bugs/replication/commits-alone.md)
- [A moving range is slow to answer after a crash beside a failed voter](bugs/replication/crash-in-a-move-beside-a-failed-voter.md)
- [After 1,024 starts, a vouch covered an old disk again](bugs/replication/crash-loop-ends-fencing.md)
- [A voter that was cut from a leaving one stayed in the move](bugs/replication/cut-from-the-leaving-voter.md)
- [A cut stopped honest ranges while approvers were down or parted](bugs/replication/cut-link-beside-few-approvers.md)
- [A node that was cut off stopped its range's reads](bugs/replication/cut-off-node-stops-reads.md)
- [A node that heard nothing from three voters kept them from going on](bugs/replication/deaf-node-outranks-its-peers.md)
- [A deposed leader skipped a write to keys that it had itself opened](bugs/replication/deposed-leader-skips-a-write.md)
- [Nodes on a fork's discarded side refused to start, and advised emptying their disks](bugs/replication/discarded-branch-node-refuses-start.md)
- [A displaced process confirmed an old value](bugs/replication/displaced-process-confirms-read.md)
- [A dropped write was not reported if its copy came back quickly](bugs/replication/doubt-logged-after-the-drop.md)
- [An honest copy applied a write in another entry's place](bugs/replication/dropped-entry-applied.md)
- [An emptied node never recovered beside a slow voter](bugs/replication/emptied-disk-beside-slow-voter.md)
- [An emptied disk passed for a new one](bugs/replication/emptied-disk-passes-for-new.md)
- [Five seeds that failed before one history](bugs/replication/five-old-seeds.md)
- [A read that was retried too often shunned its only follower](bugs/replication/forgotten-challenge-stalls-a-read.md)
- [A forgotten term was used again, and a dropped write was not kept](bugs/replication/forgotten-term-used-again.md)
- [A voter that has missed heavy entries cannot stand in](bugs/replication/heavy-entries-stop-a-preview.md). A range stopped when one voter died while another owed it hundreds of purges, or of writes with large replies. The links of its preview were further apart than it had room for.
- [A follower that another held up was reported too little, and too much](bugs/replication/held-up-follower-misreported.md)
- [A node with a hung disk kept its claim](bugs/replication/hung-disk-keeps-its-claim.md)
- [A voter with a hung disk was let back in again and again](bugs/replication/hung-voter-let-back.md)
- [A late acknowledgment put off the repeat of a dropped probe](bugs/replication/late-ack-puts-off-a-probe.md)
- [A witness's late answer fenced a copy again](bugs/replication/late-witness-fences-again.md)
- [A leader could end ids early](bugs/replication/leader-ends-ids-early.md)
- [A leader said that all held entries which its own disk lacked](bugs/replication/leader-tail-not-kept.md)
- [A leader that lost the approvers beside a voter that was out stopped its ranges](bugs/replication/leader-without-approvers.md)
- [What is still the leader's word](bugs/replication/leaders-word.md)
- [A lying leader could have a learner report dropped writes](bugs/replication/learner-reports-dropped-writes.md)
- [A lying node could stop a range for good](bugs/replication/left-by-a-liar.md)
- [A liar loses writes beside one cut link](bugs/replication/liar-and-cut-link.md)
- [A liar loses writes when its peers fail in turn](bugs/replication/liar-and-failures-in-turn.md)
- [A liar and a lost disk made a range forget a write that its third copy had noted](bugs/replication/liar-and-lost-disk.md)
- [A liar and a lost disk hid a write if an honest copy restarted](bugs/replication/liar-lost-disk-and-restart.md)
- [One tag with a long name let a neighbour's command stall every copy](bugs/replication/long-keys-stall.md)
- [A loss went unreported after 64 merges](bugs/replication/loss-unreported-after-many-merges.md)
- [A machine that is put back with its memory](bugs/replication/machine-put-back-with-memory.md)
- [A voter that had missed over 131,072 purges could not stand in](bugs/replication/many-missed-purges-stop-range.md)
- [A liar and a learner could replace a voter's history](bugs/replication/misled-learner-outvotes-a-voter.md)
- [A new node's copy waited for good beside a lost voter](bugs/replication/new-disk-waits-for-good.md)
- [A restart forgot that a witness had called the disk old](bugs/replication/objections-lost-in-restart.md)
- [A disk that a witness knew to be old could be vouched for](bugs/replication/old-disk-vouched.md)
- [Two processes counted as one node](bugs/replication/old-host-returns.md)
- [An old word that an entry was overruled lost a write](bugs/replication/old-overruling-drops-a-write.md)
- [An old vouch counted as new at a node's first amendment](bugs/replication/old-vouch-pardons-after-restart.md)
- [One old disk made a sound one count as lost](bugs/replication/one-old-disk-needs-vouch.md)
- [A follower panicked if it trimmed an opening that it had yet to pass](bugs/replication/opening-trimmed-before-it-is-passed.md)
- [A sound node was replaced for an outage that was not its own](bugs/replication/outage-counts-as-crash-loop.md)
- [A voter overruled an entry of which it had yet to collect a deposit](bugs/replication/overruled-before-a-deposit.md)
- [A laggard of a range that served was offered a pardon](bugs/replication/pardon-offered-to-laggard.md)
- [A new key, or an old vouch, let a liar lose a write](bugs/replication/pardons-reach-too-far.md)
- [Stalls that were over made the next failover take 15 s](bugs/replication/past-stalls-stretch-failover.md)
- [With two approvers down, woken nodes ignored routers for a minute](bugs/replication/paused-nodes-shut-out-routers.md)
- [A node went on probation after its trouble had ended](bugs/replication/probation-for-a-fading-cost.md)
- [A purge behind a lock made honest copies differ](bugs/replication/purge-behind-a-lock.md)
- [A copy that caught up across a split skipped a purge](bugs/replication/purge-skipped-across-a-split.md)
- [A lying leader could have a read confirmed before it was sent](bugs/replication/read-confirmed-in-advance.md)
- [A reboot waited beside a voter whose disk had hung while it was idle](bugs/replication/reboot-beside-idle-hung-disk.md)
- [A reboot waited for a failed voter that had paused before](bugs/replication/reboot-waits-for-voter-that-blinked.md)
- [A removed voter could give an old value once its peers stopped listing it](bugs/replication/removed-voter-outlasts-its-listing.md)
- [An honest copy skipped a write that had a new number](bugs/replication/renumbered-write-skipped.md)
- [With five copies, two voters handed a stopped range to and fro](bugs/replication/rescuers-take-turns.md)
- [A reset of links to the approvers let both ends of a cut go on](bugs/replication/reset-links-void-claims.md)
- [Beside a liar, a restart could still give up what had been passed](bugs/replication/restart-gives-up-passed-entry.md)
- [Nodes that restarted often never compared their large ranges](bugs/replication/restarts-starve-comparison.md)
- [A copy that returned just after a vouch stopped its range](bugs/replication/return-between-two-deposits.md)
- [Two of three nodes stopped serving while the approvers were down](bugs/replication/returned-node-not-counted.md)
- [A leader committed before its own sync](bugs/replication/shut-out-proof.md)
- [A lying leader could hide a write behind a split](bugs/replication/split-hides-a-write.md)
- [A split kept a voter with a hung disk from being shut out](bugs/replication/split-lets-hung-voter-back.md)
- [A range stayed stopped after its liar was revoked](bugs/replication/stopped-after-revocation.md)
- [A range never served again behind a long uncommitted log](bugs/replication/tails-deadlock.md)
- [A tight disk discarded entries that no other voter could give](bugs/replication/tight-disk-discards-only-entries.md)
- [Two disks that lost their last second lost a write in silence](bugs/replication/two-disks-lose-their-last-second.md)
- [After two lost disks, no vouch brings back a range whose last copy has missed a split](bugs/replication/two-lost-disks-after-missed-split.md)
- [Two lost disks let a laggard serve its old values, with no vouch](bugs/replication/two-lost-disks-serve-laggard.md)
- [A range stopped for good after restarts amid two short terms](bugs/replication/two-short-terms.md)
- [A copy ran entries that it could not check](bugs/replication/unchecked-entries.md)
- [A restart stopped a split's upper half while the log was stopped](bugs/replication/unmapped-child-lacks-copy.md)
- [Nodes that were added and never started stretched every timeout](bugs/replication/unstarted-nodes-stretch-timeouts.md)
- [A lying node could stop a range for good by using up its terms](bugs/replication/used-up-terms.md)
- [Operators vouched for a clone whose original still served](bugs/replication/vouched-clone-old-read.md)
- [A lying leader could make two honest copies differ on a forgotten write](bugs/replication/write-runs-ahead-of-its-forgetting.md)

## Bugs: upgrades

- [A merge that an earlier release had logged gave another list of snapshots](bugs/upgrades/merge-replays-differently.md)
- [A release with newer rules could not have signed its own upgrade](bugs/upgrades/next-rules-lose-settings.md)
- [A replay lost acknowledged payments, and said nothing](bugs/upgrades/replay-dissents-in-silence.md)
- [An upgrade beside a down node stopped its ranges, and every advised command was refused](bugs/upgrades/upgrade-beside-down-node-stalls.md)
- [An upgrade beside a down node had a sound disk called old](bugs/upgrades/upgrade-calls-sound-disk-old.md)
- [Ids that an earlier release had restored expired before their keys opened](bugs/upgrades/upgrade-in-restore-expires-ids.md)
- [After the upgrade from format 5, a laggard waited at a snapshot's opening](bugs/upgrades/upgrade-laggard-waits-at-old-snapshot.md)
- [After a clean stop of 0.3.0, ranges waited for operators if one node did not return](bugs/upgrades/upgrade-laggard-waits.md)
- [The upgrade lost a write that had a new number](bugs/upgrades/upgrade-skips-a-renumbered-write.md)

# More fine points that the manual leaves out

> **Checking.** The second cut of the manual: what it removed, the words that had several meanings, and the details that it no longer states.

**Problem.** Cells, forwarders, the live upgrade and admission took the manual from 38,702 words to 44,769. The README had 4,727, of which known issues were four fifths, and a reader could not tell which of those need an attacker.

We cut as [the first time](fine-points.md), by saying fewer things and not by squeezing sentences. What stood twice is simply gone. Passages that lost a detail are kept below, as they stood in 0.4.0, and are not kept up to date.
Moving pages out of `docs` would have met the count too, and was rejected, since no reader would have had less to read.

## One meaning for each term

The code keeps its names, so these are the words to look for there.

| Word | In the manual it now means | Its other meanings are now |
|---|---|---|
| Claim | A node's request to the approvers to go on without a peer | Said in plain words. The code has five more |
| Promise | What the product guarantees | A copy's *pledge* |
| Turn | The coordinator's | An *iteration* of an event loop |
| Round | A busy loop's wait between iterations | A run of a benchmark; an attempt at a block |
| Share | The part of a job that `--share` names | A node's *target*; a key's *quota*; an *endorsement* |
| Dial | What paces a move into cells | To *connect* |
| Deposit | A hash that approvers hold | Money that is paid in |
| Window | The nodes that a range may use | A *maintenance window*; a node's room for steps |
| Standby | A second cluster | A *spare* coordinator |
| Follower | A voter that does not lead | A standby's *replayer* |
| Checkpoint | The store's | A *map checkpoint* |
| Archive | The feed's | *Old blocks*; a frozen *sample* |
| Lease | A node's word to a router, for reads | The *lock* of `roll` |

## From [internals/architecture.md](../../docs/internals/architecture.md)

### Cells and forwarders

Each cell has a second forwarder, in another rack if there is one. An origin changes to it when the first hangs up, stalls, stays three times as slow, or loses an envelope, and sends its open requests again. With neither left it goes direct. A silent node is pinged direct too, so no forwarder can make it look down. Readers, feeders and requests over 64 KiB always go direct.

### A write

It sends the entry to B and C while it syncs, and tells them when it has. In a cluster of over 24 members it syncs first, which saves two packets.

### A transaction across tags

Work that holds locks ends before new work starts. Each thread of a router keeps a *window* of steps for each node, which grows while they queue there for under about 20 ms, and shrinks otherwise. A new command waits in the router until its nodes' windows have room, and no later step does. Commands that would wait for each other in chains run together, as one transaction, and wide ones take turns to ask for their locks. The slower a home answers, the more commits share each of its entries.

### The change feed

Each write gets a *stamp*, above those of its range's earlier writes and of all that its router has had confirmed. Every copy keeps the write's record.

1. The first feeder signs the next *beat*. A node that has heard of it puts that beat in its confirmations, so whatever follows a write of the old beat is stamped in the new one. No write waits.
2. Each node lists how far its copies are. That fixes the *cut*: the beat's last stamp in every range.
3. Each feeder reads its share of the records from all copies, and archives those that a majority gives alike. Nodes then drop them.

### A failover

A leader also hands its range to another voter if its own node is full, hard to reach, or on *probation*. That is for making requests wait 10 ms on average and four times as long as its peers do, or for stalls that give one in fifty three times their tail. Only the node judges that, and load moves no leader.

### A move

The range serves while the learner pulls its image. A node takes the most endangered ranges first, at the charter's repair rate: four at a time, or up to 32 small ones. The later its loop runs, the fewer images it takes, and the fewer steps it consents to.

## From [internals/processes.md](../../docs/internals/processes.md)

### Rounds

A lone client never starts them, and a rested loop answers at once.

There is no setting. A round is about as long as the network's round trip, or longer if the loop would otherwise wait for a core for a quarter of its time. It lasts up to 4 ms, or 16 while that wait is two fifths. When a round's sync ends, the notes that rest on it leave at once. The loop waits for that only while it would sleep anyway, so a hung disk does not stop it.

### Links

A link is one TCP connection between two processes. The large pieces of images have second links, which another thread serves. Nodes, approvers and forwarders listen, and all others only dial. In a process with over 128 links, one whose round trip passes 150 ms keeps a single small packet in flight, so that queues stop growing.
A busy link to or from a forwarder keeps its packets a round trip apart, and 8 ms at most.

## From [internals/simulator.md](../../docs/internals/simulator.md)

### A run

| `--mode` | Differs in that |
|---|---|
| `outages` | There are only crashes, pauses and partitions, and no operator. A node is lost the moment that its ranges are called whole, and they must serve within 2 s |
| `sites` | The same in three sites, of which one at a time is lost |
| `dial` | A cluster of 12 to 18 moves into cells, and operators hold that, turn it back and choose other sizes |
| `disks` | A disk loses its last synced writes while the other holder of those writes is silent |
| `proofs` | The same disk had shut that holder out, and the leader dies before its own disk has those writes |
| `sectors` | Nodes keep the real log and store, on faked sectors that tear and flip bits. A store in memory checks them. Run each job on one core, with `taskset` |
| `resp` | Clients also pipeline RESP to real sessions |
| `liar` | One storage node lies, and is revoked in the end |
| `forks` | It also shows each side of the cluster a different twin of itself, and lies in votes, pledges, leases and refusals. One other node at a time fails |
| `partings` | The same, while any of the other nodes fail together or in turn, get new keys, and are cut off from each other and from approvers |
| `blackouts` | The same, while approvers' syncs stand still, and they then lose their power together with a node that has made deposits |
| `slow` | Under a steady load, a node is starved, stutters or syncs slowly, and a rack may be lost besides. No request may fail, but for a few beside a slow disk and a lost rack |
| `fuzz` | Messages are garbled. Only a panic or a failed start counts |

### Model checks

| Subject | Where | What is real code | What it leaves out |
|---|---|---|---|
| Elections, moves, restarts and old disks | `data/raft/tests/raft/model` | Raft, and the rules of a step | More than two or three terms; reads, timers, accounts and five voters |
| Honest copies' accounts | The same folder's `whole.rs` | All of Raft | More than three writes and faults in all; moves and images |
| Telling a disk from its backup | `base/types/tests/starts.rs` | The proof | Raft |
| One altered copy | `verify/sim/tests/model` | The router's tally, and the rule by which a copy gives up its data | Changes of members, `WATCH` and disputes |
| A lying leader, and the agreed image | `verify/sim/tests/liar` | The rules of agreement | A second faulty copy |
| One history, through moves and splits | `verify/sim/tests/liar/one_history` | None | Five voters, images and old disks |
| Merges | `verify/sim/tests/merges.rs` | The count of consents | Raft |
| Approvers never decide two blocks | `control/approver/tests/model.rs` | The voting rules | Liveness, and more than three attempts at a block |

## From [internals/storage.md](../../docs/internals/storage.md)

### The data directory

- `files/`: Any role's small files, such as its map. An approver's command log is the lists `log`, `log-HEIGHT` and `checkpoint-HEIGHT`, which `volumes` names

### Whose folder it is

Folders from 0.2.0 or earlier get that file at their first start, if their contents show whose they are. A node of a cluster that was only hours old may not show that. Say whose folder it is while the node is stopped:

```sh
countersign adopt --key n1.key --charter charter --data-dir /var/lib/countersign/n1
```

### Formats

A restore's batches stay whole and sorted in memory, and their checkpoint writes them straight into tables.
A large image bypasses memory. It is staged in tables that nothing reads, and those become durable with the checkpoint that first calls its copy whole. A failed try deletes them, and so does the next start after a crash.
An image of two pieces at most, or one that replaces rows, is written like any other rows. A node with about 400 MiB of `--memory` or more reads the large images that it gives past the page cache.

### Space

A purged span or a removed copy gives its space back within 10 s. Overwritten and deleted rows wait for a merge of tables, which is due once a sixth of the oldest data is dead. While writes come flat out, they take up to as much space again as the live data.
Dead rows are merged away at once if they take more than is left for live ones. A merge needs room for a table of each run. On a disk that has less, single tables are rewritten without their dead rows. An image or a comparison keeps its range's tables until it ends, so a nearly full node frees none of those meanwhile.
Before a merge, a listing also has to walk past keys that were deleted one by one, so `DELRANGE` is the better way to delete many.

### Faults

- A table's keys are out of order under valid checksums: Merges and comparisons find that. Only the keys between the altered rows' sound neighbours count as lost

## From [operate/backup.md](../../docs/operate/backup.md)

### If a restore is interrupted

A rebuild from a copy that was behind, or a vouch, can take back what a restore has written. The restore then stops, and `--resume` writes those ranges again.
It can also leave only some of a restore's keys closed. `--resume` then restores those, and `--give-up` erases those. Each names them, and leaves the others as they are.
`--resume` exits 1 in that case, since it cannot answer for the others.

## From [operate/cli.md](../../docs/operate/cli.md)

### status

| Field | Meaning |
|---|---|
| `under_replicated`, `without_majority`, `short_of_racks`, `short_of_sites` | Ranges that are not whole; that cannot serve; that have two voters in one rack; that would stop with one site |
| `at_risk` | Those ranges, worst first, with their keys: all that have lost two copies, and others up to 2,000 in all |
| `ranges_failing`, `failing` | Ranges in which routers see requests fail |
| `moves_open`, `moves_done`, `moves_per_minute`, `merges_open`, `merges_done`, `merges_held`, `blocked` | The progress of repair, balancing and merges, and why repair cannot go on |
| `dial` | Only while ranges follow a change of cells: the `per_mille` of them that it has passed, and any `pause`: `held`, `repair` or `silent-node` |
| `log_height`, `head`, `fresh`, `forked`, `drift` | The state of the command log |
| `keys`, `stored_bytes`, `bytes_to_copy` | Estimates, which err high |
| `nodes`, `others` | Each process and its `version`. A node's `cell` is a number, or `null` without cells. Its `state` is `live`, `suspect`, `dead` or `draining`, and its `stats` are its own account of its disk, its `encryption` and its load |
| `taken_at_ms`, `map_age_ms`, `heartbeats_age_ms`, `age_ms` | When the approvers answered, and how old their figures were, or `null` if that is unknown |

## From [operate/feed.md](../../docs/operate/feed.md)

### Keeping a standby

If no copy of any range is left and the approvers have restarted since, nothing shows whether a cluster was a standby, and any cluster then needs `--allow standby`.

## From [operate/monitoring.md](../../docs/operate/monitoring.md)

### Prometheus

The console serves `/metrics`, behind the same password. `deploy/prometheus` has a scrape configuration and alert
rules. Every name begins with `countersign_`, and has a `HELP` line. While `up` is 0, only the first two rows are served.

| Metrics | Labels |
|---|---|
| `up` (the state is known), `health` (its exit status), `console_connections_dropped_total` | |
| `problem`, `problem_unconfirmed` | `code`, `severity`, `culprit`, `rack` |
| `alert_reports_total` | `kind`, `culprit`, `accusation` |
| `ranges`, `ranges_under_replicated`, `ranges_without_majority`, `ranges_short_of_racks`, `ranges_short_of_sites`, `ranges_failing`, `min_voters`, `keys`, `stored_bytes`, `moves_open`, `moves_open_bytes`, `moves_total`, `merges_total`, `repair_seconds_left`, `feed_lag_seconds`, `standby_timestamp_seconds`, `log_height`, `charter`, `approvers_answering`, `reading_timestamp_seconds` | |
| `process_up`, `process_info` | `name`, `role`, and for the second `version` |
| `router_clients`, `router_clients_refused_total`, `router_certificate_expiry_timestamp_seconds` | `name` |
| The histogram `router_wait_seconds`, and `router_slow_seconds_total` | `name`, and `kind` or `phase` |
| `node_state`, `node_copies` | `node`, `rack`, and for the first `state` |
| While a node is heard: `node_copies_unready`, `node_leaders`, `node_log_height`, `node_stored_bytes`, `node_free_bytes`, `node_disk_full`, `node_encrypted`, `node_slow`, `node_sync_seconds`, `node_paused_ratio`, `node_unreachable_from`, `node_reads_total`, `node_writes_total`, `node_refused_total`, `node_elections_total`, `node_lock_waiters`, `node_lock_waits_total`, `node_oldest_lock_seconds`, `node_copied_bytes_total`, `node_commit_seconds_total` | `node`, `rack` |

## From [operate/operating.md](../../docs/operate/operating.md)

### Rebuild from the surviving copies

Each node spends time on every copy that still waits, so a rebuild slows down with more than a few thousand ranges on a node: 22,000 on a crowded machine began at about 4 a second.

## From [operate/outages.md](../../docs/operate/outages.md)

### Leaving a node out

| The peer | Its ranges wait for |
|---|---|
| Is stopped cleanly | Nothing. It exits once its peers have left it out, in about half a second |
| Has a stalled or full disk | A round trip for each write. It is not left out |
| Is killed, so that it refuses connections | About 0.1 s, if the routers' links to it close too. Otherwise 200 ms, in which their leases run out |
| Is paused or cut off | 400 ms |
| Has a slow event loop or network | Its delays, until those would earn it probation. Two slow nodes wait for each other. While its queue is long, only the ranges that need it send it entries |
| Fails just after this node has restarted, paused or been cut off | Under 2 s, until two approvers miss it, or else 5 s, and 15 s while this node is slow |

While a peer is out, each write of their ranges also waits for a round trip to the approvers and one sync, as they store its hash for that peer. It needs two of their disks, so one that is slow delays nothing. That ends when the peer returns or is replaced.

If a range has no majority without a voter that keeps pausing, requests wait up to 2 s for each pause.

### How many approvers failover needs

So beside a lost site, a node that is cut off from one more approver stops the ranges that had a voter there. It still needs three if it misses most of the live nodes, in more than one site or rack. A node that has lost its disk needs as many approvers' answers before its copies recover. An approver gives no leave in the first 1.25 s after a restart, or 2.5 s beside a slow node.

## From [operate/performance.md](../../docs/operate/performance.md)

### Failures

These are of earlier builds, on one machine.

| One run of | Result |
|---|---|
| `countersign-faults failover --runs 6` | All 600 ranges take writes within 29 ms of a node's kill, and 742 ms of its pause |
| `NODES=210 scripts/rack-loss`, at 20,000 operations a second | No request fails. 8,407 small copies are replaced in 13 s, while p99 rises from 8 ms to 1 s |
| `scripts/ledger-refill --gb 1.3`, on five cores | An emptied node takes in 250 MB/s, and write p99 rises from 4.4 ms to 8.5 |

## From [trust/command-log.md](../../docs/trust/command-log.md)

### The coordinator's turn

Time that the log itself takes over full batches is excused, since a standby would be no faster. If a block has just taken over 2 s, the turn passes without `coordinator-idle`.

### Forks and epochs

A coordinator that only one approver has answered for a minute takes that one's word for it.

## From [trust/drills.md](../../docs/trust/drills.md)

### Drills

For a cluster on this machine's loopback, up to 2 s in which the whole machine stood still do not count. `--json` shows them as `stood_still_ms`.

- `forked-range`, `denied-write` and `false-refusal` end a node's process, play that node at its address, and start the process again. So they need a cluster on this machine, and leave a `disk-old` alert. After SIGKILL, start that node yourself. It can then report `writes-missing`, which `draft vouch` ends. That can take two vouches.

- Among few ranges, `funnel` can run out of legal moves before a warning is due. If fewer than 16 of them have leaned, by its own arithmetic, it checks only the caps, and says so.
- `cross-cell` and `kill-cell` take a cluster without cells for one cell. `kill-cell` checks that ranges leave only if the cell has 60 or more, and may lose five nodes. `dev --nodes 20 --racks 5 --cell-size 10 --ranges 256` will do.
- Some need at least two more nodes than copies, and three more with `--during-rack-loss`.

## From [trust/placement.md](../../docs/trust/placement.md)

### Windows and caps

Deaths do not raise a node's cap, except that in a cell it is never below 1.03 times its share among the live.

A range that changes cells has voters in both for a time. The copy that shares most with the new window must leave first, and must go to a node that shares least with the voters that stay, even one at its cap.

### Cells

Each cell must have three more nodes than a range has copies, and be able to spread a range over racks and sites as far as the whole cluster could. It also needs as many racks as that, and one spare node in each site, where the cluster has enough for every cell.
An amendment's cells follow from its nodes, and `draft` shows the result:

| When | Then |
|---|---|
| A node is added | It fills a vacancy from the same amendment, or joins the cell that has least of its site, and then of its rack. Racks meet in as few cells as they can, so that all share a lost one's repair |
| A cell's part of the nodes' weight is 3% off its own weight | The weights are set anew, and that part of the ranges changes cells. With up to three sites, a cell weighs what its weakest site does |
| A cell passes 1.5 times the size | New cells form from the surplus, newcomers first. A node that changes cells gives up all its copies |
| A cell falls below half the size, or lacks what it needs | It is dissolved, or borrows a node |

A cell repairs four deaths by itself, or two of its racks' worth if that is more. Further deaths lower its weight so that no two survivors come to share more ranges, and ranges leave for other cells.
A cell that can no longer spread a range gives up all of them, unless most cells are in that state.

### The dial

When cells, their nodes or their weights change, the windows shift at once. But a range leaves its old nodes only once a *dial* has passed its seed. The log turns it from the lowest seed to the highest, and no command names it. A further change starts it again.

| | |
|---|---|
| A step | Passes as many ranges as give no node more than the charter's pace of 16 copies to take in or to give up |
| The next step | Comes `dead_after` later, or sooner after a small one. Seven eighths of the last must have arrived, no repair may be due or open, and no node with copies silent |
| Orders that stay open | Hold it up for ten times `dead_after`, and four times what a step should take. Moves that the coordinator has not ordered hold it up for good |
| These never wait | Repairs, drains, a range that has just drawn a seed or is merging, and one that could spread over more racks or sites |

### Sites

If a node dies while its range moves a copy in another site, the move is undone and the repair goes first.

### The patient attacker

Without cells or sites, under version 2 of the rules, the same means were:

| Attacker's nodes | With an honest coordinator | With the attacker's, if operators dismiss every alert | If its nodes also lie inside their ranges |
|---|---|---|---|
| 9 | 179 | 237 | 264 |
| 22 | 1,129 | 1,449 | 1,793 |
| 45 | 4,645 | 5,895 | 7,938 |

On the worst day of any seed, **it had 1.41 times the majorities that chance gives, and 1.72 times if its nodes also lied.** With nine nodes it was reported on the first day in every seed, and no honest month raised a report.

**Sites weaken the caps,** since a window then often has only one node that may take a copy. That holds without cells too: one seed of 210 nodes gave ten liars 2.9 times chance, where with cells three seeds gave about 2. In a small cluster in cells, eight of 60 nodes gained up to three times.

### What this does not stop

If nearly all data is purged, such ranges can also refuse to merge away, and each merge's draw gives the attacker one more throw. In a model of 120 nodes, that gave nine of them up to 2.7 times chance's part of what was left, and more among appended ranges that are purged within weeks. Where merges do not draw, their ranges can take in their neighbours too, which gave up to 11 times.

### The price of cells

- 45 random nodes: 4,954, 5,092: 4,946, 6,338: 4,952, 6,876

- 45 chosen nodes: 5,780: 18,639: 18,188

A better search finds more: about 21,000 for 45 nodes. So

## From [trust/promises.md](../../docs/trust/promises.md)

### Answers

*Model* below means that one order of each tag's commands must explain every reply. The other names are functions.

| Promise | Check |
|---|---|
| An acknowledged write is never lost or altered, and each key is linearizable, whatever the coordinator sends | Model; `listings_hold_every_acknowledged_write` |
| Commands across tags are strictly serializable, and whole or absent in every snapshot and backup | `commands_across_tags_have_one_order` |
| No range has fewer than three voters, or changes two copies in a step | `voters_stay_three_and_change_one_at_a_time` |
| Unapproved commands, replays and forks are refused, and reported within 10 s | `attacks_are_refused_and_reported_within_10_s` |
| Faults alone raise no accusation | `no_one_is_falsely_accused` |
| Three approvers sign every command | `the_audit_is_clean` |
| Pipelines, transactions, `ONCE`, `TRYAGAINLATER` and `UNKNOWN` behave as documented | Model; `tryagain_was_not_written` |
| A command is answered within 4 s | `answers_come_within_4_s` |
| A snapshot or a backup shows one moment | `snapshots_and_backups_hold_no_effect_without_its_cause` |
| Lost, empty and old disks are repaired unaided, while two copies of each range are whole and enough approvers run | `the_cluster_heals_and_nothing_crashes` |
| The same holds under overload, with data on disk, and across an upgrade | `--strain overload`, `--strain cold`, `--upgrade-from DIR` |

## From [trust/rules.md](../../docs/trust/rules.md)

### Steps

A change between three and five copies passes through four voters. If two of those would share a site or rack, one order takes the range all the way, a copy at a time, and the rules choose its second copy.
Meanwhile the two that come or go are *minors*. One alone has no vote, and two have half a vote each, so the range outlasts any site at every step. A range that shrinks gives up copies in its fullest sites and racks.

### Merges

There is no draw for an upper range that was split off the lower one's window, if it has no draw left or the cluster has at most 8 nodes (12 with five copies).

### Versions

| Version | Since | Adds |
|---|---|---|
| 1 | 0.1.0 | The first rules |
| 2 | 0.3.0 | Joint membership; limits on skips and on pairs of nodes; merges; the reader role |
| 3 | Format 4 | Records; routers' right to purge; `draft merge` and `draft vouch` |
| 4 | Format 5 | The map catches up after an epoch, and epochs lapse. A range can be rebuilt empty. A decision counts only on the charter that it was drafted on |
| 5 | Format 6 | A node that dies with no copy does not count toward the limit on deaths. A repair may pass over a held node. Sites, changes and routers' records |
| 6 | Format 7 | A repair passes over a held node only during its hold. A waiver, split or merge can be withdrawn. Minors, and feeders' records. No copy leaves a lost site |
| 7 | 0.4.0 | Cells and their dial. Merges draw a new window. Switches on all that this release adds to messages and files |

## From [trust/second-opinions.md](../../docs/trust/second-opinions.md)

### Seals and confirmations

A logged read's confirmation also covers a fresh challenge, so no leader can get one in advance.

### One history

A leader that lies could give its followers different logs, and a follower could deny what it acknowledged. So each log is a hash chain, and no copy confirms a write or shows it to a reader until it has accounted for every other voter:

| The other voter | Costs |
|---|---|
| Has synced the entry, and promised the same hash | One message between the followers |
| Lags, and has only *noted* the hash. It answers no read until its log has that entry, and applies only what leads to it | 10 to 30 ms once, then a round trip for each write |
| Is out: this node has itself found it silent, or it says that it is stopping or slow, and approvers know of no such claim the other way. They hold a signed *deposit* of the hash, which the voter must collect before it may go on alone in turn | One pause of its ranges, of up to a second (longer if this node has just been away itself), then a round trip and a sync for each write |

A node keeps its notes and the deposits that it collects through a restart, and copies then ask each other again. A voter that has since failed has answered already if it helped to elect a later leader, whose first entry carries its signed word. So a liar loses nothing, however its peers crash, pause or are cut off. Approvers sync each deposit, so their crashes lose none. A lost disk beside a liar is two failed copies, and the range waits if a write is missing.
A copy gives up what it has confirmed only when two other voters have gone on without it, and then keeps those writes.
A range that waits for entries which only a silent or lying node has claimed goes on when operators revoke or retire that node. Rotating its key ends no such wait.
If a copy can never get the entries, `status` shows `WAITING`, and `draft vouch` gives them up. That covers only the copies that waited when it was drafted, and the nodes that were silent then.
Once a liar is revoked, a vouch also lets the better of two copies' conflicting logs stand. The other copy keeps what it drops.

### The agreed image

2. A and B each hold a view of their data at exactly that index, and send D its hash. If D has no data, one of them also sends each piece as it hashes it, for up to 20 s. D sets those aside. It needs both until then, and starts again if it loses either.
3. D changes nothing until the two hashes are equal. It then uses what it has set aside only if that fits the hash. It pulls all else in pieces from either voter, and checks each against the hash.
4. D runs every later entry itself. The voters keep those entries for it, so one image is enough. If writers outrun D, the leader slows them to half of D's rate until D has caught up. A very slow D then takes a second image, and writes that wait too long fail.

### Refusals

A range that is down cannot cancel anything, so the router first *offers* it a write with no seal, which no honest copy runs.

### What a node keeps

For five minutes after a node's disk was full, its sound copies keep no rows that an image replaces.

## From [trust/threat-model.md](../../docs/trust/threat-model.md)

### A reader

A reader's key can do what an observer's can, and read every key, which nodes record. Nodes refuse its writes. Of its requests about snapshots they take only the command, so it reaches no router's retries and no stamp of the feed. Its thief can sign a false backup, so after
a theft restore only by a digest that you noted. It can also make and drop snapshots, and so pause requests for a fifth
of the time, slow reads, and make other backups fail. It or a lying node can stop all snapshots until the next amendment. A feeder's key can also forge the feed, or give it gaps. Once it is revoked or replaced, it stops counting at the next beat that another key archives. Take away its access to the archive too, since it could still rewrite what came before.
One node can do neither, unless another copy lacks the records. Any two can forge a moved range's records if its former nodes are silent.

## From [use/clients.md](../../docs/use/clients.md)

### The access log

A router logs every login, refusal and `DELRANGE`, whatever its `--log-level`, or in a flood counts the first two. With `--log-writes` it also logs each key that a write may change, its `ONCE` id and its outcome. Values are never logged, and nor is a name that no user has, since it may be a password.

A write is logged before it is sent, and gets `NOLOG` if it cannot be. A file is synced first, which adds a sync to the write's time. A slow log holds up only those writes and their connections, and one whose write takes over 2 s counts as failing. A pipe gets that time for about 64 KiB.
In a flood, lines about logins and refusals are counted and left out, but writes never are. A log that is behind gets only 128 bytes of a refused key. To rotate the file, rename it and send SIGHUP.

### Which clients resend writes

A router that gets SIGTERM reads a pipeline of redis-py, valkey-py or go-redis to its end before it closes the connection. It knows them by `CLIENT SETINFO`, so leave that on. With the first two, the last reply to a pipeline of 1 KiB or more then takes about 3 s, since only so long a pause between two commands shows that it has ended. A shorter one is answered after half a second, and its connection's next command then waits 3 s before it runs. It has under a second left, so it gets `TRYAGAINLATER` if the connection's last write took 200 ms.
Any other client that is within `MULTI` or has watches is served until it ends that, for at most 10 s.
The router waits until every client's host has acknowledged its replies. It gives up on one that has taken none for 10 s, and on all after five minutes. It then takes up to 4 s to free its transactions' locks.

### Deep pipelines

That wait counts toward a command's 4 s, and the rest then gets `TRYAGAINLATER`, in these cases:

- The connection's commands are running out of time, as in an outage.
- A slow access log holds up a pipeline of under 128 KiB.
- The client is go-redis, which would resend the whole pipeline after 5 s. Up to 9.21 it does so after 3 s, so those versions are answered within 2.6 s, as is a client that logs in with `auth` or `hello` in small letters and gives no name.
- The client is redis-py or valkey-py, and is still writing. The router buffers about 150 MiB for it first.

If go-redis has written on a connection, its reads that have been held up for a second also get `TRYAGAINLATER`, unless they could arrive in time at 10 Mbit/s. A command that holds up replies ends early for the same reason, and so does a pipeline with very many commands unread. In a long run of such errors, most are just that word.
redis-py's asyncio client times each reply whole. So a late read of redis-py or valkey-py gets `TRYAGAINLATER` too, if its pipeline writes and the reply could not arrive within 5 s at that speed.
For all these clients, a write whose own large reply is that late gets `UNKNOWN`, as does an `EXEC` with megabytes of reads after a stall. To avoid that, read outside the transaction.
Lateness never drops a reply that may be a value's only copy: that of `GETDEL`, `GETSET` or `SET ... GET` without `ONCE`, or of an `EXEC` that reads a key and then sets or deletes it. On a slow link the client can still time out within such a reply and send the writes again, so give those a `ONCE` id.

### Overload

When the nodes have all the work that they can take, a router leaves input in its sockets, and reads its connections in turn.
If connections would wait in line for more than a second, the router answers the longest-waiting one's commands with `TRYAGAINLATER`, without sending them to a node.
Lone small commands, light users, and connections that have sent nothing to a full node for 2 s skip the line.

A command across tags waits in the router, before it takes any lock, until each node that it needs has room. The router measures that room from the node's delays, so there is nothing to tune.
A slow node or a range that is down holds up only the commands that need it.

| Offered, of what is served | A command that has not begun gets `TRYAGAINLATER` after |
|---|---|
| Up to all | 1 s |
| Three times | About 330 ms |
| Seven times or more | 1.75 s. That slows clients which resend at once |

Such a command has had no effect. Wait a little before you resend it. One whose client has hung up is dropped after 200 ms.

Requests over 64 KiB give way to small ones, so a bulk reader or writer is slower beside other traffic.

### Monitoring

| Fields | Meaning |
|---|---|
| `latency_percentiles_usec_read`, `latency_histogram_usec_read`, and the same for `write` | Time from taking a command to having its result |
| `failed_overloaded`, `failed_unavailable`, `failed_unknown` | The two causes of `TRYAGAINLATER`, and `UNKNOWN` |
| `threads_in_use` | Threads that have clients now |
| `clients_in_line`, `line_wait_ms` | Connections that wait to be read, and the longest wait |
| `commands_routed`, `attempts`, `commands_in_flight`, `redirects`, `redirects_refused`, `timeouts` | Commands for nodes, and their retries |
| `messages_forwarded`, `forwarders_left` | Messages for nodes that went through a forwarder, and how often one was left, counted for each node |
| `reads_asked_again`, `reads_through_log` | Reads on which two copies did not agree at once |
| `reads_across_tags_rounds`, `reads_across_tags_locked` | Their round trips, and those that took locks |
| `commands_across_tags`, `transactions_restarted`, `transactions_recovered` | Such commands, their fresh starts after a conflict, and locks that it was asked to clear away |
| `background_transactions`, `background_restarted`, `background_waiting`, `background_locks_yielded` | The like for batch jobs, and the locks that they have given back |
| `transactions_waiting`, `transactions_held_back` | Those that have yet to begin, and all that have had to wait for room at a node |
| `nodes_down`, `nodes_lost` | The nodes that this router cannot reach, and how often it has lost one |
| `log_height`, `log_fresh`, `log_forked` | Its copy of the command log |
| `estimated_keys` | The nodes' estimate, which counts overwritten and deleted keys for a while |
| `clients_without_login`, `login_timeouts`, `client_buffered_bytes` | Connections |
| `reload_failures`, `tls_server_cert_expires_in_seconds`, `access_log_skipped` | The router's files |

### Batch jobs

- A read of 16 tags or more whose keys keep changing takes its locks in the same way, whoever sends it. But an unmarked user's takes plain locks if the cluster is slow, its thread serves a job, or it has waited 1.4 s. And while a thread serves writes across tags, reads of 64 keys or more across tags share 50,000 keys a second there.

## From [use/commands.md](../../docs/use/commands.md)

### What fails with a write

When a write gets one of the errors from `TRYAGAINLATER` to `PARTIAL`, the connection's later writes to its tags fail with it, if they reached the router before that error left. So you can send them all again, in order.
Say that `SET {a}x 1` fails, with `SET {a}x 2` pipelined behind it: the second fails too, and so does any write that arrives before the second's error has left. Behind `DISKFULL` or `TAGFULL` they get that same error, deletes too, or `TRYAGAINLATER` if the write had several tags. Reads still run. Otherwise they get `TRYAGAINLATER`, and so do reads that have not run yet.

- A write that is still on its way when the last such error leaves looks like a resend, and runs. If it depends on an earlier one, wait for that reply, or use `ATOMIC`.
- `DELRANGE` counts as a write to every tag. So does a write that is refused for overload, or on a tag whose `TRYAGAINLATER`s have followed each other for a second.
- After a write across tags gets `UNKNOWN`, the connection's writes to those tags get `TRYAGAINLATER` until the range that decides it has answered.
- A write that shared a round trip with an `UNKNOWN` one may still succeed after it. Commands across tags that share one may also share its error.

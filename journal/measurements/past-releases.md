# What each release changed, in full

> **Releases.** The long lists that the changelog sums up.

The upgrade steps are in [the changelog](../../CHANGELOG.md).

## Format 5 (`5afc9e75`)

This release only fixed bugs.

### Lost data and wrong answers

- No copy takes its data from just one other unless operators sign for it, so an altered or lying copy's data is not served. Such a range waits: `status` shows `WAITING`, and one `draft vouch` covers all of them.
- A copy takes an entry that it cannot check only if two voters hold it. A router's replaced key, and a withdrawn right to purge, stop counting on a node 10 s after it learns of the change.
- A lying leader can no longer end `ONCE` ids days early in an upgraded cluster, replay a settlement, or, while both followers stay up and in reach, rerun a write whose reply the range has forgotten. A rebuild's survivor is no source by itself once the range may have served.
- A `WATCH` survives a move whose new copy comes to lead, and a failover to a copy that has restarted.
- A leader commits a write only once its own disk has it. A write therefore waits for the leader's sync even if both followers are faster.
- Only one process counts as a node at a time, so an old host that boots again after a move loses no writes and gives no old value. An emptied disk does not pass for a new one.
- A node whose store is emptied, older than its log, or damaged before a split waits for every voter and says so. So does a disk that others know to be old, which `draft vouch` no longer covers.
- Writes that a range went on without are reported and kept even if it has since merged.
- A pipeline whose replies came to about 8 MiB no longer has its writes applied twice.
- However long a pipeline is, a delete does not pass a write of its key while `TAGFULL` or `DISKFULL` refusals of that tag go on.
- A `DELRANGE` that got `UNKNOWN` no longer lands after the connection's later writes, nor such a write after its `DELRANGE`.
- When a write fails, so do its tag's later commands that had reached the router, so resending them keeps their order. That includes `DISKFULL`, `TAGFULL` and `DISPUTED`; behind the first two, reads and deletes of other keys still run.
- A `WATCH` that failed always aborts its transaction, and spoils no later one. One that is left on a pooled connection costs one error and one abort.
- Snapshots that were refused in an outage no longer hold up other snapshot commands while they are dropped.
- A `WATCH` outlasts a transaction that a change of its user has aborted.
- A watched transaction that got an error aborts if it is sent again without its `WATCH`, even if it was changed, writes nothing or had others pipelined behind it. That abort, and the one after a failed `WATCH`, is `EXECABORT` if nothing is watched, since redis-rs takes nil for success. A repeat under `ONCE` gets its first reply although its tag is full.
- An epoch loses and hides no keys, whatever it discards. No range's id is used twice, and the map catches up with every split, merge and move. An epoch also keeps the amendments of the blocks that it discards. Its draft stops unless most nodes answer, and at a longer log that no one confirms.
- `draft rebuild` asks every surviving node what it holds, and takes the best whole copy. The new range keeps its disputes and remembered replies, and its snapshots are exact. Copies that it does not use are kept if they may have newer writes.
- A copy that is emptied while its disk is full erases no rows of a range that has split from it.
- A range that operators sign to begin empty does not begin with the copy of a node that had been repaired around. If a move leaves no other survivor, the draft stops with the slip `outdated`.
- A rebuild is signed for one charter, and stops at a range that lives on beyond the map, so none is repeated after an epoch.
- A retired node serves no router once approvers refuse its key. Nor does any node that has heard neither two approvers nor most live nodes for `dead_after`, or 30 s if that is shorter. **So while the approvers are down, ranges serve only if most live nodes are up.** A drained one erases its disk when it is retired, and never at a rotation of its key or while a range may need it. Retiring one that keeps dropped writes, or is stopped and may keep some, needs `--allow kept`.
- Every version of a disputed row outlasts moves, images and splits, and its fellows keep it in case its node dies: see `kept --versions`. `disputes` invents none, and a dispute can be settled whichever copy leads.
- A restore loads nothing that it has not verified, and drops no key for its name. A finished backup is never rewritten, and `backup create` does not exit 0 without one, on a base that is cut short, or for a finished one with other options.
- `ONCE` ids do not expire out of a slow backup or one that spans a merge, during a restore, or early after `keep_once` is cut. Two voters must sign for their end, so a leader cannot go by an earlier `keep_once`. Until `draft upgrade`, merges wait while a backup's snapshot is open.
- A value that is altered in a node's cache is mended, and a leader whose row is wrong hands over at once. Large ranges are compared however often nodes restart. A copy that was away for over 32 terms reports writes that may have been lost.
- The example ledger can finish whatever it has begun, and the settlement example accepts fractional dates.

### Security

- Removed operators' keys can no longer capture a process that starts, or have `sign` show one change and endorse another.
- Approvers on empty or old disks wait for the log, and begin no other while anyone whom they reach knows it. `audit` fails on a log that contradicts the charter file or ends before it. `audit` and `submit` exit with 1 if only one approver answers.
- A signed epoch lapses a day after it was drafted. A router that starts asks the nodes about its first map, and takes none that they oppose.
- No error quotes a key or a value from a file, and the access log leaves out a name that no user has. A users file that is cut short is refused.
- A recipient who has been dropped can no longer test guesses against later encrypted backups.
- No user can stall a router or exhaust its memory with `CONFIG GET`, `COMMAND` or `INFO`, or end another's `SCAN` cursors.

### Service

- The longest-running router no longer slows down as others restart. Deep pipelines are slowed and not refused, and get their replies at SIGTERM. `DBSIZE` answers within 4 s.
- A log that no one reads hangs no process, and running processes outlast an outage of DNS.
- A certificate chain that no client could use does not replace a good one, nor does one that newly lacks a `subjectAltName` or the right to sign, or rests on SHA-1, with RSA-PSS too, or drops a host.
- A restart is still proved after a witness has missed 1,024 starts, and no longer only 32. So it is after approvers were replaced in turn, and beside a voter whose disk has hung.
- A leader hands over when a checkpoint or a single read hangs. A range no longer stops for good after a bulk load and power cuts, or because a lying node has used up its terms.
- A restart no longer stops a split's upper half while the log is stopped. Routers follow a node to its new address although the old host runs on.
- A move ends although a third voter is cut off from its peers or has a full disk: that voter leaves in the source's place.
- Years of maintenance holds no longer leave a map that cannot be opened. Three new approvers no longer stall an epoch.
- A wrong date no longer halts the log, or changes a hold. Revoking an approver stops no draw, and a large budget for balance gets no coordinator accused.
- Retired and dead nodes no longer slow failover. `draft upgrade` does not wait for nodes or approvers that are down.
- A range that has lost every copy can begin again empty, with `draft rebuild --allow empty`, so that its keys can be restored. `restore --escaped` takes its span as it is printed. A rebuild can name a lost node whose name a new one has taken.
- A snapshot no longer saturates nodes with very many ranges, keeps ids from expiring, or becomes impossible to list. One broken or timed-out request to S3, or another job that keeps failing, no longer stops a backup.
- A range no longer stops for good when its leader is lost in the middle of a move, when a removed copy has missed its removal, or after a liar is revoked. A voter that is only behind catches up from the log.
- A drain ends beside a voter that is partly cut off or very slow, and beside a node that cannot take copies. A repair with one possible destination tries it again after `dead_after`. Retired members no longer slow repairs.
- A repair over a slow link sends its data about once, as does a voter that catches up over one. Fewer repairs take a second image, and an emptied disk is refilled without needless waits. A node that crashes within `dead_after` of each start is replaced, as is one with an unreadable sector, and a leader whose disk reads slowly hands over.
- After a power cut in the middle of a merge or a move, ranges serve without waiting for an approver.
- A follower no longer replays purges, or writes with large replies, at a few dozen a second. It used to fall behind, and the loss of another voter then stopped the range for up to 30 s.
- A range with a long uncommitted log recovers even if its followers' `--memory` has been cut.
- A reboot beside a voter whose disk has hung no longer waits for operators, and nodes with tens of thousands of copies start sooner.
- A full node frees its space once keys are deleted, also when another file has taken the last of its disk, and a bulk load no longer leaves small disks full for good. Overwritten rows give their space back.
- A node keeps to `--memory` in large deletes, purges and repairs, and with many copies. A long tag, or overwrites beside a snapshot, no longer stall other clients. Under a snapshot, `DELRANGE` deletes tag by tag, and new snapshots no longer make it begin again.
- A range goes on splitting after reverse listings, deletes of its lowest keys, and restarts amid purges.
- No number of errors hangs a client that writes its whole pipeline before it reads. In an outage a pipeline is answered within 4 s, and large reads no longer fail for having left together. One existing record no longer fails the rest of an add-only user's pipeline. A deep pipeline of listings, counts, purges or logged transactions is slowed and not refused.
- A burst of TLS clients logs in as fast as the router can sign. Silent connections no longer keep operators from the console or from `alerts`. The embedded client retries through an overload.
- A snapshot that was refused in an outage is dropped afterwards. The embedded client's descending page of an empty span is empty.
- A node whose memory has put keys out of order stops, and writes no table that repairs could not mend. A key that is altered before its write is applied no longer makes the node panic.
- `can-stop`, `wait` and `status` do not count on a node with a bad sector. A node that has lost its files amid purges is not named in `flood`.
- A nearly full disk drops the log entries that earlier checkpoints saved, and logs deletes no faster than checkpoints release its log. So large deletes that free nothing no longer fill it, though they may wait.
- Merges no longer keep `ONCE` ids from expiring.
- A range needs no operator after a crash at the first step of a move that an epoch then discards, if it is back within the hour.
- An epoch can be submitted when one approver is left and its last block bears a replaced key.
- `TAGFULL` ends once `range_bytes` is raised or enough keys are deleted.
- Every approver of a new cluster records its nodes' starts, even before the log's first block. A node whose trouble has ended does not go on probation because its peers' ended sooner.

### Operators

- An alert stays listed, with its age, when approvers restart, lose their disks or are replaced. No wrong date hides or ends one, and there is room for every node's.
- An approver that is new or catching up accuses no one, and is not accused. Nor do ordinary restarts, or the cluster's own pace of repair, have honest nodes named.
- A coordinator that sends full batches is not dismissed for the log's slowness. Nor is a node accused of an image that differs from a map which an epoch left wrong. `status` says when a range waits for witnesses. An observer's or a reader's bare word is no accusation.
- A signed split can be submitted twice.
- A retired member's alerts no longer hide those of a successor with its name. `submit` does not take nodes' silence for the end of a dispute.
- Repeated testimony, commands that are seconds out of date, and testimony against a node that everyone hears (`testimony-disputed`) are reported.
- Votes, polls, testimony, receipts and disk marks about things that do not exist are reported, and so are empty batches. `alerts` names the approver that shows a false alert.
- A command fails if it cannot write its result, and `user` changes no password that it could not print. `draft`, apart from an epoch, fails unless two approvers confirm the charter. `charter --fetch` mends a file with an amendment in whose place the log took another.
- `health` has the new problem `no-users`, and a long reload error no longer hides a router from it. The console stays current while two approvers hang, keeps the spaces in keys, and no longer overstates a repair of overwritten data.
- `draft retire` stops with the slip `majority` if running copies wait for that node. The advice for an emptied disk beside a lost voter can be followed, and no alert advises revoking a range's only source.
- `can-stop` checks every role, whichever process is named, and counts no process that has just hung. `restore --give-up` says what it really did, and `verify` checks a backup's signature.
- `can-stop` does not count on a router that reports the nodes unreachable. `status` and `wait` say when a drain waits for a settlement, and `draft vouch` waits for approvers that are starting. `draft rebuild --rack` spares the running successors of a rack's retired nodes.
- A backup still opens by its digest if a late write of an earlier run in the same place has replaced its manifest.
- `backup verify` fails if a backup's spare manifest is damaged or missing, and asks for none of an earlier release's backup. A restore stops, and says why, if a range has no room to note its closed keys.
- The access log's file is synced before a logged write or a `DELRANGE` is sent. A command with very many keys no longer stops its router's thread while they are logged, or gets `NOLOG` from a sound log.
- A refusal logs at most 4 KiB of its key, and the limit on floods counts those bytes, so no user can fill the log's disk with a burst of requests. A command with long keys does not get others' writes refused by a slow log.
- A renewed certificate's hosts are compared as clients match them: addresses, wildcards and common names.
- A refused change of a write-once key is always logged, and `EXEC` gets `NOLOG` when it cannot be logged. No later write of a pipeline overtakes one of its tag that got `NOLOG`.
- A secret key or a password that is given as an argument, in place of its file, is refused and not printed.

## Format 4 (`ef283585`)

### Safety

- Waiting no longer makes a restarted disk believed. If machines lose power together and one stays dark, its ranges wait for it or for `draft vouch`, where 0.3.0 went on after a minute and could lose writes.
- A copy takes only an image on which two voters agree, so a range that `status` calls whole can lose any copy at once.
- A range's clock moves only when two voters sign for the time, so no one node can end `ONCE` ids early by it, and no outage makes followers doubt an honest leader. `leader-doubted` is no longer raised. Ids and snapshots last a little longer than before.
- Three wrong answers are fixed. A read could miss a transaction that had failed only on an altered leader, an `UNKNOWN` write could land after its connection's next one, and a snapshot could hold a later write.
- No process takes an amendment that the log does not hold, or a map or a fork on replaced keys.
- A write that the access log cannot take gets `NOLOG`, and that log ignores `--log-level`. A process exits when a background save cannot be synced. Writes that are reported as dropped never expire.
- A copy that was replaced while its node was away keeps and reports the writes that its range went on without, even if a late message reaches it first.
- The example ledger keeps a declined payment declined after its id has expired. Writing a ledger shows how to do so in your own.

### Service

- A node that crashes beside a dead one serves within 2 s, and so does one that reboots after the other has failed.
- A busy range's writers are slowed so that its repair ends, nearly always with one transfer. Missed entries are kept for as long as they fit, and no longer for an hour.
- A range that cannot commit takes no room from its leader's other ranges, and remembered replies go to the store when memory is short.
- Reads of keys that are being written no longer take a log entry, and `reads_through_log` counts every read that does.
- A slow or unreachable node hands over all its ranges at once. Load no longer moves a leader, and a hot range always waits five seconds to split.
- `node_sync_seconds` and `node_paused_ratio` are now means that fade over about 10 s.
- A node answers cached reads with less work, and a short listing no longer waits behind background work.
- Each of a router's threads has its own links to the nodes, and passes values on without decoding them. A read waits at most 600 ms for a follower's hash before it goes through the log.
- A `RANGE` that runs out of time replies `PARTIAL` with the key to go on from, and a `SCAN` returns its cursor.
- One slow approver costs a process or a command only a second or two.
- `scripts/build-tuned` builds a faster program from a profile of its own run.

### Backups

- Nodes refuse a restore's keys until it has ended, or `restore --give-up` is run. Restored keys have exactly the backup's `ONCE` ids. `restore` prints what it wrote, and fails if that is nothing.
- Backups work on nearly full disks, and neither stopped backups nor clients' snapshots keep one out. A download that breaks goes on from where it was.

### Operators

- `audit` shows each purge, each read with a reader's key and each settlement, and lists every signer that any approver can prove.
- `status` lists snapshots, and says why small ranges do not merge. `draft merge` orders that.
- `status` and `alerts` show nothing on one approver's word alone, unless under its name, while three answer. `charter --fetch` fails if only one approver answers. Messages under a replaced key are reported even when they have no effect.
- The new alerts are `key-shared`, `late-statement`, `repair-held`, `replaced-key` and `slow-source`. An alert ends once its key has been replaced. Ending a hold, or a rack's return, raises none.
- The new problems are `log-failing`, `no-page`, `nodes-held`, `restart-unproved`, `restore-unfinished`, `snapshots-left` and `users-differ`.
- SIGHUP opens `--log-file` again. A leading `{*}` in a user's `--prefix` stands for any tag. The console finds racks and operators.
- The systemd units no longer pull in `time-sync.target`, and a loop that pins itself to a core respects `taskset`.

## 0.3.0

### Load

- Leadership and splits follow a hot spot within a second or two. Scans and large values count toward
  `range_ops_per_s` as several commands.
- Large values give way to small requests, so a bulk reader or writer is slower beside other traffic.
- A busy router reads its clients in rounds. `WATCH` takes one round trip however many keys it names.
- In a large cluster, an idle range tells its followers of a commit more rarely.

### The store

- Tables have a new format, and are compressed where that pays. A row that is not cached takes one disk read, and never holds up the
  event loop. Older tables are rewritten in the background.
- A purged span or a removed copy gives its space back at the next checkpoint, and leaves no tombstones. Space that overwrites and
  single deletes take is freed sooner.
- `bench --compressible` writes values that compress.

### Data and identity

- A data folder bears its cluster and its member. A process refuses any other, and leaves it as it was.
- No answer rests on one copy. Copies that answer differently are reported with the key (`answers-differ`).
- A row on which no copy can be outvoted gets `-DISPUTED`. `countersign disputes` shows every version, and `draft settle` ends any dispute,
  also one about a `ONCE` id.
- Rows that a snapshot replaces and writes that a copy drops are kept for the grace time, and `countersign kept` lists them. Dropped writes that may
  have been acknowledged are reported (`writes-dropped`).
- A node whose writes fail under a quota says that its disk is full until they succeed.

### A hostile node

- Routers seal each write for every copy, and believe a reply only with a follower's receipt. So one node can forge neither (`forged-write`, `false-answer`).
- A follower asks the other before it gives up its data, or follows a clock that has jumped (`leader-doubted`).

### A hostile coordinator

- A message is judged by its sender's role, its kind and its size before it is decoded, and each key has one share of a process's
  time and memory however many links it opens.
- No traffic, pause or other work puts off the standby's turn. Deaths and repairs have a clock of their own, and
  approvers refuse a move that needlessly goes to a node which is down (`unreachable-destination`).
- A drain or a change of the copy count starts its moves a few at a time, so repair goes first.
- Every batch ends in a logged verdict or an alert, and an illegal one costs the turn even if it is never logged. Proposals on unknown
  parents (`late-proposal`), heads with no certificate (`rival-head`), false proofs, and snapshots that pose as ahead of the log are reported too.
- One coordinator and one approver can add at most 4 blocks and 2 KiB a second to the log.
- The drills `costly-messages`, `expiring-head`, `false-stall` and `log-flood` are new.
- A copy consents to blame a move's destination, to undo a move or to split only on what it has seen itself. A range skips
  at most two destinations, within the caps, and approvers report each skip.
- Two nodes are given hardly more ranges in common than chance gives them, and approvers report balance moves that pair nodes up.
- A node's replaced or retired key consents only to orders that were certified before that.
- Under version 2 of the rules, losing one rack costs no range its majority at any step of a move, with five copies too. With only three racks, a change of the copy count is the exception.

### Service

- A node that stops cleanly serves again within about a second, although another voter is down. So does a whole cluster.
- A node that is much slower than its peers hands its ranges over, and routers stop asking it.
- A split needs no election. Messages on quiet links are gathered, which lowers latency on separate machines.
- Although it answers from two copies, a small cluster serves realistic traffic as fast as 0.2.0. It takes more CPU for that, and its peak on
  plain values is a third lower.
- A busy loop of a node or a router pins itself to a core that no other has claimed.
- Nodes whose data is far larger than their memory spend half as much of their event loop on cold reads, and a node keeps within a `--memory` of 128 MiB or more.
- Neighbouring keys that are deleted one by one free their space and leave nothing for a listing to cross.
- A node that has been away takes the entries that it missed, compressed, and no snapshots, whatever its `--memory`.
- A copy of a busy range needs only one snapshot, however much is written while it travels.
- `DELRANGE` and the client's `delete_span` purge a span at a cost that goes by ranges. Users need `--delete-spans` for it.
- Under version 2 of the rules, every split by size gives its child a window of its own, so keys that grow at one end spread.
- Under version 2 of the rules, ranges merge when they are small and cold. Boundaries from the genesis and from `draft split`
  stay until operators sign `draft merge`.
- Deleted records, large reads and cold disks no longer hold up a node: listings, backups, snapshots, comparisons and cold lookups
  run on other threads. A purged range is repaired like any other.
- Another node cannot hold a node's event loop, or fill its memory, with entries that no command makes or that it never commits.
- `ONCE` ids expire however fast a tag takes new ones.
- `status` says when ranges are down because copies from an old disk wait for a lost voter.
- Approvers check their old blocks, report damage and fetch them again. `audit` reads every approver's copy.
- A maintenance hold lasts its time after approvers' clocks were wrong, and `submit` refuses one that is over by their clocks.
- Nodes that share a machine no longer take turns to replay blocks.
- A node that routers or some of its peers cannot reach hands its ranges over, and `status` and `health` name it.
- `status` and `health` say which ranges keep failing requests and why, as routers see it.
- `status` has keys, stored bytes, free space, slow nodes, program versions, and the age of its figures. Approvers that have just
  started give none until they have heard everyone.
- Large values have a window of their own to each node, so a pipeline of them no longer fails other clients' reads.
- A later release that keeps the protocol and the stored formats can be rolled out, and back, one process at a time.
- A host name that is slow to resolve delays only its own link, and all its addresses are tried. A process waits for its own name
  at the start.
- Connections to a node or an approver cannot take the descriptors that it needs. SIGHUP stops no role.

### Commands and users

- `ATOMIC` applies conditions and changes within one tag, all or none. `DBSIZE`, `TYPE`, `STRLEN`, `UNLINK`, `GETDEL` and `GETSET` are new.
- `SNAPSHOT CREATE`, `LIST` and `DROP` manage moments of the whole cluster, and `AT` reads one. The example ledger takes its trial balance so.
- A change of user no longer drops a `WATCH` or splits a transaction. Any refused `WATCH` aborts the next `EXEC`, and a mistyped `EXEC`
  ends its transaction.
- The example ledger has holds and reversals, and conserves money when payers share an id or ids have expired.
- `user add --add-only` and `--write-once` make records write-once. Routers log logins and refusals, and with `--log-writes` each key.
- The users file and the certificate reload independently. An unfit certificate is refused, with its cause.
- Clients cannot take the descriptors that a router needs, and those without a login cannot keep users out.
- `INFO` has keys, command counts, memory and processor time, so that a Redis exporter works.

### Backups

- Every backup is of one moment of the whole cluster. Before, a restored ledger could hold half of a transfer.
- Backups can be incremental (`--base`), encrypted with age (`--encrypt-to`), shared among machines (`--share`) and resumed
  (`--resume`), and outlast two minutes of errors from S3. Earlier versions cannot read them; earlier backups still restore.
- A restore can be shared and resumed too, and can bring one span into a running cluster. It overwrites nothing.
- A backup needs only the key of a *reader*, a new role whose writes nodes refuse. It is signed with that key, and names its
  source cluster.
- Of two backups to one place, or two restores into one cluster, one is refused.
- S3 requests and the webhook follow no redirect and no proxy variable.
- Exports, split keys and log files are for their owner only. An export replaces an earlier one only once it is whole, and never
  replaces a key or a charter file.

### Operators

- Approvers keep checkpoints of the log. The console, `audit --since` and a new approver begin at one, in seconds.
- `countersign archive` moves an approver's old blocks to a file, which `audit` and `console` read with `--archive`.
- `ceremony check`, `draft`, `review` and `sign` say what a change means, and stop at a likely slip: a rack that looks like another,
  a limit far from the usual, an address that cannot be dialled, the last router.
- `draft rotate --keys FILE` rotates any number of keys under one round of signatures, a rack at a time. `draft revoke` takes
  several names.
- Operators have names. `audit` says what each amendment changed, `--node` takes any member or operator, and `--extends HASH`
  checks that an earlier head is still in the log.
- The guide runs from top to bottom, stops where a step fails, and covers TLS, users, DNS, key design and sizing.
  `charter --names ROLE` lists members for scripts.
- Each systemd unit has its own user, and is restarted for as long as a fault lasts.
- `scripts/install-from-packages` keeps the release profile.

### The console

- The page opens with four answers: whether data is safe, whether clients are served, who is accused, and when repair ends.
  Every alert and problem says what happened, whether it took effect, whether data is safe and what to do next.
- No reading older than 5 s is shown as current, on the page, in the metrics or to the webhook. Problems that can be neither
  confirmed nor ruled out are marked so, and move from the metric `problem` to `problem_unconfirmed`. **Copy the new
  `deploy/prometheus/rules.yml`** to keep their alerts firing meanwhile. A silent node's own figures leave the metrics.
- One search finds a key, range, node or block, with its whole history and who approved each move.
- Live failures come before alerts. `nodes-down` is one problem for each rack, and having no router is critical. Summaries are
  now sentences, so match on `code`.
- The time left goes by bytes, and is shown only once it is steady.
- Stored bytes, free space, slow and unreachable nodes, versions, failing requests, certificates and a failing webhook are shown.
- The page is legible from 390 px up, works by keyboard, and keeps focus and clicks as it redraws.
- Connections without the password cannot crowd out those with it. SIGHUP reloads the password and the certificate.

## 0.2.0

### Safety

- A copy that came in a snapshot no longer confirms its source, so an altered copy cannot outvote a sound one. The new alert
  `copies-disputed` names the key when nothing shows which copy is right.
- An approver that leaves a void branch of the log no longer signs old heights again.
- Commands are judged at the head that they name. Illegal commands on ranges that just changed, late illegal proposals and
  warrants under an invented charter are now reported. A repeated alert shows the new incident's evidence.
- A range that lost two of four voters during a move can be rebuilt.
- Rewriting the users file or the charter file keeps its owner, mode and symbolic link, and concurrent edits of users are all
  kept. Backups into an existing folder are private. `backup verify --split-keys` writes binary keys in a form that a new
  cluster accepts.

### Speed and scale

- Routers serve clients on several threads (`--threads`). Under overload they refuse early and slow bulk loads down, and their
  timeouts stretch with the nodes'. `INFO` gains `clients_in_line` and `line_wait_ms`.
- Requests and log entries cost less, and rows that are not in memory are fetched off the event loop.
- Ranges are copied faster. Repair, checkpoints and merges give way to busy clients, and a range that has lost a voter overtakes
  other snapshots. Small nodes keep within `--memory`.
- Checkpoints no longer starve on a saturated core, where logs grew without bound and repair stood still.
- Large clusters budget their pings, dials and retries, and spread a flood's moves out.
- Charters are kept and sent as differences, so hundreds of amendments no longer outgrow a message.
- Every range that has lost two copies can be listed, `status --json` gains `head`, and SIGTERM stops an approver on a full disk.

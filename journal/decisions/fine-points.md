# Fine points that the manual leaves out

> **Checking.** Why the manual was cut, and the exact bounds, special cases and past runs that it no longer states.

**Problem.** The manual had reached 38,000 words against a limit of 36,000, with four features still to describe. Each fix had added its special case to a page.
Earlier cuts had squeezed sentences instead, and a review found many of them exact and impossible to follow.

| Option | Verdict |
|---|---|
| Shorten the sentences again | Rejected. That is what made the riddles |
| Drop whole pages | Rejected. Each has a reader, and tests run or read the longest ones |
| Drop what is said twice, what no reader acts on, and past runs | Chosen |

What was said twice is simply gone. A paragraph that lost anything else is kept below as it stood at format 6, so that no reason or bound is lost. These paragraphs are not kept up to date: where they differ from the code, the code is right.

## From [internals/architecture.md](../../docs/internals/architecture.md)

### A write

The range remembers the reply until the router has it. So when a router retries, under any leader and after any split or move, it gets the first reply and nothing is applied twice.
A range remembers 256 routers' threads and 16 MiB of replies. A write whose number it has had to forget starts again under a higher one if a follower confirms that it never ran. Otherwise it gets `UNKNOWN`.

### A read

A lying leader could still hide a write that only the third copy has confirmed. So each answer names the last write to the key that its copy has promised, and the read waits for that write.
The router also holds the third node's *lease*: a list of the peers that it has left out, with its word to add none for 150 ms. If that lists either answerer, the third is asked too. Without a lease the read goes through the log, unless both answerers have left the third out.

### A failover

Ranges send no heartbeats, since a node may hold thousands. Nodes ping each other instead, and a follower trusts its leader for as long as it hears
the leader's node. A node that leaves pings unanswered for 400 ms counts as silent, and its followers elect new leaders. That wait grows with the usual round trip, so that overload does not set off elections.

A leader also hands its range to a better voter: one with disk space, that fewer routers miss, that is not on probation, or that reaches more of the other voters, in that order.
A node is on *probation* from when requests have lately waited there for 10 ms on average, for its loop or its disk, and four times as long as at its peers, until that has halved. It then hands over all its ranges at once, and routers ask others first.
When the trouble has passed, leadership returns, which keeps leaders evenly spread. Load moves no leader.

### A move

The learner pulls [an image on which two voters agree](../../docs/trust/second-opinions.md#the-agreed-image), while the range goes on serving. A node takes the most
endangered ranges first. It keeps to the charter's repair rate, and slows down while requests wait for its event loop.

## From [internals/processes.md](../../docs/internals/processes.md)

### Inside a process

Each process runs its logic and all its links on one event loop, in `io/net`. A node also has a thread that syncs its log, and background threads for [the store](../../docs/internals/storage.md). To use more of a
machine, run several nodes on it and give them the same rack. A router has several identical loops. A busy loop that has had to wait for a core pins itself to a free one, among those that `taskset` allows.

### Short turns

Memory is shared out too. One range may take only part of what is still free for unapplied entries, so a range that cannot commit does not stop the others. Since a peer may lie, what it sends has bounds of its own.

These can still make a turn long:

- One command is worked out, logged and applied whole. That is why it has [limits](../../docs/use/commands.md#limits), and a write of several MiB still takes tens of milliseconds or more.
- The loop waits for the disk if a block is evicted just after it was fetched, or if a range must read back its remembered replies to choose which to forget.
- Saving the state of 1,200 busy copies at a checkpoint takes several milliseconds.

The first `RANGE` across tens of millions of deleted keys of one tag may outlast the router's deadline. A retry skips what that one has crossed.

### Links

A link whose packets vanish is closed after about 4 s of use. Elections do not wait for that, since nodes judge each other by their own pings.

### Each key's share

One stolen key must not be able to keep a process busy. So each key may use only a share of the loop's time and memory, on all its links together: half for an approver at another approver, and otherwise a quarter.
Once it has used that, its links are not read for a while, and if that lasts it is reported as a `flood`. Nodes and routers carry the data, and so may use all of each other's time, though only 10 ms at a stretch, or 2.5 ms between nodes. Delays that a peer may have caused never make a node ask to be left out.

One router's key may open 1,024 links to a process, an observer's or a reader's 256, and any other 16. Connections that have proved no key are few and short-lived, and cannot take the file descriptors that the process needs.

### Short turns

A wake-up, a system call and a sync each cost more than the request that they serve. So a busy loop waits up to 1 ms between turns, and serves more requests in each. An idle process, or one with a lone client, does not wait.

## From [internals/storage.md](../../docs/internals/storage.md)

### Formats

**The store** is a log-structured merge tree. Writes gather in memory. A *checkpoint* writes them out as sorted [tables](../../io/disk/src/store/table/mod.rs), and then replaces the one manifest that lists all tables.
So a crash leaves exactly the state at one checkpoint, and the node replays its log from there. A table holds up to 32 MiB, in [blocks](../../io/disk/src/store/table/block.rs) that are compressed with LZ4 where that pays.
Indexes and Bloom filters are cached, so a row that is not in memory takes one read of the disk. Tables from 0.2.0 and earlier are `lsm-tree`'s, and are rewritten in the background.

**A small file,** `NAME.file`, is a checksum and the contents. A list is `NAME.records` and `NAME.index`, which has an offset (8 bytes), a length (4) and a checksum (4) for each record.

### Encryption

| Encrypted | The key's id and the salt are in |
|---|---|
| [Each record](../../io/disk/src/wal/frame.rs) of the log | The file's name |
| [Each block](../../io/disk/src/store/table/block.rs) of a table, after compression | The manifest, and the table's last 24 bytes |
| [The manifest, small files and lists' records](../../io/disk/src/encryption/envelope.rs) | Their first 24 bytes after any checksum |

Each folder has an empty file `key-ID` for every key that it needs, and `key-none` while it has plain files. A process checks those before it reads anything.
Given a newer key, it rewrites every file in the background, `damaged/` included, and then removes the older marks. A crash only repeats the file in hand. The work waits while free space is below half the margin, and for a table with a bad sector.
A file in `damaged/` is wrapped as it stands, together with the older keys, so delete it if those must be gone for good.

### Space

A purged span or a removed copy gives its space back at the next checkpoint, within 10 s. Overwritten and deleted rows wait for a checkpoint, which comes within a minute, and then for a merge of tables. That is due once a sixth of the oldest data is dead, however small the rows that have replaced it. While writes come flat out, they take up to half as much space again as the live data.

### Faults

| Fault | What happens |
|---|---|
| The manifest is damaged or missing | All the node's ranges are fetched again |
| `store/` is emptied, or is older than the log | The log names each checkpoint, so the node reports `disk-damaged`. Its copies recover from all the other voters |
| A table still cannot be read at the next start | The node runs, reports `disk-damaged`, and exits whenever it meets that sector. Each of its ranges replaces it once there is a node to spare and its other voters are well. A hold puts that off. Balance moves to it are abandoned, with `learner-stalled`. It tries the table again at least every 5 minutes, and all that ends if it can be read. If it then fails its checksums, the next start salvages it |
| The process keeps failing soon after each start | After three starts that each last less than `dead_after`, and once it has been away for twice that in all, its ranges replace it. A hold puts that off |
| A sync of the log or any one read hangs for 700 ms, or a checkpoint does while writes have no room | The node says that it is unhealthy, and its ranges fail over |
| Free space falls below an eighth of the file system, or 1 GiB if that is less | The node accepts only deletes. Rows that wait for a checkpoint count as written, and buffers, tables and the log are kept in proportion to the disk |
| Deletes come faster than a full node saves them | It logs a sixteenth of its free space between two checkpoints, or 256 KiB if that is more. Further commands wait as under overload, apart from a few small ones. A checkpoint holds them up for 2 s at most |
| One node is full and the others are not | Its copies sit out, and fall behind. Each takes an image once deletes have made its range smaller than what it holds, and looks for that every 2 s to 5 minutes. It needs two other voters that agree, and does not keep the rows that it replaces |
| Another voter fails meanwhile | The range takes only reads and deletes. The full copy uses its margin to catch up, if what it has missed is still kept and fits |
| A merge that drops rows has no room for a step | It gets `reserve-compaction`, which grows back only beyond that room. It never gets `reserve`, which is for logging and saving deletes |

### Memory

A node stays within a tenth of its `--memory`, which is 128 MiB at least. The kernel's page cache is not counted. About a quarter of a large setting caches rows, a fifth caches tables' indexes, and a fifth buffers writes.
Recent log entries and remembered replies go to the store when their share is full. When entries wait to be applied, or buffers to be saved, leaders refuse more writes. A leader has no more entries under way than its smallest peer could hold. A copy that can commit nothing before it has its range's whole log may take 12 MiB of commands beyond its share.

## From [internals/testing.md](../../docs/internals/testing.md)

### The tests can fail

`scripts/planted-bugs` [plants bugs](../../verify/mutations/README.md) in a scratch copy of the source, such as acknowledging a write before it is synced. Each bug names the checks that must pass without it and fail with it. In [the last whole run](../measurements/planted-bugs.md#the-third-run), at `5873f61e`, each of the 225 was caught, though one drill missed a bug that two others caught. A whole run takes about an hour and a half on 8 busy cores.

### Writing a test

When you fix a bug, add a script or a scenario that stages just its events. Then add a planted bug that brings it back, and name your test in its `caught_by`.
[The journal](../measurements/past-runs.md#failures-known-from-other-stores) lists the tests that stage other stores' known failures.

### Fault tests

A preloaded library cuts links, fails system calls and shifts the date, so the tests need no privileges. Each fault below strikes the leader of the hottest key twice: once in a quiet cluster, and once amid moves and splits.

| Kind | Faults |
|---|---|
| Process | SIGKILL; SIGSTOP; the date jumps by 100 hours |
| Network | It hears nothing; is not heard; is cut off with a router; is cut off from one peer |
| Disk, across a restart | Empty; an older copy; flipped bits |
| Disk, while running | A torn write; one failed sync; hung; no space |

## From [operate/alerts.md](../../docs/operate/alerts.md)

### Alerts

An alert stays listed for good. It counts in `health` until it has ended, or for 15 minutes after its last report. An approver saves a new alert before it acknowledges the report, and one that is new or was away takes over those that two others hold. After an epoch that keeps only one approver, that one's word does.

A coordinator's command is judged against the map that it was planned on. One that was legal then, and merely lost a race, raises no alert, unless it comes 2 s after that map was out of date. An illegal one is reported within a second, even if no block takes it.
A process that claims to be ahead in the log gets 6 s to prove that before it is reported. A message is passed over in silence only if it repeats what is already logged, if it is late and asks for no change, or if its receiver is too far behind to judge it.

## From [operate/backup.md](../../docs/operate/backup.md)

### Taking one

The cluster serves as usual while the backup reads a [snapshot](../../docs/use/snapshots.md) of it. Elections, moves and nearly full disks do not stop
it, but a range that cannot be read for two minutes does. Backups are not compressed.
A range keeps the ids of the backup's moment until the backup has read it, however short `keep_once` is.

### Verifying

| Object | Holds |
|---|---|
| `manifest`, `signature` | The format's version, the base, the recipients, and each part's span, size and BLAKE3 hash. They are written last, so an interrupted backup never looks whole |
| `parts/NUMBER-RUN` | One range's keys and ids, or those that the base lacks. If encrypted, each piece of about 512 KiB is an age file |
| `fingerprints/NUMBER-RUN` | 16 bytes for each item, by which the next backup finds what changed, and a restore checks the item before it loads it |
| `spares/DIGEST` | A copy of the manifest and its signature. A restore reads it only if the manifest is another backup's, and this digest is asked for |
| `claim-RANDOM`, `plan`, `receipts/NUMBER`, `drafts/` | The progress of an unfinished backup. `receipts` lists its finished parts, and has nothing to do with orders. By `drafts`, its runs agree on one manifest |

## From [operate/cli.md](../../docs/operate/cli.md)

### The `countersign` command

Times are written like `500ms` or `2h`, and sizes like `256MiB`. Commands that report something take `--json`. A command that fails prints the cause on standard error and exits with 1,
or with 2 for an option that it cannot parse. It also fails if it cannot write its result, unless the reader has only closed a pipe. An export never replaces a file that holds anything. Every file that the program makes is for its owner only, and it refuses a key file that others can read.

### Asking the cluster

`status`, `alerts`, `locate` and `audit` need the charter file and an observer's or a reader's key. They ask all four approvers, and work with every coordinator down.
`draft`, `submit`, `disputes`, `kept` and `charter --fetch` fail unless two approvers confirm the charter. Only an epoch goes on with one. `submit` still tries, and `disputes` and `kept` still print what the nodes say. `disputes` also fails unless every node answers.

## From [operate/monitoring.md](../../docs/operate/monitoring.md)

### The console

The page opens with four answers: whether data is safe, whether clients are served, who is accused, and when repair ends. That last is the time that the busiest destination needs at the recent pace, and appears only once it is steady.

Press `/` to search the command log for a key (`key account:17`), a range (`range 17`), a member (`n3`), a rack (`r3`), an operator (`ada`) or a block (`#17`). Write a key's other bytes as `\xNN`.
The console checks the log's older blocks in the background, and until it has, each result says where its history begins. It keeps their records in a temporary file under `TMPDIR`.

## From [operate/operating.md](../../docs/operate/operating.md)

### Retire a rack

A drained node erases its data when it finds itself retired, so start it once if it was not running; the old or the new charter file will do. A node that was retired with no drain erases nothing, since it may
hold the last copy of some writes. Nor does one that still has a copy which its range has not gone on without, or a version of a disputed row, or one whose key is only rotated. Deleting files does not overwrite a drive's blocks, so still wipe a drive that leaves your hands.

### Restart or upgrade every process

A range is *whole* if it has all its copies, and each is reachable, has disk space and no known bad sector, and is up to date. A whole range serves within 2 s of losing any one copy.
`can-stop` succeeds only if every range would keep a majority of such copies, and three approvers, a coordinator and a router would be left. A router that reports most of some range's nodes unreachable stands in for no other.

### Rebuild from the surviving copies

`draft` asks every other node of those ranges what it holds, a move's destination too, and chooses the whole copy with the latest log. Once the cluster has had an epoch, it asks every node. `submit` asks again. The signatures hold only until the next amendment or epoch. Either command stops in these cases, until you confirm with `--allow NAME`:

| Name | Why it stops | If you allow it |
|---|---|---|
| `outdated` | The survivor is only a move's destination, and its copy is from before it was repaired around. Stop it, and name it as lost too once it is dead, unless the slip says that another range needs it. Then allow this, and delete and restore those keys. `DELRANGE` needs an end, so for the last range give one above every key | The keys begin with that copy's old values |

A range that has lost *all* its copies is left out, and refuses its clients. No backup can be made meanwhile. When you are ready to restore its keys, draft the same rebuild again with `--allow empty`. It begins on a node that answers and has no earlier copy of those keys. Its review prints the span: give that to `restore --escaped`, as `--start` and `--end`.

**Power the lost racks off before you sign.** A retired node stops serving once two approvers have refused its key, and one that wakes from a pause of `dead_after` asks them first, for up to 5 s.
One that is [cut off](../../docs/operate/outages.md#a-node-that-is-cut-off) stops within 30 s, and `submit` waits that out if `dead_after` has not. But if more than half of the nodes are cut off from the approvers together, they go on serving any router that is with them, and those clients' writes are lost too.

## From [operate/outages.md](../../docs/operate/outages.md)

### Going on without a silent voter

**Shutting out.** When C falls silent, A writes in its log that it takes nothing more from C. If A finds that record after a reboot, it also has everything before it, and so every write that it ever acknowledged to C.
What it has acknowledged to B since is on B's disk, since a leader commits nothing before its own disk has it.
A node whose disk hangs falls silent within about 2 s, even if no client writes, since an idle node syncs its log twice a second. It does so more rarely with over 128 partners, and not while its disk is full. Until then C has not failed, as far as A can tell.
To let C back in later, A first has [its witnesses](../../docs/operate/outages.md#telling-a-disk-from-its-backup) save a new id, as at a start. If two approvers and B are all down at that moment, the range waits for one of them, and `status` says `no witness`.

### Telling a disk from its backup

So a node draws a random id at each start, and writes it on its own disk. It also tells its *witnesses*, which are the approvers and the nodes that it shares ranges with. A copy does not serve until three approvers have saved the id, or else all its range's other voters. So a restart needs no approver while those voters are up.
On Friday, A asks them for the last id that they saw. They name one that Monday's disk does not know, so A learns that its disk is old. It reports `disk-old`, and waits for every voter.
One witness may lie, so a node's word does that only for the ranges that it votes in, and it takes two approvers to do it for all.

To go on without C, A needs the answers of three approvers, and of another of the range's voters. That still works if one approver lies, or was itself restored from a backup. It does not cover two old disks in one range.
A new approver takes over the id on which the other three agree, so approvers can be replaced one at a time while a node is stopped.
Approvers also remember how long each node's log was at its last heartbeat, and a disk with a shorter log counts as old. That is the only sign of a virtual machine that is put back together with its memory,
and it may come too late. So never resume a node from a snapshot of its machine.

A new node's disk is empty too. It differs from an emptied one in that those same witnesses have no record of the node at all, so a new cluster serves although one of its nodes never comes. If approvers cannot tell, because one is down and another has restarted, the node waits for [operators' word](../../docs/operate/outages.md#when-there-is-no-proof) that it is new.
An approver's own disk may have been emptied, so its lack of a record counts only if it has run since the log's first block, or the other three approvers have none either.

### Two processes with one key

A node takes part in a range only with the start of A that it has on record. A process that finds another's id at a voter stops voting in the ranges that they share, has its own id recorded, and recovers
from every voter. So while both run they take A's place from each other, and lose nothing, but those ranges may have only two working copies. Stop one.

Reads are covered too. With each answer, a copy says which start of the other copy's node it counts, and a router pairs only two that count each other.

The process at A's address in the charter keeps its links against one that was started with another address, and against any other host once both have been seen. The other is refused, and says so in its log.

### A node that is cut off

A node that hears neither two approvers nor more than half of the nodes, whether it counts the dead ones or not, may have been declared dead, and its ranges [rebuilt](../../docs/operate/operating.md#two-racks-are-lost). So after `dead_after`, or 30 s if that is shorter, it leads nothing and serves no router.
It says so in its log, and serves again as soon as it hears either. While the approvers are down, ranges therefore serve only if most live nodes are up, or most of all nodes. A very short `dead_after` is stretched to 2.5 s, plus 24 ms for each member.

### When there is no proof

With it, operators declare that the waiting nodes' disks lost nothing, and that no other host runs with their keys. So before vouching for a clone, power its original off. In case that is only cut off, `submit` waits until the start is 30 s old, or `dead_after` if that has always been shorter. The decision covers only their present start, and no disk that is empty, damaged or known to be old. The same command drafts the decision for [a single source](../../docs/trust/second-opinions.md#when-only-one-source-is-left), and the review says for each node which of the two is signed. If those

### Catching up

While a voter is away or behind, the range's other copies store the log entries that it misses. When it returns, it fetches them and runs each one itself, so it takes no data on another copy's word.
Writers are not slowed for it. While they keep the leader's disk or processor busy, it gains on them only by what its own has to spare, and `status` shows the range as short of a copy.

They give the entries up once an [image](../../docs/trust/second-opinions.md#the-agreed-image) would be smaller: at twice `range_bytes` for one range, and at least 1 MiB, or at twice the node's data for all its ranges, and at least 64 MiB.
They also give them up at a quarter of the disk's free space. The voter then takes an image.

## From [operate/performance.md](../../docs/operate/performance.md)

### Performance

**Every figure here is from before this release's fixes.** [Speed](../measurements/past-performance.md#speed) names its builds. In [a comparison with `d6161bec`](../measurements/cost-of-the-fixes.md), which has most of the fixes, they cost about a tenth of the realistic peak, and showed no cost to payments or lone writes. The other sections are of 0.3.0 or the builds that led to it, and the paths of reads, writes and repairs have changed since. No run returned a wrong answer or lost an acknowledged write.
[Measuring](../../docs/operate/bench.md) describes the load generator and the peers' set-up, and [the journal](../measurements/past-performance.md) has the earlier runs with their commits.

### Speed

```sh
options="--duration 8s --client-cores 8-23 --threads 10"
scripts/builds $options target/release/countersign COUNTERSIGN_0_3_0 --loads realistic realistic@150000
scripts/peers $options --cases peak --systems valkey-batch etcd
```

The build is `e50b1de`, from `cargo build --release`. Where it has two figures in a round, the trial ran twice. The host withheld some CPU in the third round.

| At peak, in a closed loop | Load in `scripts/builds` | `e50b1de`, thousands a second | 0.3.0 | Valkey | etcd |
|---|---|---|---|---|---|
| Realistic traffic | `realistic` | 464 and 439; 517 and 518; 345 and 346 | 259; 300; 199 | 286; 300; 218 | 19, with 92 errors; 28; 22 |
| Plain 256-byte values, in 64 ranges | `plain` | 682; 885; 625 | 331; 442; 423 | | |
| In 1,200 ranges | `plain-1200` | 652; 771; 561 | 333; 393; 302 | | |
| In 15,000 ranges | `plain-15000` | 527; 565; 402 | 237; 315; 263 | | |
| Payments from 2,000 connections | `payments` | 92; 101; 72 | 61; 74; 52 | | |

At the realistic peak, the p99 of writes was 21 to 30 ms, against Valkey's 138 to 194. In the next table, from the same rounds, each request is sent when it is due. Reads had a lower p99 than writes in every trial.

| One by one | A second | p99 of writes, ms |
|---|---|---|
| `realistic` on 0.3.0 | 100,000 | 16.6; 8.5; 8.4 |
| `realistic` | 150,000 | 9.9; 7.7; 11.8 |
| | 200,000 | 11.3 and 11.8; 10.1 and 9.5; 15.3 and 13.9 |
| | 250,000 | 17.0; 13.4; 22.4 |
| | 300,000 | 44.0; 19.6; 91.6 |
| `plain` | 325,000 | 10.0; 11.5; 13.1 |
| `payments` | 55,000 | 9.1; 9.6; 13.0 |
| `hot-key`, with 83% reads | 120,000 | 8.3; 7.5; 10.5 |

The peers were not sent requests one by one in these rounds. [Earlier runs](../measurements/past-performance.md#within-10-ms) did that.

`scripts/build-tuned` adds about a tenth at peak. It trains on the same kinds of load that are measured here, so other traffic may gain less. These rounds ran separately, on `780ddb3`.

| `realistic` | Tuned build | Release build | Valkey |
|---|---|---|---|
| At peak, thousands a second | 443; 443; 484 | 392; 404; 436 | 247; 194; 276 |
| p99 of writes in ms, at 220,000 one by one | 11.6; 11.3; 13.4 | | |

A command of several MiB, or of thousands of writes, holds up others. On 0.3.0, beside `MSET`s of about 7 MiB, another client's p99 was 77 to 494 ms, against 4 to 9 without them (`scripts/commands`).

### Failover

Those figures are from before copies waited to [leave a node out](../../docs/operate/outages.md#leaving-a-node-out). In debug builds, that added 200 ms to a kill, and about 160 ms to a pause or a cut.

### Scale

450 nodes on *one* machine (`scripts/rack-loss DIR`) overload its disk, and repair only 6,800 ranges a minute.

### Single parts

`scripts/overload`, `scripts/large-data`, `scripts/efficiency` and `scripts/growth` measure overload, data larger than memory, CPU at low rates, and a year of appends and purges.
The examples `log_speed`, `link_cost` and `throughput` time the log, a link and the embedded client. The ignored tests in `verify/faults/tests/upkeep.rs` time catching up and large commands.

### Single parts

The journal has these commands' [past runs](../measurements/past-runs.md), and their machines.

| What | Command | Result |
|---|---|---|
| Postings to one account | `cargo bench -p countersign-gateway --bench ledger` | 11,000 a second with 16 in flight, and 36,000 to 77,000 with 256 |
| Moves through the command log | `scripts/sustained-moves DIR` | 102,000 to 169,000 a minute |
| Five years of the log, which is 16 GB | `cargo test --release -p countersign --test monitoring five_years -- --ignored --nocapture` | A whole audit takes 39 minutes |
| Backup and restore | `time countersign backup create`, and `restore`, in four shares | 20 to 34 MB/s for each node, and 16 to 18 |
| A snapshot of 450 nodes | `scripts/snapshot_pause.py` | On 45 machines it took 3 s, and the slowest write 81 to 211 ms. One in six was refused |
| An open snapshot | `scripts/snapshot-cost` | The peak falls by 7 to 18% |
| A store of 20 times its memory | `cargo run --release -p countersign-disk --example store_age` | One disk read for a cold row, and 65 to 90 MB/s of writes |

`scripts/overload`, `scripts/large-data`, `scripts/efficiency` and `scripts/growth` measure overload, data larger than memory, CPU at low rates, and a year of appends and purges.

## From [trust/command-log.md](../../docs/trust/command-log.md)

### Ordering

An approver syncs each vote before it sends it. One whose disk is old or empty fetches the log, and learns from the others how it has voted. Until then it counts as the one faulty approver. After a start it also waits up to 3 s to hear how far the others and the nodes are, and signs nothing while it has proof of a block that it lacks.

Block time never goes back, and a block that is dated over 3 s ahead of two approvers' clocks is refused. If all their dates jump ahead together, budgets and rest times end early.
Once the dates are corrected, block time runs at half speed until they catch up. Deaths and maintenance holds go by steady clocks, and are not affected. A hold does not run down at an approver while that is stopped.

### The coordinator's turn

**By neglect.** Three approvers testify that it has left due work undone for 5 s. Repairs are timed apart from other moves, so keeping busy does not help it. Nor does going slowly:
it loses the turn if a death's last repair is not proposed within 12 s. For each full batch it is excused twice the time that the log took over it, since a standby would be no faster.

### Floods of moves

When a rack is lost, all its repairs are approved at once, and the nodes set the pace. A cluster of more than 64 members starts at most 1,500 moves a second, so as not to swamp its network.
Each move in a flood is checked exactly as a lone one is, so a harmful one cannot hide among them.

### Following

- If its source of blocks is slow, it asks a second one as well.
- It takes blocks that only replaced keys have signed once two of today's approvers say that their logs hold them.
- It takes no charter or epoch that contradicts its charter file, unless the operators of that file's newest charter signed it. A router or a coordinator drops a saved map that does, and a node or an approver refuses to start on one, unless the file has a later epoch.
- Its head is not fresh until the log has reached the charter of its file. Until then an approver does not vote. Nor does one with no block, once two nodes have named one. So approvers that have lost their disks wait for the log, and never begin another.

### Checkpoints

Replaying years of blocks would make a start slow. So a new router, an empty node or approver, the console and `audit --since` begin from a *checkpoint*: the map at one block, with that block's three signatures.
A checkpoint rests on those signatures alone, and not on the rules, so three stolen approvers' keys [could forge one](../../docs/trust/threat-model.md#two-or-more-approvers). For that reason a running process never takes one, except after an epoch.
A router or a reader that starts also asks the nodes about the checkpoint's block, and replays the log meanwhile. It takes the map as soon as most nodes confirm it.
After 2 s it takes it anyway, unless two or more have answered that they do not know the block, and no more have confirmed it. A node that has not caught up with the approvers since its start answers only if it can tell.

Each process saves its own map from time to time. Approvers also keep every block, and a checkpoint for each day or so of the log, or every few days in a large cluster. They check their old blocks in the background, and fetch damaged ones from each other.

### Records

A record holds no value. Each copy makes its own, so one node can invent a record but cannot hide one. A node that is killed can forget its last second of reads.
A node logs about 350 purges at once, or 40 on a disk that has just been emptied, and after that one in 2 s. Past 1,024 that wait, further ones are only counted, as `unlisted`.

### Forks and epochs

The way out, and the way to replace two lost approvers, is an *epoch*. Operators sign the last block that counts, and a new charter. The new approvers go on from that block, and processes on another branch take a checkpoint. Approvers keep the discarded blocks in the list `void-log`.

- The new approvers need the old log, so one old approver must stay. If all four keys are stolen, keep one, and `draft replace` it once the other three run. If only one is left, and the last block bears a replaced key, `--branch NAME` takes its log on your word.
- For an hour after it was drafted, or for the time of `--lapses-after`, whoever holds a signed epoch can announce it. Then it *lapses*. A process that has missed it takes it only from its charter file, in a certified block, or from two approvers or two nodes. If one approver announces it, the process asks the nodes. A coordinator cannot, and then needs the new charter file.

### After an epoch

Ranges may have split, merged, moved or been rebuilt on the discarded blocks. None of that is undone, and none of their ids is given out again: an epoch skips 4,096 ids for each number by which it raises the charter's.

1. Each node keeps what its discarded map knew. From that and from its own copies, it *outlines* in the log each range that the new map lacks: its id, keys, version and voters.
2. The map takes a row of outlines once they fit exactly over a row of its own ranges, and most voters of each of those stand behind them. If too many of those voters are lost, the word of most live nodes will do.
3. A range that was partway through a move or a merge gets its order again, and ends it.

That usually takes a few seconds, and has no deadline. `audit --list` shows each range that is adopted. A boundary that operators chose on the discarded blocks comes back as one that a merge may remove.

Nodes do not rely on any of this. They believe the map about a copy only if it has the same first key as well as the same id. They refuse a split whose child has the id of a copy that they hold, and a merge whose keys are not just those of the two copies.

### Blocks

A block's header names the cluster, the height, the parent, the time and the charter. It also holds a Merkle root of the entries, one of the orders that they gave rise to, and a digest of the resulting map.
Three approvers' signatures on the header *certify* the block. So a copy can check a single order from the header, those signatures and a Merkle path, which together are the order's *warrant*.

### The coordinator's turn

**By an illegal command.** Each batch names the head that it was planned on, which may be at most 10 s old. Its legal commands take effect whatever the others are.
A refused command is *stale* if it was legal at that head and lost a race, and nothing follows. It is *guilty* if it was illegal even then. That raises an accusation, and the coordinator gets the turn again
only if no clean one is left, or operators change its key.

## From [trust/placement.md](../../docs/trust/placement.md)

### Windows and caps

A move that only balances load never passes a cap, and may take a pair of nodes only to 1.05 times chance, plus 1. Any other move may pass a cap if every node that it could use is at it too.

### The patient attacker

It runs 450 nodes in 30 racks, with 180,000 ranges, for 30 days. A node fails every day, and on two days a whole rack.
The attacker holds every coordinator and some nodes picked at random, and wants a majority in as many ranges as it can get. Its nodes play dead, stall
the copies that they do not want, and come back empty so that moves toward them look like balance. The table gives the ranges in which it has a majority at the end, as the mean of ten seeds.

### What this does not stop

The model's commands `gambits`, `aging` and `scale` try splits and merges, a year of a ledger's growth, and the map's cost. [The journal](../measurements/past-runs.md#the-patient-attacker) has their tables.

## From [trust/promises.md](../../docs/trust/promises.md)

### Promises, and how each is checked

`tests/promises` records every command and reply while processes fail under load, and then judges the record. It was written from the
requirements and this manual, without sight of the code, apart from its check of snapshots. It needs Python 3.11 on Linux. CI makes the usual run. [The last recorded runs](../measurements/checking-service.md) of the trials and strains are from before this release's fixes.

## From [trust/rules.md](../../docs/trust/rules.md)

### Steps

A move from C to D adds D as a learner, makes it a voter, and removes C. While both are voters the membership is *joint*: a write needs a
majority of the old voters and also of the new. So even if C and D share a rack, losing that rack does not stop the range. If another voter
dies meanwhile, or its fellows find it stalled, it takes C's place as the one that leaves. They do so if they cannot hear it, or if it says itself that it is long full, is cut off from two of them, or applies its entries more than `dead_after` late.

### Consent

An order stays open until a majority of the resulting voters sign the same receipt. Only then does the map change.
Receipts and whatever else nodes put in the log are *statements*. Each is numbered and dated, so a lying approver cannot have one counted twice or late.

### Skips

A destination that accepts a copy and never fetches it must not block a repair. So the range *skips* that node for the rest time, and tries another. A repair that has no other destination tries it again after `dead_after`.

### Splits

An attacker who leads a range could split it again and again until a window suits it. So a key has a budget of 8 draws in a row, and one more a week.
Past that budget, a split by load keeps its parent's window, since followers cannot check the load. A split by size still draws, so that keys which grow at one end go on spreading.
But it draws only once its copies have moved to the last window, so a lying leader that loses one draw has lost its copy before the next.

### Merges

The lower range's log alone decides the outcome. If it has not absorbed the upper one within a second, it gives up, and only then does the upper one serve again.
Each voter has both orders on its disk before the freeze, so no restart makes that wait for approvers.

### Versions

| Version | Since | Adds |
|---|---|---|
| 2 | 0.3.0 | Joint membership during a move; limits on skips and on pairs of nodes; merges; the reader role |
| 3 | Format 4 | Dated statements; records of purges, reads and settlements; routers' right to purge; merges that operators order; `draft vouch` |
| 4 | Format 5 | Epochs skip range ids, and the map [catches up](../../docs/trust/command-log.md#after-an-epoch) with all that ranges did on the discarded blocks. A range with no copy left can be rebuilt empty. An amendment names the charter that it was drafted on, and counts on no other, and a rebuild likewise. An epoch names a date at which it lapses. A repair with nowhere else to go tries a skipped node again |

### Splits

The new range begins on its parent's nodes, and then *draws* a seed for a window of its own. No one may choose that seed, so it comes from three approvers' outputs
of a verifiable random function, which they reveal only after the split. The approver that proposes the block can choose which three, and so among four outcomes.

## From [trust/second-opinions.md](../../docs/trust/second-opinions.md)

### How an answer is checked

After a disagreement the leader has every copy hash all of the range at one log index, as for [an image](../../docs/trust/second-opinions.md#the-agreed-image). If both followers differ from it, it hands over to one of them, and they serve the key meanwhile.
The copies that differed also drop the range's cached rows, which mends a value that was altered only there.

### Entries that a copy cannot check

An honest leader may hold a write that was sealed with a router's old key, or for a node's, or that an earlier release logged without a seal. A copy cannot tell those from forgeries, so it takes them only if two other voters hold the same entry.
The same goes for consents, ticks and settlements by keys that have been replaced, and for the times that 0.3.0 logged. In its first start after that release, a copy takes up to a 64th of `keep_once` from one holder.

If only the leader holds it, the others elect one of themselves, and the entry is dropped like any that was never committed. If the third voter is down, the copy waits for it, or [for operators](../../docs/trust/second-opinions.md#when-only-one-source-is-left).
It also waits for operators if all three machines lost power, and two come back with new keys. A `repair-held` alert names the holder.
So replace a node's key while the other nodes are up.

### A range's clock

A tick is at most a 64th of `keep_once`, or a second if that is more. The first after a snapshot is opened or renewed is at most 4 s, and the time that it leaves out is made up once no snapshot is open.
Something that is made just before a tick looks older by that whole tick, so everything is kept for one tick more. After `keep_once` is cut, that is the largest tick of any charter, until a whole new period has passed.
Time in which a range has no majority counts for one tick at most. A node ticks about fifty ranges a second for their snapshots, so one that leads thousands ends them minutes late.

A leader deletes ids only with a second voter's signature that they are old enough by that voter's own charter.

### The agreed image

A dispute needs a log entry. So if the two cannot commit without a voter that needs an image, as two among five cannot, that voter goes on with the log alone after ten seconds or more.
It votes and stores entries, but holds no rows and confirms nothing until it has an agreed image.

### When only one source is left

A voter that is only cut off from the copy is still a second source, so mend that link. Once approvers have not heard it for `dead_after` and it has no hold, or it needs an image too, `status` shows the copy's node as `WAITING`, `health` says `one-source-left`, and a `repair-held` alert names the range and its source.

**With it, operators declare that those sources are right.** If one is not, its wrong value is served until a third copy differs. So sign for no source that you suspect of lying, and check the ranges against a backup.
The decision covers only the copies that were waiting when it was drafted, each for the source that it had then, and only until their node restarts or that source falls silent. A copy that begins to wait later takes another. A [rebuild](../../docs/operate/operating.md#two-racks-are-lost) says the same of its survivor, for the new range's second copy only.
So a new voter that cannot tell whether a silent one has had the range waits too. It can tell if the other is declared dead without ever having asked it for an image, and it has itself run since before the rebuild.

Operators are not asked merely because running followers seem to be behind, since a lying leader could arrange that, nor to choose between two holders that differ. [`choose`](../../data/node/src/transfer/agreement.rs) has the exact rule.
While one voter alone holds a range, it gives up none of the entries that the others have missed, so that a laggard can still become the second source.

### Settling a dispute

- Each node holds on to its version, even after it has lost its copy of the range. A copy that is made later has none. The holders also keep each other's versions, so `kept NODE --versions` still shows that of a node that is lost, and `--set` can put it back. The range's moves wait, apart from repairs, so that no drain takes a version away.

### What a node keeps

This lists the writes in a node's logs that their ranges went on without. With `--rows` it lists what rows held until an image or a settlement replaced them.
Both are kept for `delete_after`, ten minutes by default, so save the output of `--json` if you need longer. For five minutes after a node's disk was full, its sound copies keep no rows that an image replaces.
With `--versions` it lists other nodes' versions of disputed rows, which stay for as long as the node has a dispute. `--json` names the holder in `version_of`.

### Limits

- An image needs two other voters. If one voter needs an image and a second fails, the range waits for that one or [for operators](../../docs/trust/second-opinions.md#when-only-one-source-is-left). `status` says `no image`, and does not call such a range whole.
- A copy that was away for more than 32 terms cannot tell whether its last entries were dropped. If operators vouched for a disk meanwhile, it reports them all the same, and says so. Check each before you apply it again.
- Kept rows take disk space: at most what the copy held, for each image.

## From [trust/threat-model.md](../../docs/trust/threat-model.md)

### A coordinator

- Send copies to a node in the first 2 s after that node fails, which delays those moves by a few seconds.
- Send a command that was legal up to 10 s earlier and no longer is. That has no effect. Within 2 s it raises no alert either, since honest coordinators lose such races too.

### Two or more approvers

- **With three keys, give a false map to a process that starts with none.** Such a process [believes a map with three signatures](../../docs/trust/command-log.md#checkpoints).
  The thief also needs a host that the process dials. A router refuses the map while it hears two honest nodes that have caught up since their start, and no more that confirm it. After an epoch that has discarded its own map, it asks no node. If it takes the map, and the false map names the thief's node, that router's clients
  can get wrong answers, and acknowledgments of writes that were never saved. Stored data and running routers are not affected.

### A storage node

- While it stops one, it can have a follower that is too far behind go on with [the log alone](../../docs/trust/second-opinions.md#the-agreed-image). The third copy keeps its data.

### Keys that have been replaced

- A running node counts an old key in its leaders' entries for 10 s after it has learned of the change, which `submit` waits out for a router's. In that time a lying leader can use a router's old key to seal writes, or a voter's to consent to a step of an open order.
  The same holds for a right to purge that has been withdrawn, and for an order that an epoch has made void. After a power cut, a copy that cannot recover without that leader goes on counting the routers' keys that it knew when it stopped, until it has recovered. For an hour after an epoch, it also takes a void order's first step, if voters had consented to that. Otherwise a copy takes such an entry only if [two voters hold it](../../docs/trust/second-opinions.md#entries-that-a-copy-cannot-check).

## From [use/clients.md](../../docs/use/clients.md)

### Running a router

Beyond loopback a router needs a PEM certificate, followed by any intermediate ones, and a key that only its owner can read. It speaks only TLS 1.3. To renew them, replace the files and send SIGHUP.
The router keeps the old pair if clients could not use the new one, or if that lacks a name or address that the old, unexpired one has. `health` then says why. To drop a name, restart the router.
When more clients connect at once than it can sign for, the newest are served first, so that clients which time out and try again still get in.

### Overload

When the nodes have all the work that they can take, a router leaves input in its sockets, and reads its connections in turn.
If connections would wait in line for more than a second, the router answers the longest-waiting one's commands with `TRYAGAINLATER`, without sending them to a node.
If a write is among them, it goes on refusing that connection until those replies have left.

### Limits

| What | Limit | Beyond it |
|---|---|---|
| Lines that wait for the [access log](../../docs/use/clients.md#the-access-log) | 128 KiB, or a write to it that has taken 200 ms | The router stops reading each connection that has a write waiting for it |
| Patterns in one `CONFIG GET` | 64 | `ERR` |

## From [use/snapshots.md](../../docs/use/snapshots.md)

### How it works

No clock is trusted, so the router makes the moment itself. Every node pauses writes, and replies with one hash over the last changes of its copies. The router hashes those replies and a secret into the snapshot's token, and has the nodes resume with the secret. That is the moment.
Before a range's next write, its leader logs an entry that opens the snapshot. Each copy works the token out from that entry and its own last change. So a leader cannot open the snapshot early, nor after one more write. If any range lacks it, the router drops the snapshot and tries again. After a refusal it goes on dropping until every range has answered, for up to four snapshots of a thread at once; `SNAPSHOT LIST` shows any that a router has left.

## A second cut

The feed, sites and `roll` took the manual past 38,000 words again. These sentences left it then, and each is given under its page and section.

### internals/architecture.md

- **A transaction across tags.** A read across tags takes no locks at first. Each range gives its values, and says whether they have changed since a recent point in its log. If only one range's have, a second look shows that the others have lasted.

### internals/processes.md

- **Short turns.** Work is counted and not timed, so that the simulator sees the same turns as production.
- **Short turns.** A busy loop waits up to 1 ms between turns, so that each sync and system call serves more requests. With a lone client it does not wait.
- **Links.** Long messages are cut into frames, so that a ping can overtake an image. A message that finds its queue full is dropped, and its sender retries.

### internals/simulator.md

- **A run.** Half of the faults wait for a step of a move, an election or a recovery, and strike the node that took it.
- **Model checks.** `data/raft/tests/raft/liar` runs real copies beside a liar that may say anything, in thousands of short random runs. `LIAR_SEEDS=7..8` prints the fewest events with which seed 7 fails.

### internals/storage.md

- **Formats.** The log's files are filled with zeros once and then reused, so that a sync changes no metadata.
- **Formats.** A table holds up to 32 MiB, in blocks that are compressed with LZ4 where that pays. Indexes are cached and Bloom filters stay in memory, so a row that is not in memory takes one read of the disk. The filters hold tags too, and the last rows of a listed tag are cached. Small rows among large ones have a dense copy. Expired `ONCE` ids are hidden by a date for each range, until a merge drops them.
- **Encryption.** The unit is a record of the log, a compressed block of a table, or a small file or a list's record.
- **Memory.** A node knows of the others by their addresses in the charter when it starts: those with its own host name, or with an IP address of the machine.

### internals/testing.md

- **Testing.** Clusters of real processes take turns, one for every four cores, across all of a user's checkouts.
- **Fault tests.** Each fault of a process, a network or a disk strikes the leader of the hottest key twice: once in a quiet cluster, and once amid moves and splits.
- **The tests can fail.** A word of a check, such as `scenarios` or `drill`, selects all its trials.

### internals/tour.md

- **How any process runs.** A copy has no timer, so an idle one costs nothing. One with more to do asks the scheduler to call it again.
- **A write.** An `UNKNOWN` write must not land after the client's next one. So each write also tells its range the lowest number that the router still wants run, and the range refuses any below it.

### operate/alerts.md

- **Alerts.** `last_seen_ms` is when approvers heard the last report, by the date of the machine that asks, so a wrong date hides no alert.

### operate/backup.md

- **Verifying.** A backup's `manifest` lists its `parts`, one for each range, with their BLAKE3 hashes. It is written last, so an interrupted backup never looks whole. The code lists the other objects.
- **Restoring.** By calculation, 40 TB then take two hours on 450 nodes, if `--share` spreads the command over 170 cores.
- **Taking one.** The first run may still be alive: both then print the same digest.

### operate/bench.md

- **`countersign bench`.** Percentiles are rounded up by at most 1%.
- **`countersign bench`.** `--workload transfers` pays between customers and banks, and `--transfers 33` makes a third of the realistic load's writes such payments. Each run has balances of its own, and reads them all back at the end.
- **Between builds.** That leaves out sockets, TLS, the disk and waits for memory, but gives the same count on a busy machine.
- **Against etcd and Valkey.** It first finds the highest rate, in steps of 15%, that keeps p99 within 10 ms for 30 s when each request is sent as it falls due. It then finds the peak, with requests sent in batches.
- **`countersign bench`.** To load from several machines, preload once, and give each the same flags with `--start-at` and `--json`. `--merge` then adds up their histograms exactly.

### operate/cli.md

- **The `countersign` command.** If `dev` itself is killed, its processes go on until the next `dev` in that folder stops them.
- **Asking the cluster.** `locate` names a range's usual leader, so another may be leading for a while after a failure.

### operate/monitoring.md

- **The console.** The page opens with four answers: whether data is safe, whether clients are served, who is accused, and when repair ends.
- **The console.** Press `/` to search the command log for a key (`key account:17`), a range (`range 17`), a member (`n3`), a rack (`r3`), an operator (`ada`) or a block (`#17`). Write a key's other bytes as `\xNN`.
- **The webhook.** A warning that keeps returning stays open until it has been gone for a minute.

### operate/performance.md

- **Speed.** At the realistic peak, the p99 of writes was 21 to 30 ms, against Valkey's 138 to 194.
- **Single parts.** `scripts/overload`, `scripts/aged-data`, `scripts/efficiency` and `scripts/growth` measure overload, data larger than memory, CPU at low rates, and a year of appends and purges.

### operate/outages.md

- **Going on without a silent voter.** It lives in memory, so it outlasts the process but not the machine. Before the node acknowledges a write, it notes there how far its log has been synced. After a crash, it compares the log with that note.
- **Going on without a silent voter.** If A finds that record after a reboot, it also has everything before it, and so every write that it ever acknowledged to C.
- **Two processes with one key.** The process at A's address in the charter keeps its links. The other is refused, and says so in its log.
- **Leaving a node out.** Each node decides that for itself, and logs `it goes on without a peer`.

### trust/command-log.md

- **Blocks.** The header holds a digest of the resulting map, and a Merkle root of the block's orders. So a copy can check a single order from the header, those signatures and a Merkle path, which together are the order's *warrant*.
- **Checkpoints.** Approvers keep every block. They check old ones in the background, and fetch damaged ones from each other.
- **The coordinator's turn.** Repairs are timed apart from other moves, so keeping busy does not help it. Nor does going slowly: it loses
- **After an epoch.** Each node reports in the log the ranges that the new map lacks, and the map adopts them once most of their voters agree. That usually takes a few seconds, and `audit --list` shows each.

### trust/drills.md

- **Drills.** With `--json`, `attempts` and `took_effect` count the harmful acts, `reported_after_ms` is the longest wait for an alert, `details` lists each act, and `problems` says what else failed. `figures` has `repaired_after_ms`, which you can compare with that of `honest-repair`.
- **Drills.** A drill that never reached the check that it is about would pass too. So `scripts/planted-bugs drill` removes those checks from a scratch copy of the source, and fails unless each drill then takes effect.
- **Drills.** - Some need at least two more nodes than copies, and three more with `--during-rack-loss`. `dev`'s default cluster fits all.
- **Drills.** `forged-snapshot` then leaves out its last act, which pauses two nodes for a moment.

### trust/placement.md

- **Windows and caps.** When a node dies, it drops out of the ranking, and the next one enters the window.
- **Windows and caps.** The honest coordinator sends each copy to the emptiest node allowed, and balances when a node is more than about 1% from its share.  Every node thus shares ranges with nearly every other, which makes repair fast.

### trust/promises.md

- **Trials.** Each run ends by judging records with planted lies, and fails unless it catches them all. It can also be run against planted bugs.

### trust/rules.md

- **Steps.** If another voter dies meanwhile, or its fellows find it stalled, it takes C's place as the one that leaves.
- **Skips.** A repair may pass over a destination that is under a maintenance hold without trying it. Other moves are not ordered to a node that has never started.
- **Merges.** 1. Every voter of both ranges measures its own copy, and says so in the log. 2. The upper range moves to the lower one's nodes, by ordinary moves. 3. The upper range *freezes*, and the lower one *absorbs* it. No data is copied, and requests wait meanwhile.  The lower range gives up if that has taken a second, and the upper one then serves again.

### trust/second-opinions.md

- **How an answer is checked.** The two copies that answer a read do so at slightly different moments, so a write can come between them. If they do not match, the router therefore asks again. If they still do not, it has the leader put the read in the range's log, where every copy answers at the same entry. Only a difference there counts as a disagreement, so a read that races a write accuses no one.
- **The agreed image.** A new copy has nothing to lose, so it need not wait while all the range is hashed. It takes each piece from one voter and that piece's hash from the other, and starts again as above if they differ.
- **Refusals.** A range that is down cannot cancel anything. So after a refusal, or 300 ms without hearing most of a range's voters, the router first *offers* a write with no seal. No honest copy runs that, so its refusal is true. If the leader would take it, the seal follows a round trip later.
- **Seals and confirmations.** Say that the leader changes `SET balance 70` to `SET balance 7000`. The seal no longer fits, so the followers refuse the entry, report `forged-write` and elect another leader. If the leader changes the reply instead, it has no confirmation for that reply. The router reports `false-answer`, and its client gets `UNKNOWN` or `TRYAGAINLATER`.
- **Settling a dispute.** With `--json`, `disputes` gives each one's `id`, `range`, `row` and `versions`, and the nodes that are `unheard`.
- **The agreed image.** If the two hashes differ and no third voter can break the tie, the leader finds the rows that differ and opens a dispute. D then takes an image without those rows.

### use/clients.md

- **Limits.** The finer bounds and their reasons are in the `limits.rs` of the protocol, the sockets and the routing.
- **Overload.** A lone small command skips the line. So does a user on one host that asks for under half of an equal share, and a connection that sends far less than the busy ones.

### use/snapshots.md

- **How it works.** The token is a hash over every range's last change, so a lying leader cannot open the snapshot earlier or later. If any range lacks the snapshot, the router drops it and tries again.

### use/ledgers.md

- **A settlement account that lasts.** At 5,000 postings a second a book holds about 30 MB, far below a tag's limit. What stays for good is two small keys a minute.

### internals/architecture.md

- **Folders.** A crate with many bounds keeps them in its `limits.rs`, each with its reason.
- **A failover.** Leadership returns when the trouble has passed, or minutes later if it recurs or the cluster is large.

### internals/tour.md

- **A write.** At the end of the turn, it goes to the leader's node with all other commands for that node.
- **A read.** When the row is cached, both nodes answer in place, with the other reads of the same message. Any other read is decoded and evaluated as a command.

### internals/simulator.md

- **A run.** Meanwhile operators drain nodes, rotate keys and sign for single sources that cannot have been altered, and in some seeds a coordinator or an approver lies.

### internals/testing.md

- **Writing a test.** It takes ports that no other test has, from 22000 or `COUNTERSIGN_FIRST_PORT`.
- **Bugs and known issues.** A fix takes its script off that list, or the mark off its test, and its entry out of the known issues.

### internals/processes.md

- **Links.** A release that changes a message adds one, and translates for the one before in `Protocol`.

### operate/cli.md

- **Asking the cluster.** A reason that one approver alone gives is in its `alone_says`, under `approvers`

### operate/performance.md

- **Speed.** Reads had a lower p99 than writes in every trial.
- **Aged data.** An aged payment takes each of its three nodes 40 µs, and a cold operation as much. So allow

### operate/planning.md

- **On real hosts.** `scripts/rehearse-systemd` tries all the units on a disposable machine.

### trust/command-log.md

- **Following.**  Two processes whose heads conflict exchange their signed headers, which prove a fork or a forgery.

### trust/second-opinions.md

- **Second opinions.** Say that a balance of 1000 turns into 9000 on the leader. A client reads it, and the follower's answer does not match the leader's. The router has all three copies answer. Two say 1000, so the leader's copy is reported and rebuilt from them. No client ever sees 9000.
- **How an answer is checked.** If both followers differ from it, it hands over to one of them.

### use/clients.md

- **Which clients resend writes.** `valkey-cli` works too, and so does `valkey-benchmark` with `-t ping,set,get,incr`.

### use/snapshots.md

- **How it works.** No range opens a snapshot while a transaction that it has committed is unfinished elsewhere. So nodes first pause such commits, for at most 250 ms, until the earlier ones have ended.

### trust/placement.md

- **What this does not stop.** In a model of 120 nodes, that gave nine of them 7 times chance's part of what was left.
- **What this does not stop.** With 9 nodes of 120, about 3 draws in 100 give the attacker two nodes of the window.

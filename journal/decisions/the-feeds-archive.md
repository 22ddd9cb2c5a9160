# The feed's archive

> **The data path.** A chain of signed manifests, one writer chosen by Paxos on the store itself, and a stream that keeps nothing for its readers.

**Problem.** Feeders produce a checked beat each second. A fraud check that polled for new records had missed 72 of 3,911, so consumers need to read those beats with stock clients, from any point, for as long as operators keep them. The store may be a folder or S3, a feeder may be started twice, and a year has 31 million beats.

## One writer

Two first feeders can fix different cuts for one beat. If both wrote a manifest, an id would mean one record to one consumer and another to the next.

| Option | Cost of a beat | Verdict |
|---|---|---|
| A conditional write, `If-None-Match: *` | One write | Our first design. rclone 1.73, the one S3 server that we test with, answered 200 to two such writes of one name |
| The same, and refuse stores that fail a probe | One write | The feed would not run on the store that backups are tested with |
| A lease by clocks | One write | A feeder that is paused past its lease still writes |
| The rounds by which a backup's runs agree on a manifest | Four writes, and four listings or more | Safe, but it pays for a contest in every beat |
| **A term, claimed once.** Then a draft, a listing of the claims, and the manifest | Two writes, one listing | Chosen |

It is Paxos with one acceptor, and needs only that a listing shows what has been written. The newer feeder wins, so a restart waits for nothing. The loser waits until the archive stands still, which makes it a spare at no further cost.

The test with a twin found what the simulator had not. The twin lived for one beat and began a higher one, so the survivor's next cut lacked a write that had been acknowledged 0.9 s before the cut's time. No record was lost, but the mark's promise was false, in 2 of the first 7 runs. Such a cut now keeps the time of the one before.

A feeder also notes its last manifest in its data folder. Otherwise a folder that failed to mount would begin a second archive, and nodes would drop records that the real one lacks.

## Cheap for years

- Manifests are numbered densely, three folders deep. Either end takes three listings. A beat or a time takes one read for each halving, going back from the end, where most readers are. There is no index to keep right.
- Idle beats get a manifest ever more rarely, down to one a minute: about 1,450 a day in place of 86,400. A fixed minute would leave the minute after the last write uncovered, which is just when a site is lost. An object that is overwritten each second would cover it, but a versioned bucket keeps every version.
- A share of up to 32 KiB lies inside its manifest, so a quiet cluster makes one file a beat.
- A cut takes about 25 bytes a range, and only the newest is ever needed. So it is an object of its own, deleted after the next beat. Differences inside the manifests would make every reader pay, and tie pruning to the last whole cut.

Feeders that share the work meet only in the store. We weighed a chain for each share, with readers taking the least of their ends. Then an idle share must still write whenever any other does, and the number of shares cannot simply change. With one chain it can change at any beat.

## The stream

The design's entry was `set KEY VALUE set KEY VALUE`. redis-py and node-redis put fields in a map, so a repeated name loses changes, and node-redis takes names for text, so a key as a name loses bytes. Hence `op1`, `key1`, `value1`.

Every stream gets every mark. A consumer of a quiet prefix would otherwise search from its last record at each call, and be told `FEEDGONE` after a pruning that cost it nothing.

A short `XREAD` is harmless, since the client goes on from its last id. A short `XRANGE` would pass for all there is, so that is refused. So is an id beyond the archive's end, which Redis would wait for: after a move to another cluster, it would skip all before it.

The router's gateway is built round commands that end within 4 s, and its sessions round lanes. A read that waits for ever fits neither. So the feeder reuses the parser, the login, the certificates and the console's accept loop, and gives each consumer a task.

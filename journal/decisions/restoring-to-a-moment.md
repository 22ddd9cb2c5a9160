# Restoring to a moment, and the standby

> **The data path.** A backup's snapshot leaves marks in the feed. The replay is folded in memory, and the ranges' stages say how far it has come.

**Problem.** A bad batch at 14:03 could not be undone to 14:02, and a lost site lost every payment since the last backup. [The archive](the-feeds-archive.md) has the writes, but some are deltas, which must apply exactly once: not to a backup that holds them, and not again after a crash.

## Where the backup ends

The design had each part of a backup note its range's stamp. That changes the backup's format, and does not say where in the archive to begin, since an idle range's stamp may be years old. Instead the entry that opens a backup's snapshot makes a record. A record is replayed if its home's mark came before it. Marks that cover every key also prove that the archive reaches back far enough. The backup's date only says where to start looking.

[Snapshots by epochs](snapshots-by-epochs.md) let a `Finish` follow its range's opening and yet be in the snapshot. That changes nothing here. A transaction is one record, made where its home decides it, so the home's mark says whether the backup has it. The mark must be made by the entry that opens the snapshot.

## No delta twice

| Option | Verdict |
|---|---|
| Fold the whole feed on the operator's machine, and load it with the backup | No change to nodes, and every load can be repeated. But a day at full size is 7.7 TB to sort, in the clear, and it gives no standby |
| Send each record as a command under a `ONCE` id | Every write is paid for again, and leaves an id |
| Read the balance, and write the sum | After a crash, nothing says whether it was written |
| **Fold 64 MiB at a time. A batch of deltas also moves its keys' stage, by compare and set** | Chosen. Stages already follow splits, and are what `--resume` and `--give-up` go by |

Three things were not obvious.

- A busy tag has more ids in one stretch than a command holds, all under one key, so no span divides them. But values can be repeated. They go first, in any number of batches, and only the deltas move the stage.
- That is safe only if all runs fold the same stretches, or a late value from a shorter one would land on a newer one. So the manifests alone decide where stretches end.
- A load is allowed at the stage `Written`, so that it can be repeated. After a replay it would bring back deleted keys. So a replay ends at a stage of its own.

## Which beat a time means

A beat has two times: all that was acknowledged before the first is in it, and nothing that was sent after the second. `--until` goes by the second, since leaving out the bad batch matters more than the last second. While no feeder runs, all writes fall in one beat. A time within that would silently give a state hours old, so it is refused past 10 s.

## The standby

It is a restore that leaves its keys closed, and then the same steps, a beat at a time, only in ranges that the beat changes. Stepping every range would be 180,000 entries a second. A sweep tells the others, so that a restart need not go far back.

The design had operators sign an amendment to promote it. Opening a restore's keys needs only a router's key, and such a key could open these too, so the signature would have guarded nothing.

Our first thought was that promoting is `restore --resume --until end`. But a follower that is still running may have taken some ranges a beat further, and the keys would open torn. So each stage names a run, and a higher run takes every range over before it looks where the archive ends. Random names are not enough: two runs can each see all ranges as their own, one range at a time.

Closed keys kept their ids for ever, which suits hours and not months. A standby's ids now expire.

**Not built:** reads on a standby, and a standby that keeps its own copy of the archive. [Folding beats, and shares](a-standby-that-keeps-up.md), came later.

# Our own Raft, with effects in the log

> **The data path.** No Raft library; effects in the log. **Later reversed in part.** The log now holds commands, which every copy works out, and the store has views of one moment.

## The problem

A node holds 1,200 to 12,000 copies, must spend nothing on idle ones, must check membership entries before it acknowledges
them, and must not vote after a restart until it has recovered. It must also replay exactly in a simulator.

## Options

**`raft` 0.7 (raft-rs).** The first plan. Figures from a trial of libraries that preceded this repository, and is not in it: 4.7 µs per committed entry over three replicas,
3.1 KB per idle replica. We did not build on it, because every one of our needs went against its grain: membership takes
effect at apply, ticks and heartbeats are per group, there is no recovering state, its timeouts come from a global
generator, and some messages panic it. We would have wrapped or bypassed elections, liveness, reads, membership and
snapshots, which leaves only log matching.

**`openraft`.** 62 KB and 25 tasks per group, and over 200 µs per entry in the same trial. Ruled out by the idle budget.

**Our own.** Chosen. The cost is that no one else has tested it, so the simulator and the model checks carry that weight.

## Effects, not commands

The usual log holds commands, and every copy evaluates them. Ours holds what the leader worked out: puts, deletes and the
reply. We chose that for what it removes.

- Followers never read the store to apply an entry, so two thirds of the reads of a conditional write disappear.
- Applying twice is harmless. So a snapshot need not be from one moment: the receiver pulls pieces while the source goes on
  writing, then replays the log from the first piece's index. The store needs no point-in-time views, which is what allows
  a plain write-back buffer in front of it. The source keeps no state per transfer.
- A change in what a command means cannot make copies of different versions diverge.
- `WATCH` needs no version on each key. The leader looks for the key in the log since the watch, and aborts if that part of
  the log is gone.

The price is an overlay of uncommitted writes on the leader, and an `INCR` that logs a value where it could log a delta.

## The log is read only at boot

A checkpoint stores each copy's unapplied entries with its state, so the write-ahead log needs no index and no per-range
compaction. Lagging followers are fed from memory, and past that they take a snapshot. A snapshot writes only keys that
differ, but it still sends them all, so a long outage under heavy writing costs a full copy.

## A mistake caught on rereading

Each log record carries the copy's commit index. During a snapshot that index is the snapshot's, and a crash before the
checkpoint would have replayed it against the *older* log, committing entries that had been overruled. Records now carry no
commit index until the snapshot is saved.

# A snapshot's id proves its moment

> **The data path.** The id is a hash over every range's last change and a secret, so no leader can open it early or late.

## The problem

[A snapshot](the-cut.md) is one moment if, in every range, all that precedes its opening entry was sent before that moment, and the entry is logged after it. Only the leader checked either. A test that logged an opening out of the blue saw a follower take it. So a lying leader could put half a transfer in a backup, and nothing would show it.

The cure had to cost no time. At 180,000 ranges `SNAPSHOT CREATE` takes 3 to 7 s, and on crowded machines the pause already misses its 250 ms.

## Options

| Option | Why, or why not |
|---|---|
| Freeze and release each range through its log | Every copy can check that, but it was measured before: a pause of about 6 s |
| A follower refuses an opening unless it has not changed since its own node's hold | An honest write that is on its way reaches the follower after the hold. Under load nearly every attempt would fail |
| The same, with the follower's resume as the limit | A resume can be late, and the liar then fits in a write from after the moment |
| Pause, let writes drain, have every copy mark its log, and resume with a secret | The first design. It adds a commit and a round to the pause, so one slow disk in 450 fails the attempt. A follower that restarts has no mark, and so cannot reach the same result as the others. And commands that wait for a transaction's lock never drain |
| Each node tells the driver its ranges' positions at the hold | 400 ranges of 20 bytes from 450 nodes are 3.6 MB, or 300 ms of a 100 Mbit/s link, inside the pause |
| The driver signs each node's Merkle root | 450 signatures inside the pause, and the key must be tied to the id |
| **Make the id itself the root** | Chosen |

## How it works

The log is chained by a hash, so a range's *last change* names all its data: the hash through the last entry that changed any. It is in the range's summary. At the hold each node replies with the root of a Merkle tree over its copies' last changes. The driver puts those roots in a tree, hashes in a secret, and takes the result as the id. Each node's resume has the path from its root.

The opening entry holds a path and no id. Each copy hashes its own last change along the path, and opens whatever snapshot comes out. So there is nothing for a follower to refuse, and nothing that it must remember.

- **Too early:** the leader lacks the secret.
- **Too late:** the last change is one that no node could have named, since it covers the seal of a write that had not been sent.
- **Too old:** the follower uses its own last change, and a range has one history.

A liar then opens some other snapshot, which ends after 20 s. The driver does not find its own, and tries again. The id has 80 bits beside its owner, and a liar needs a second preimage of that.

The proof also replaced the numbering of holds. A leader opens a snapshot just if its last change is in its node's tree. A split changes nothing, so both halves use the same leaf.

## What took care

- **A merge, a rebuild and a dispute count as changes.** A rebuilt range would otherwise share the leaf of every range that was never written.
- **Copies are upgraded at different entries.** The hash of an old log is zero on all of them, so they agree on the last change without any migration.
- **An old opening entry names its id.** A follower takes one only if a second voter holds it, like other entries of earlier releases, or [as it recovers after the upgrade](../bugs/upgrades/upgrade-laggard-waits-at-old-snapshot.md).

## Cost

There is no new round and no new wait. Six nodes with 12,000 ranges, five times as many copies to a node as in the full cluster, ran on a crowded machine. Each figure is the median of seven snapshots, and the runs alternated.

| | Before | After |
|---|---|---|
| `SNAPSHOT CREATE`, s | 0.74; 0.34; 0.42 | 0.54; 0.38; 0.37 |
| CPU of the nodes and the router, s | 1.16; 0.94; 1.02 | 1.24; 1.33; 1.16 |

So it takes about a fifth more CPU, which is 6 µs for each copy, or 7 ms for a node of the full cluster. It has not been run at that size. The rest is calculated for 450 nodes with 1,200 copies each: a hold sorts and hashes 1,200 leaves, and the driver 450. A resume grows by 160 bytes, and an opening entry by 320. Each write that changes data copies 32 bytes.

# Reads and snapshots in one order

> **The data path.** From a snapshot's hold until its opening entry has passed, a copy answers reads only through the log. Followers do so too, because the leader may lie.

**Problem.** A snapshot holds a write A from when its leader logs it. A read shows A only once it has passed. So a client could make a write B just after the moment, and then read A's old value. The snapshot has A without B, and the client has seen B without A.

The simulator's payments found it (`liar` 1216), and at first we loosened the checker to one order for reads and another for snapshots. [An independent reading](../measurements/checking-the-tests-of-transactions-and-scale.md) objected.
It needs no read across tags and no liar: one `SET` and one `GET` will do. Refused conditional writes and `WATCH` were never affected, since they are logged.

**The invariant.** No read that begins after the moment lacks a write that the snapshot holds. The snapshot is then an ordinary read of every range at one instant.

## Options

Only the last was built. The others were rejected by reasoning, so they have no figures.

| Option | Verdict |
|---|---|
| The leader answers no read until it has applied what it named at its hold | The reviewer's cure, and enough for honest nodes. A liar can name a write that it has shown to no one, serve old values with an honest follower's backing, and send the write later |
| A node confirms its hold only once its writes have committed | The same hole |
| One more round, so that followers name only what has passed | Sound. But the pause would be two round trips and the cluster's slowest commit, and among 180,000 ranges some are always between leaders |
| A follower that has backed a read objects to the snapshot afterwards | It cannot tell a read just before the leader's hold from one after the moment, so a hot key would spoil every attempt |
| Reads wait at the followers | Reads would pause, and routers would send them through the log after 30 ms anyway |
| **No copy answers outside the log from its hold until the opening entry has passed** | Chosen. It is one condition in the gate, adds no round, and a slow range delays only its own reads |

A logged read is safe because a write that the snapshot holds was hashed before the moment, with all the entries before it. That needs a read which no one can log in advance, and asking whether that was so found [a second bug](../bugs/replication/read-confirmed-in-advance.md).

## What follows from it

- **A read opens the snapshot,** as a write does. So after the pause about one read for each range is logged.
- **A node waits 2 s for its resume.** A dead driver must not send all reads through the log for long. A later resume gets `Lapsed`, and the driver tries again.
- **A follower names only a change that has passed.** Otherwise, if it alone got the hold, it could later be elected and open the snapshot over a write that the other two had read past.

## Costs and limits

- A range that cannot open the snapshot logs its reads until the driver gives the attempt up, or for 20 s if the driver dies just then. A stolen reader's key can keep that up.
- A read across tags that meets the pause takes locks, or with a reader's key tries again.
- A follower that misses the hold, or restarts after it, checks nothing. Beside a lying leader, that is a second failed copy.

## Under load

On 450 nodes at 1.5 million operations a second, a snapshot slowed all requests for 8 s and was then refused. We infer that logging every read of the pause made nodes late for each next attempt. So a node now logs 64 reads in a pause, and has the rest wait for its end.
That has not run at that size. On 30 nodes and 12,000 ranges at 15,000 a second, on eight crowded cores, the noise hid any difference:

| Build | `SNAPSHOT CREATE`, s | Reads' p99 around it, ms |
|---|---|---|
| Before one order | 2.9, 2.3, 1.3 | 436, 344, 186 |
| All reads logged | 1.9, 3.1, 2.2 | 311, 733, 338 |
| 64 in a pause | 0.9, 3.0, 3.4 | 129, 1,139, 1,327 |

## What the records showed

That inference was mostly wrong. The router's log has one pause, of up to 598 ms, and the 8 s began only then. Nodes end a pause after 230 ms, so we reckon that tens of thousands of writes got through, on the busiest ranges first. Those ranges could never open the snapshot. They logged every read until the driver had nodes forget the attempt, which it did only when all its requests had ended.

| Option | Verdict |
|---|---|
| Reads wait for the opening entry | Not built. In those ranges none ever comes. Elsewhere a logged read shares the opening entry's packets |
| **The bound on a pause grows with the cluster,** to 1 s from 384 members | Chosen. A pause still ends with the slowest node's round trip, so a sound network pays only if a driver dies or a node is silent |
| **Nodes forget an attempt as soon as one range says that it lacks it** | Chosen. One silent range had kept it alive for 3.5 s more |

Each has a scenario, and neither was timed alone. [On 1,000 nodes](../measurements/1000-nodes.md) the pause then fitted its bound, but no snapshot was made.

The tests are `scenarios/one_order.rs`. The planted bugs `reads-ignore-snapshots` and `followers-ignore-snapshots` are the old code and the first option.

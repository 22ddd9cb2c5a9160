# Closing a beat without refusing a write

> **The data path.** Stamps order the change feed, a closed node confirms writes in the next beat, and the first feeder fixes one cut for all.

## The problem

A fraud check that polled for new records missed 72 of 3,911, and a bad batch could not be undone. Both need every write in one order, with marks that are consistent cuts.
There are 180,000 ranges, one copy of each may lie, no clock may be trusted, and no write may wait.

## The options

| Option | Why, or why not |
|---|---|
| Ship the Raft logs | They hold commands without effects, and are soon trimmed |
| Close each range by an entry | 180,000 entries a beat, beside 300,000 writes a second. It remains as the way out for a range in doubt |
| Cut by clocks | A wrong date tears a cut |
| Pause, as a snapshot does | It alone gives real-time order between connections, but takes seconds at full size |
| No stamps: the feeder orders writes by their tickets | A router's numbers and a range's log disagree for writes that overlap, so the order has cycles |
| Close at the routers, which are trusted | No one knows how many there are. A dead one needs a lease, and one whose lease has lapsed must hold its replies |
| A closed node refuses writes of the old beat, and their routers seal them again | The first design. Its model covered one write, elections and a move. Every idle router's first write is refused, a `Decide` needs its own rule, and a follower must append what it may not confirm |
| **A closed node takes the write, and confirms it with the new beat** | Chosen |

The first design already let an unconfirmed write come late. Refusing served only to keep a *confirmed* one from doing so, since its router might send another of the old beat, which a range that closed later would take.
It is enough to tell that router the new beat. So there is no refusal, no second seal, no word to routers and no wait of 50 ms between two signed steps.

## How it works

- **Stamps.** A stamp is a beat and a count. A router seals its highest into each write, and every copy gives the entry one more than that or its range's. The follower's confirmation covers the stamp, so a leader cannot understate it.
- **Closing.** The first feeder signs the next beat. A node logs that, and from then on shows at least that beat in each confirmation *as it leaves*. Every batch of notes names the sender's beat, with the signature until the receiver has named it too.
- **The cut.** Each node lists its copies: the stamp applied, and the last in the log, which is *due*. The cut takes what a majority has applied, once that covers all that any voter called due.
- **In doubt,** as when a voter is recovering, has another shape than the map, or names a write that never comes, the feeder sends the range an empty write of the new beat.

Say that B is in the cut, and its router had A confirmed before it sealed B. B's beat is the old one, so A was confirmed by copies that had not closed, and they call A due.

## What changed from the first design, besides

| It had | Now | Why |
|---|---|---|
| Silence about a copy says that nothing changed | Every copy is listed | A node would have to remember what it told which feeder, through restarts and lost answers. The lists take [a quarter of a core at full size](../measurements/cost-of-the-feed.md), and idle ranges still take no entry |
| Each feeder completes its own share | The first fixes one cut, by spans of keys | Two feeders could put a `SET` and the purge that follows it into beats in the wrong order. One cut also lets any feeder redo a beat alike, and the number of shares change |
| A backup's parts note their ranges' stamps | A snapshot's opening is a record | After a merge a range has two such stamps. A record needs no change to snapshots or backups, and proves that the archive covers the base |
| Feeders hold leases, as reads do | A beat waits 300 ms for every node | With a site down, every range would lack a lease and go through its log |
| Unsigned beats in replies | A signed pulse | A liar could otherwise push routers' stamps beyond any feeder's reach |

**Stamps are counted while the feed is off.** Copies learn of an amendment at different entries, so no switch could make them agree. That costs two bytes and an addition.
I first meant to derive stamps from the log's index, for no work at all. But a frozen range's copies stand at different indexes when it is merged.
Entries of earlier releases have no stamp and get none, so copies that were upgraded at different entries agree.

## What went wrong on the way

- **With one node silent, every busy range was asked through its log.** The wait for that node used up the time that followers get to apply a last write. A scenario that counts the feeder's writes now covers it.
- **Followers hear of a quiet range's last commit late,** by seconds in a large cluster. A leader now tells them as it closes.

## Limits

- A beat orders writes by what they read and overwrote, and by their connection. Unrelated writes through two connections can change places, unlike in a snapshot.
- A liar can make a record come a beat late, and so tear a cut, if the feeder cannot hear one honest voter for 300 ms *and* that one has gone on without the other. That is three faults in one range.
- While no feeder runs no beat ends. All writes of that time share one beat, which is still read in order and in pieces.

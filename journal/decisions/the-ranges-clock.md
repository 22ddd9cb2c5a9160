# A range's clock

> **The data path.** It moves only by ticks that two voters sign, so no one node ends an id early.

## The problem

`ONCE` ids and snapshots expire by a range's clock, and that clock was whatever the leader wrote in its entries. Release 0.3.0 had followers refuse a clock that ran fast, which
[kept honest ranges down after outages](restart-proofs.md#the-leaders-clock). We then let them only report it. With the simulated liar's jump put back to four days, 16 of the first 40 seeds
of `liar` failed, 15 of them with a payment that applied twice. The reports also named honest leaders after outages.

We wanted four things: no one node ends anything early, no honest range is stopped or accused, an ordinary write pays nothing, and the guard goes.
Remembered replies turned out to need nothing, since they are bounded by number and size and not by time.

## Options

Only the last was built. The others fell to an example on paper.

| Option | Why not |
|---|---|
| Routers seal the date into each write | One router with a wrong date would end ids, which is the same fault in another role. It adds bytes to every write, and an idle range would have no time |
| Followers send readings under MACs | A MAC convinces only its receiver. A liar can make one that fits for one follower and not for the other, and a copy that joins later can check none |
| A second voter signs a *reading*, and the entry that expires ids carries it. This was our earlier guess | A reading is not an age. A liar holds the clock still for three days, dates an id by it, and then gets an honest signature for the true time. And a voter that has restarted has nothing to go by but the leader's entries |
| A voter signs that it saw an id three days ago | It needs a memory of times that outlasts restarts, on each node. Otherwise a cluster that restarts weekly keeps ids for much longer, and one that restarts daily keeps them for ever |
| Two clocks: the leader's for dating, and an agreed one for ending | Sound, but they drift apart with each restart, so the first must be set back now and then. It needs a second stored number too |
| **One clock, which only a tick moves. Two voters sign for the time since the tick before** | Chosen |

## Why it holds

A voter counts from when it applied the last tick, so it needs no memory, and a delay can only make it count less. One of two signers is honest, so the ticks after the first one that follows
an id add up to no more than the id's true age. That first tick is the catch: the id may have been made just before it. So ticks have a greatest size, and everything is kept for that much more.
A signature names the time that it counts from and the range's version, so it counts once, even after a merge has set the clock back.

No follower judges a time. It checks two signatures, which depends on the log and the charters alone. The time that an entry states is ignored, so a leader that works by another time merely gets
another result, as one with altered data does. The check on backdated entries went with the guard.

## What it costs

- An ordinary write does less: followers no longer compare its time with theirs. We did not time that.
- A tick is two signatures and an entry, and writes wait for its commit, as they do for a step of a dispute. That spared us a second, unapplied clock. With the defaults a range ticks every 34 minutes, and every 2 s while it has a snapshot.
- Ids last up to two ticks longer, which is 3%, and snapshots some seconds. An outage of hours counts as one tick.

## Stored logs

Old entries must give what they gave, or copies that replay them would differ from those that had applied them. Any mark in an entry could be forged, so the mark is in the state: the clock's highest bit says
that the range has had a tick. An honest leader logs a first tick, of no time, as soon as it is elected. The stored form of a range is unchanged.

## What went wrong

At first a follower signed only if it had counted half of what the leader asked for, to keep a lying follower from slowing the clock with tiny answers. Two of 60 seeds of `outages` then kept snapshots past the simulator's patience:
the leader had counted an hour, its followers had just restarted, and a snapshot needed a tick every 2 s. The least tick is now a part of the period, whatever the leader has counted.

## Tests that changed

- The liar jumps four days again, and any `leader-doubted` fails a seed.
- Three tests of the guard, and the planted bugs `any-clock` and `backdated-id`, went with it. Five tests with a lying leader, three scenarios and four planted bugs took their place.
- `a_copy_gets_the_right_old_value_from_a_source_that_goes_back_between_two_pieces` asked that the new copy be checked at once. That held only because nothing was logged between its two tries at an image, so the third voter still had
  a view. A tick now comes between, and the image has one source. The test compares the old values at the same point as before, and then waits for the check, during which no piece may be sent.

## What is left

- A range that no honest node has ever led under this release has had no first tick. Followers could refuse other entries until it has, but they cannot tell those from an old release's.
- An entry that expires ids may name the `keep_once` of any earlier charter, since an honest leader may be behind on charters. Ticks could carry the life as well, at the price of another stored number.
- A leader can still end snapshots by saying that its disk is full.

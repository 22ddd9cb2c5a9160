# Sending entries while the leader syncs them

> **The data path.** In a small cluster, followers write an entry at once and promise it only on the leader's word. A write then waits for one sync's time, and not for two.

**Problem.** [One history](one-history.md#the-stall-with-no-liar) made a leader sync an entry before it sends it, since a follower must not promise what a crash could take from every later leader.
A lone write went from 1.6 to 2.7 ms, and under load the cores stood idle for longer. [Switching each suspect off](../measurements/where-the-speed-went.md) put this among the three largest losses.

## The options

| Option | Verdict |
|---|---|
| No gap between syncs | It gained about as much at the peak on a fast disk, in a trial that we trust less, and little in p99. A slow disk would still be waited for twice |
| Each slice says how far its leader has synced | The earlier page's plan. Slices are stored, and every rule about what a follower has matched would need a second index |
| One word for each pair of nodes, about the whole log | The fewest notes. But a follower must then queue each range's entries by the leader's log position, through that node's restarts |
| **A message that only fills the log** | Built |

`Early` has the entries. The follower checks them, appends them and syncs, and says nothing. When the leader's own sync ends, it sends the `Append` that it always sent, without the entries.
That is an old message, whose old rules make the promise and the acknowledgment. If the `Early` was lost or ignored, the follower rejects the `Append` and gets the entries then.

So a liar gains nothing: an entry in a log that was never promised is what a fetch or a crash could already leave. A read gains too, since a write is owed from its promise, which now comes about a sync later.

Two details keep the gain. A follower asks for no second sync when the `Append` comes, and an acknowledgment does not wait for entries that have come early since.

## When

It takes eight notes for six. On cold links each would be a packet, and packets limit a large cluster. So it is meant for up to 24 members, and for three voters with no change under way.
It was off at first, until every test on real processes had been run with it.
**That bound is a guess.** Only three nodes were measured. Going by each link's load would be better.

## What it gains by itself

| Three runs in turns | Without | With |
|---|---|---|
| Mixed traffic at peak, thousands a second | 255; 275; 274 | 283; 302; 302 |
| Its writes' p99 at 180,000, ms | 30.5; 30.1; 27.6 | 20.2; 25.7; 24.7 |
| Only writes at peak | 203; 193; 178 | 198; 180; 193 |
| Their CPU, µs | 20.1; 21.0; 22.2 | 21.7; 23.8; 22.8 |
| Payments at peak | 55; 64; 56 | 56; 53; 53 |
| Their median write at 50,000, ms | 10.0; 7.7; 12.9 | 6.8; 6.0; 5.7 |

It buys time with about 8% more CPU for a write. A load that only lacks cores gains nothing, and payments lose 5% at their peak.

## Checks

[The model with accounts](model-with-accounts.md) searches it with a restart, and with a cut or a slow link. The liar beside the real Raft sends it too, in 12,000 seeds, and half of the simulator's seeds will have it once it is on. The default seeds passed so, and so did 75 of the 113 fault tests and drills. One drill failed, as it did without it, and time ran out for the rest.
Two of those 12,000 stay stopped after the liar is revoked. In both, both honest copies have restarted, and no entry came early, so that test checks safety only.

The scenarios run without it, as a large cluster does, but for one. Several of them withhold or forge entries by looking for an `Append`. With it on, 449 of 458 passed unchanged. Three of the others count notes or withhold entries, as was confirmed, and the rest look alike.

## Turned on

It is now on for up to 24 nodes, and every fault test and drill has passed with it. Three in four of the simulator's seeds use it, and so do the scenarios.
The simulator's liar calls early entries synced or committed, withholds them, or sends them in another order. Seven scenarios had looked only for an `Append`, or counted notes. None had met a fault of the product.
The two stopped seeds are an expected failure now, and a third would fail the test.

| Three nodes, without and with | Writes a second from 512 in flight | Median, ms |
|---|---|---|
| On a disk, one run | 87,000; 96,000 | 5.3; 4.9 |
| In memory, medians of three | 109,000; 117,000 | |

**It did not become the only path.** The `Append` with entries is still needed for any follower that is behind, for five voters and during a move, so no code would go. And it did not help 30 nodes, in one run with data in memory:

| Operations a second | Writes' p99 without and with, ms | µs an operation |
|---|---|---|
| 10,000 | 3.7; 2.8 | 474; 541 |
| 20,000 | 10.3; 9.6 | 404; 400 |
| 30,000 | 27; 25 | 293; 294 |

Real disks would gain a sync there too. But packets limit 450 nodes, and these would be a twelfth more, so the bound stays.

## The slower follower

A follower's acknowledgment was its only promise to the leader. So a write waited for the slowest of three syncs, or for 10 ms and a tick until the leader asked for a note.
A follower that hears the leader's word before its own sync has ended now promises the leader too. It was bound from that moment anyway, and a promise counts toward no majority.

In single runs of 3 s on one shared disk, the median write went from 4.9 to 4.6 ms, from 6.0 to 5.0, from 6.1 to 5.4, and once from 6.6 to 7.7. The note costs up to 3% of the loops' CPU. Those runs prove little.
We kept it for the case that a scenario shows: one follower's stalled disk no longer holds a write up at all.

# Reads across tags

> **Routers and commands.** Ask two copies whether the keys have changed since a point in their logs, and let the one range that has changed be the moment.

## The problem

[Transactions](transactions.md) first ran an `MGET` of several tags like any other command: a read lock in each tag, a `Decide`, and a `Finish` in each. That is two synced entries for each tag, and one more. It held up writers of a hot key for two rounds, and a reader's key could not send it at all. A tenth of the realistic load is an `MGET` of two accounts.

The answer must be of one moment although one copy of any range lies, and a read must not starve beside a key that never stops changing.

## The first design

| Round | To | What it asks |
|---|---|---|
| `Point` | Every tag but the busiest | An entry of the range's log that is committed. It waits for any lock on the keys |
| An ordinary read | The busiest tag, if one is known | Its rows. This is the moment |
| `Unchanged` | The others | Their rows, if no entry since the point has named them and no lock holds them |

The router then runs the command on those rows. Each round is an unlogged read by two copies, so leases and owed writes cover it with no new argument. Two guards are new.

- A follower backs a point only if it would show that entry to a reader. A liar could otherwise name a point ahead, and the writes up to there would go unnoticed. A point that is too old is harmless.
- A follower searches its own log, and vouches for no version from after the point. A leader's "changed" needs no second copy, since it only causes another try.

A tag that has changed becomes the busiest of the next try. So one hot key costs at most one miss, and the router remembers it. After four misses two tags are busy at once, and a router takes locks. A reader's key cannot, and tries every 20 ms until its time is up.

## The first build was far too slow

I guessed that a search of a few milliseconds of log would be cheap. But it decodes every entry, and the longer the queues, the more there are. The realistic peak fell from 266,000 to 106,000 a second, and an offered 150,000 collapsed to 31,000. Three changes, timed together, brought the peak to 159,000 to 168,000.

- **Keys of one range are read at once,** whatever their tags. The table above then says "range" for "tag". The node checks that it holds them all, and otherwise the router takes the tags apart.
- **A point serves for 15 ms,** for keys that are not known to be hot. Most reads then have one round.
- **A copy lists the hashes of its last 1,024 writes,** once it has been asked. The log is searched only where that list does not reach.

## One round

That design still cost the realistic load a quarter of its rate. Zipf makes a third of its accounts warm, so most reads knew of a busy key, and took two or three rounds in a row. A miss threw its round away. The router decoded every value, ran the command on them, and encoded them again.

Now one command, `Look`, always gives the values. Each copy adds whether they have changed since the point that was named, and the last entry that it would show a reader. The router takes **any copy's word for a change, and the earliest point.** So copies need not agree on either, and every look leaves a fresh point for the next read.

| Ranges that have changed | What follows |
|---|---|
| None | The reply. The moment is when the round began |
| One | A second look at the others. The moment is the changed range's own read |
| More | Another round, and locks after 16 |

No one has to guess which key is busy, so reads no longer use the table of heat. On `realistic` a read takes 1.15 to 1.22 rounds, and 3 to 21 of about 190,000 took locks after eight misses. With 32 misses, two at most did.

A point used to be the index of the leader's claim, which a follower backed only if it had passed that very entry. The two answer at different times, so points were often asked for twice.

### Searching the log collapsed under overload

An offered 200,000 a second was served at 74,000 to 100,000, though the closed loop made 190,000. Queues made points older than the list of 1,024 writes. Each look then decoded the log back to its point, which made the queues longer.
A copy now keeps two generations of a table from a key's hash to its last entry, and doubles them when a point is too old. If it cannot tell, it says that the keys have changed.

## Options rejected

| Option | Why not |
|---|---|
| Read twice and compare the values | A balance can change and come back |
| Compare each range's last change | A busy range always has a new one |
| Counters of changes for groups of keys, in each range's summary | With 64 counters, 5,000 writes a second and 3 ms between rounds, a fifth of the keys seem changed. An `MGET` of 100 never succeeds |
| `WATCH` marks | They are exact, but each is a synced entry |
| Take the point from the first read's own claim, as the first design did | That index is the key's last change, which is mostly older than the log in memory. And a follower's opinion covers entries that may yet be dropped |
| Each copy says for how long the keys have been still | It needs only one round, but rests on clocks, and copies would differ near the edge |
| Accept any writes that were logged before the read began | One round would do. But between the two reads, one write can end, and another client can then read the old value of the other key. No one order explains that |
| The leader holds writes back for a reader, in memory | It would let a reader's key read two hot keys. But it deadlocks with transactions that hold one key and need the other, and only a router may break those |

## Left open

- Points are kept for each range, so with 180,000 ranges most reads still take two rounds. A point for each node, such as a count of its turns, would make that one.
- A reader's key gets `TRYAGAINLATER` for two keys that both change every millisecond, and also while a lying follower spoils its opinions in two of the read's ranges. A snapshot serves both cases.
- A `Point` that has waited for a lock takes one entry, as a `GET` that has waited does.

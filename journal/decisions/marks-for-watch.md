# Every copy works out a WATCH

> **The data path.** A `WATCH` is a logged read that gives its key a mark, and a write takes the mark away.

## The problem

A `WATCH` returned the leader's index, and at `EXEC` the leader looked through its log since. Followers took its verdict. A test that logged a transaction whose key had been written saw a follower run it. So a lying leader could cause a lost update in any client that uses `WATCH`.

A follower must reach the same verdict as every other copy, whenever it started and whatever image it came from. So the verdict must follow from the replicated state alone.

## Options

| Option | Why, or why not |
|---|---|
| Followers look through their own logs | Logs begin at different entries. [An earlier attempt](../bugs/replication/leaders-word.md) found no rule for a copy that cannot judge |
| A mark is a hash of the value | The key is changed, read by the client, and changed back |
| A version in every row | It changes the format of all data, and a deleted key needs a row for ever |
| The last write's index for each of 256 groups of keys | No entry is needed. But at 10,000 writes a second, a range aborts a third of the transactions that take 10 ms |
| Marks as rows of their own space | Images and splits would come free. But every write then looks for a row, unused marks need a sweep, and full disks refuse new rows |
| **A table of marks in the range's summary** | Chosen |

## How it came out

- **A `WATCH` stays a read.** The first design logged it as a sealed write. That would have given it `UNKNOWN`, a place among the remembered replies, and an exemption for read-only users. None is needed if marks come from the range's own counter: a liar that logs a `WATCH` again only gets a new mark. We had first thought of making the mark from the request's number, and a replay would then have brought a lost mark back.
- **One mark serves all the keys of a `WATCH`.** At first each key had a mark of its own, which had to be equal at `EXEC`. We had missed that the session asks for one mark and uses it for all, so every `WATCH a b` failed for ever. Only the comparison with Valkey showed it, since the session's tests imitated the old marks and the simulator watches one key. Now a mark is the range's count, and a key must have been listed since then or before.
- **An `EXEC` uses up nothing.** Other clients watch the same keys, and a transaction across tags may have to try again with the same marks.
- **Copies work entries out before they are committed,** and a full table must drop the same marks on each. Dropping at commit would make a verdict depend on how far a copy has applied. So each copy has the table twice, as applied and as worked out, and passes every entry through the same function for both.
- **A split gives both halves the whole table,** since hashes do not show whose keys they are. So a merge must drop it: the lower half has not seen the upper half's writes. A merge aborted a `WATCH` before too.
- **A purge is remembered as a span,** up to eight. Dropping all marks would have let any `DELRANGE` abort a range's other transactions.
- **Every step of a dispute drops the table.** Copies whose rows differed may differ in their marks, and would otherwise never hash alike again.
- **Entries of earlier releases must replay,** and theirs carry indexes. A new mark has a value in place of the range that no range has. The router seals it, so a liar cannot pass it off as an old one.

The leader's questions to other voters about [entries before its own log](../bugs/clients/watch-lost-in-move.md) are gone, with two messages. The search of the log stays for marks that name an index, which reads across tags can use without an entry.

## Cost

- A `WATCH` takes an entry and a sync, like a write. It took one round trip to the leader. On loopback that is 1.1 ms against 0.2, in one pair of runs. It now also needs a range that can commit, as its `EXEC` always did.
- A write in a range without marks tests two counters. With marks it hashes each key that it changes, twice.
- A mark stays until its key is written, or 7,168 other keys have been watched since. A range whose watched keys are never written keeps about 600 KB in memory, and 120 KB in each checkpoint of its summary. Those figures are calculated.
- A `WATCH` now outlasts any length of log, and any restart or move.

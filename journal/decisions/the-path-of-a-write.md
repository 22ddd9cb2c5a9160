# The path of a write inside the nodes

> **Speed and scale.** The sealed bytes as the entry, one acknowledgment, and prefetching. **Not met:** the nodes take about twice their budget.

**Problem.** `scripts/costs` counted 93,800 instructions for a `SET` of 256 bytes in a router and three nodes, with 1,200 ranges and 64 commands
a turn. About 68,000 of them were the nodes' own, leaving out the store, against a budget of 17,000. No function had 4%. But by caller, followers and
acknowledgments took 56,000, and the leader's evaluation only 5,400: a write called a copy 6.4 times, and each call asked every job whether it had work.

## What changed

Counts are for the whole path. The codec, the store and the router were changing at the same time, so the middle column is the fall in the functions that
the change touched, and is the figure to trust.

| Change | Its own gain | A `SET` afterwards |
|---|---|---|
| **The entry is the router's sealed bytes,** with a claim in place of the leader's result | Followers' check of an entry, 12,100 to 8,100. The leader's write, 4,700 to 4,000 | 82,000 |
| **One acknowledgment,** notes read and sent in place, promises held encoded, and a `settle` that asks only jobs with work | `handle_notes` less the store, about 40,000 to 31,000. `carry_out`, 8,600 to 3,600. The leader's own sync and the promises, 3,900 to 900 | 63,000 |
| **Lists of effects used again,** sealed bytes left in their message, no hash of a plain `SET`'s value | The claim, 1,600 to 700. `mi_wmalloc_small`, 2,100 to 1,100 with the router's part. Sessions, 1,000 to 650 | |
| **Prefetching in four rounds,** also for trimming | It costs 1,100 more, and saves waits. See below | 55,800 |

### The entry

Every copy already evaluated every entry, so the leader's effects served only to be compared, and four other readers.

| Reader | Options | Chosen |
|---|---|---|
| `WATCH` | The keys that a command names, which aborts after a `SETNX` that did nothing. One bit for "changed anything". A Bloom filter of the changed keys | A bit for each of the first 64 keys that it may write. It is exact for any usual command, and is part of the claim, so followers check it |
| Dropped writes, for operators | The command alone. Evaluating it again, against rows that have since changed | The copy's own outcome, which it has unless it had applied the entry. Otherwise the command |
| A follower's room | The entry's size, which says nothing of a reply of megabytes | The claim has the result's rows and bytes. A copy that gets a larger result waits until it has applied it |
| A rebuild | Taking the whole log as committed, which would also run splits and merges that never were. Taking the outcomes that the copy holds, which stop at a dispute or a purge | Evaluating the tail against the store. That is not idempotent, so `consistent_at` is saved with the rows, and entries up to it do nothing afterwards |

The price is that `kv::MEANING` can no longer rise alone: a stored entry has no effects to fall back on, so the old meaning must stay in the program.
Entries of earlier formats are read into the same `Work`, and keep their own seals.

**We took the new entry for smaller, and for a plain `SET` it was 13 bytes larger,** since the old one had never held that value twice. A test that bounds what a
returning node takes in found it, at 2.09 times the keys and values against a bound of 2. A `SET` now logs zeros for its hash and for the life of ids.

### Trimming

Each bundle had a place in one queue, so each write cost a cold visit to its range later. Now a range is in the queue once, and gives up half its log at a
visit. **That was wrong at first:** a scenario's lagging follower found the entries gone that it used to get, since one range's window was now half the
budget. A copy now drops only a sixteenth while a voter still lacks entries.

### Waiting for memory

A native run of `countersign-costs writes` under `perf`, on a loaded machine, one run each. Time is in multiples of the samples in SipHash, which does
the same work in every run.

| | 64 ranges | 15,000 |
|---|---|---|
| Loads of a few fields, as before | 21.6 | 38.6 |
| Prefetch instructions for the whole copy, then three levels of what it points to | 26.0 | 35.1 |

Trimming was then the largest cost at 15,000 ranges, with 8.6%, and the table of unapplied keys had 3.7%, so both are prefetched too. These runs only steered us. The noise between such runs is about as large as the differences in the first column.

## Not built

- **One log record for a turn.** The log frames a record in a few dozen instructions and checksums whole sectors, so a record for each range costs
  nothing that one for all would save, and that would be a new stored format.
- **An acknowledgment without a line for each range.** The leader must visit each range to commit it, and each write has its own receipt.
- **Commit indexes on the next message of any range.** It adds a visit to each follower for each write, and followers give better opinions on reads when
  they hear of commits late. Commits ride on the range's next entry, and an idle range's notice is still acknowledged, since it may be lost.
- **Values as slices of the log or of the message.** A short value would keep a whole message alive until its range's next write.
- **Merging `Server`, `Executor`, `Replica` and `Leader`.** Together their own instructions are about 1,500 a write.

## What is still above the budget

The nodes take about 40,000 without the store, and the whole path makes 7.5 allocations. For one `SET`, over its three copies:

| | Instructions | Why |
|---|---|---|
| Seals and receipts at two followers | 3,900 | SipHash was as quick in time as POLYVAL, which has fewer instructions |
| Decoding the request, the entry, its command and the notes | 6,000 | Serde moves a command of 100 bytes several times, and each copy allocates its value |
| Encoding the entry, notes, records and the reply, and copying them | 5,000 | A varint costs about 30 |
| The entry's checksum, three times | 1,400 | XXH3 derives a secret from the seed each time, and the format is stored |
| The log's bundles | 2,000 | Half is the allocator's slow path, since bundles live long |
| Evaluation, the claim, `Ahead`, sessions and applying | 6,500 | |
| Raft's own steps | 3,500 | |
| Prefetching | 2,000 | |
| Calls, admission, settling and bookkeeping | 9,500 | 4.3 calls of a copy for each write |

The last four are flat. We think that halving them needs a copy's whole steady state in one small record, with a path that handles nothing else. That states
the conditions for a write twice, and we did not build it. So only one design has been tried against this budget.

A posting's count includes 62,000 for SHA-256 of its `ONCE` id's fingerprint, which Valgrind runs in software. With the processor's own instructions
it was 0.3% of a real run. In that run the nodes' largest costs were copying, the store's prefetch and the allocator, at 3 to 5% each.

A checkpoint still encodes every copy that has changed in one turn, which takes several milliseconds with 1,200 of them.

# Making the safe way to move money the easy way

> **Routers and commands.** `ONCE` and `ADJUST`.

## The problem

With redis-py at its defaults against Valkey, each of four obvious ways to post a debit charged twice when one reply was lost, and
89% of `WATCH` attempts aborted with 16 writers on one account. Our own test repeats the first finding: through a proxy that loses
5% of replies, 200 bare `DECRBY`s do not end at -200, and 200 under `ONCE` do.

## Decisions

**A refusal is kept like any other reply.** Forgetting a `BELOWFLOOR` would save space. But then a delayed copy of a posting that the
customer was told had failed could succeed after a deposit.

**`BELOWFLOOR` is an error, not nil.** Nil would match `SET NX`. But a caller that forgets to check it ships the goods, and
`if not balance` cannot tell nil from an account that has just reached zero.

**Ids have their own key space, sorted by tag.** Under a reserved prefix among clients' keys, they would lie in the wrong range. Next to
their tag's keys, every listing would step over three days of them. Escaping zero bytes keeps the order of tags, so a range's ids are one
span that splits and moves copy like data. A plain `SET` reads nothing, and a `GET` reads one key; a test counts the reads.

**An id counts until it is swept, even past its time.** So a kept id is never overwritten, and the sweep cannot delete a newer use of it.

**`RANGE` never returns a short page in silence.** Cutting a reply at 8 MiB would be friendlier than an error, but the natural loop
stops at the first short page, and a reconciliation would miss records.

**`SCAN` cursors are numbers that the router keeps.** A cursor that encodes the key would work on any router, and Python's integers could
hold one, but redis-rs reads cursors into 64 bits. Eight bytes of the key cannot advance through keys that share a longer prefix. So the
router keeps the keys, and numbers them from a random start so that another router refuses the cursor. `RANGE` is the stateless way.

**Transactions follow Valkey where it has an opinion.** `INCRBY k 1.5` is queued and fails alone at `EXEC`, which can leave half a
posting. Aborting would be safer, but would make shared commands differ. Mistakes in `ADJUST` and `ONCE` are ours to define, and abort.

## Can the tests fail?

Both passed at their first run, so we planted bugs.

| Planted | Result |
|---|---|
| Counters wrap | 40 of 40 sequences differ from Valkey |
| `01` is read as a number | 39 of 40 differ |
| Deleting a missing key counts as a write for `WATCH` | 7 of 40 differ |
| `skip-once` | The ledger test fails: a balance of 677,426 against records of 140,682 |
| `skip-floor` | The ledger test fails: a balance of -39,750 |

The first three ran against real sessions over a store in memory, where 800 sequences of the unchanged code agreed with Valkey 9.1.

## Listing at scale

The first benchmark showed a listing taking 144 µs among 10,000 keys and 337 µs among 10 million. It measured the two a minute apart on a
busy machine, and seemed to say that only accounts in no cache cost more. Two clusters that take turns show otherwise: 1.3 to 1.4 times,
cached or not. A profile of the cold listings found no one cause. Waking processes took a quarter of the time, allocation 7%, and no
function of the store over 1.2%. A node now packs a page into one buffer. The p99 is still up to 2.4 times worse just after loading, and
compaction has not been ruled in or out.

## No Java client in CI

CI reaches no Maven repository, and neither Jedis nor Lettuce is a package in Debian 12, Debian unstable or conda-forge. Commit
`f094afe` took the jar out of conda-forge's Trino, and a smoke test passed with that Jedis 5.1.0. We undid it: a library should come
from its own registry, and not out of 750 MB of another program. The test was then always skipped, so it is gone, and the docs call
Java clients untested.

# An id that holds in any order of steps

> **Routers and commands.** An `ATOMIC` looks for its id in all its tags, in the steps that those get anyway, and still stores it in one. A hash of its steps tells a repeat from another payer's payment.

## The problem

`ONCE net-1 ATOMIC ADJUST north -100 MIN 0 ADJUST south 100`, sent again with its steps swapped, as from a Go map, paid twice. The id lies in the tag of the first key, and the repeat looked in the other. The manual promised `IDREUSED`.

Only `ATOMIC` has the fault. `MSET`, `MSETNX` and `DEL` keep the id with their least key, `ADJUST`'s balance always comes first, and each command of an `EXEC` has an id of its own.

A cure had to meet five demands:

1. Ids that are stored already count. They lie with whichever key was first, and hold only a hash of the write in its order.
2. A bank's tag collects no ids. It would be full in an hour.
3. A payment gains no round trip and no entry.
4. Two orders may race through two routers.
5. "The same id from another payer is another payment", as the manual says, and as the example ledger relies on.

## Options

Only the last two were built.

| Option | Why, or why not |
|---|---|
| Keep the id with the least key, as `MSET` does | Fails 1, and 2 wherever a bank's name sorts first |
| Keep it in every tag | Fails 2 and 5 |
| Keep it in a tag chosen by a hash of the id | Fails 1, 3 and 5 |
| Sort the steps in the router | Each step sees those before it, and the reply is in their order |
| The router reads the other tags first | It needs no new message. But it fails 3, or else 4: a read beside the locks can come before the rival's whole transaction |
| Check the other tags in their `Lock` steps, but lock nothing | Fails 4. Each of two attempts can check the other's tag before the other has locked its id there |
| Read the id in every tag under a shared lock, and refuse if it is anywhere | Our first design. It is the simplest, and also stops a repeat that has gained a key. But it fails 5: with each payer numbering her payments from 1, nearly all would be refused for good |
| The same, but refuse only if the kept write had the same keys | It also stops a repeat with other amounts. But an independent check showed that it fails 5: Bob's payment 1 to Alice has the keys of her payment 1 to him |
| **The same, but refuse only if it had the same steps** | Chosen. It is all that a reordering can be |

## How it works

Every tag of a transaction gets a `Lock` or the `Decide`. Each `Lock` now also takes the id's row in its tag, shared, and returns it if it exists. The home reads its own. A rival needs that row to itself, so one of the two waits, by the usual rule of age. A last operation, `IdsInAllTags`, tells every copy which meaning the entry has.

The kept row has its old form and size, so backups, the feed and standbys carry it unchanged. Its 128 bits of fingerprint now hold a mark, 32 bits for the sum of the steps' hashes, and 64 for the write. One other payment in 4 billion under the same id is refused wrongly, and one old id in 4 billion passes for a new one.

An old id does not say what its keys were. Trying every order would take 20,000 hashes for the manual's payment of eight steps. So it refuses, unless its kept result cannot be that of these steps: another kind of reply, another number of balances, or a failed step on another key.

### An `ATOMIC` within one tag

It never passes through the driver, so at first its id stayed of the old kind. We wrote that wrong refusals would end `keep_once` after the signing, and the same check showed that they never would: Bob's move to his savings under id 2 refused Alice's payment 2 to him. Now such an id has the mark too, with 0 for the sum, so it needs no further hash. Its copies must agree on that, so the entry has to say it:

| Who says it | Why, or why not |
|---|---|
| The router, with a last operation | It would have to decode and change every such command, and its reply. A router that has not heard of the signing would leave ids unmarked |
| The leader, with a higher `Meaning` | A range remembers its highest, and sessions, stamps and images go by it. That is far more than is needed |
| No one: ids dated after the signing count as new | A restore or a promotion dates old ids afresh |
| **The leader, with the decision `RunAndMarkSteps`** | Chosen. It takes the byte that `Run` took |

### A router that has not heard of the signing

It would send the old steps, and pay twice. So a leader that has rules 7 logs such a `Decide` as aborted, and the router tries again under whatever charter it has by then. The gap closes once *either* of the two knows.

An unlogged refusal would have been less code, but a router resends the same sealed bytes until its time is up, so each payment under way at the signing would have failed. Our first retry was immediate, and a scenario with no delay in its network spun for nine minutes. It now waits for the driver's next review, within 20 ms.

A watched `EXEC` that is aborted so gets nil, since its router cannot tell that from a changed key.

### A refusal for size

`ERR` says that a write was never made. Before passing that on, the router already looked the id up. It now does so in all tags.

## What it costs

No round trip, entry or lasting byte. A payment has one more lookup of an id in each other tag, one more row of a lock in each of those that is locked, and one XXH3 hash of each step. That replaced a sort of its keys and a SHA-256 of them, with which the figures below were taken. We did not measure again.

`scripts/builds --loads one-bank interbank --duration 8s --keys 100000` ran the commits before and after in turn, on six nodes that shared six cores. Both were `counted` builds.

| Load | Thousand payments a second, before | After | µs of user CPU for each, before | After |
|---|---|---|---|---|
| A customer and one bank | 16, 19, 17 | 17, 17, 16 | 130, 123, 136 | 126, 132, 141 |
| Two customers and two banks | 9, 8, 8 | 7, 7, 7 | 304, 310, 308 | 417, 407, 405 |

With one bank the cost is within the noise, since the only other tag is the home, which locks nothing. **Between banks it is a third more CPU,** far more than we had expected. We did not profile it. The likely cause is the two new locks. Payments that run together share one lock on a bank's reserve, but each needs its own on its id.

A cure that we did not build: most of those locks are needless. A payment that has any key to itself already keeps out a rival with the same keys. From that step on, it could read the id and lock nothing. That takes a new mode of a want, and leaves the locks only to payments that are all `ADD`s.

## What is left

- A repeat with another first tag runs if any step differs, as with a new time in a record. Nothing tells it from another payer's payment.
- For `keep_once` after the signing, a program whose payers share ids can get `IDREUSED` for a payment to someone who used that id before it. A backup or a standby from before the signing brings such ids back, for another period.
- On a full disk a repeat in another order gets `DISKFULL`, which is no outcome.

## Tests

The scenarios of `transactions/reordered.rs` cover every order, races, another payer, old ids and a late router. The 20,000 random runs of `one_order` and the simulator's payers now repeat ids in another order. `reordered-repeat-pays-twice` races two real routers, and `reverse-payment-gets-idreused` has the two payers. The planted bugs are `id-only-in-first-tag`, `other-ids-not-locked`, `earlier-ids-pass-for-others`, `one-tag-ids-unmarked` and `late-router-pays-twice`.

One planted bug was not caught: a home that skips its quick look for a lock on the id's row. That look was needless, since a rival with the same keys has locked those too, so it is gone.

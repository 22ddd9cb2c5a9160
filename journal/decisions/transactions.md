# Transactions across tags

> **Routers and commands.** Lock the cold keys, and commit in the hottest key's range as one ordinary write.

## The problem

A clearinghouse's basic write is a payment between two accounts, and a command with keys of two tags got `CROSSSLOT`. Tried as a new user would, a payment took five commands and an outbox. Killed clients left 13 payments half done, and a netting run stopped with 70 banks of 100 settled.

Two things make it hard here. A bank's account takes tens of thousands of postings a second and has a floor, so it cannot be locked for a round trip. And one copy of any range may lie, so no step may rest on one node's word.

This page covers the core: the steps, the node and the driver.

## The choice

It is two-phase commit with a last agent. The router picks the tag of the busiest written key as the *home*.

| Step | Where | What it does |
|---|---|---|
| `Lock` | Every other tag, at once. Hot keys go last | Locks the rows, and returns those that the command reads |
| `Decide` | The home | Runs the whole command over its own rows and the given ones. It stores the other tags' changes as an *outcome*. The client now gets its reply |
| `Finish` | Every other tag | Applies its changes, and unlocks |
| `Forget` | The home | Deletes the outcomes of the last 10 ms |
| `Find`, `Resolve` | From any router | Check a leader's hint, and learn the outcome or make sure that there never is one |

No command is divided, so each keeps its meaning and its errors. Ranges never talk to each other. Each step is a sealed write, and the router takes the next only on a reply that two copies have confirmed.

## Options rejected

| Option | Why not |
|---|---|
| Lock every key, with parallel commits (CockroachDB) | It saves the client a round, but still locks the hot account. Recovery needs every range |
| Timestamp checks (DynamoDB), or optimistic reads (FoundationDB) | Conflicts abort. FoundationDB's atomic add does not, but has no floor |
| Order by stamps or dependencies (Granola, Janus, Accord, Detock) | A floor makes each outcome depend on other ranges. The hot account then waits for the slowest of 450 nodes |
| One sequencer (Calvin), or one group for all (TigerBeetle) | Every payment would rest on one log |
| Escrow everywhere, like TigerBeetle's pending transfers | It gives no exact balance, and every `GET` must wait. `ADD` uses it only where a payment touches two hot keys |

A model of the queues compared them at 20,000 payments a second through the hottest of 32 accounts. It **assumed** 25 µs an entry, and that every node stalls for 10 ms every 2 s, so one account tops out at 40,000. These are its figures, and not measurements. Cells give p50 and p99 in ms.

| Case | 0.5 ms rounds | 2 ms rounds |
|---|---|---|
| **One bank** | 1.1, 4.5 | 4.1, 7.5 |
| Another node is silent for 500 ms (its own payments aside) | 1.1, 4.5 | 4.1, 7.5 |
| At 35,000 a second | 1.1, 8.7 | 4.2, 11.7 |
| 1% pick the wrong home | 1.2, 7.2 | 10.4, 19.3 |
| Two banks, `ADD` | 1.6, 7.7 | 6.3, 12.2 |
| The same, with 1,000 `GET`s a second on each | 1.7, 9.2 | 8.2, 16.3 |
| Two banks, `ADJUST` | Only 6,900 a second | Only 1,900 |
| Rejected: lock every key | Only 1,900 | Only 480 |
| Rejected: stamps | 3.8, 11.1 | 7.1, 14.5 |
| Stamps, with the silent node | 4.0, 399 | 7.4, 402 |

## Where the code left the first design

The first design had an abstract model of its own, which passed six million runs. Reading the node's code changed it in six places.

### A snapshot waits for outcomes, and never reads them

| Option | Why, or why not |
|---|---|
| Copy locks and outcomes into the snapshot, and have each read of a locked key ask the home | The first design. Every `AT`, listing and backup would change, and a backup must save all outcomes before any range lets go |
| `Finish` corrects the snapshots that opened while its lock was held | It must know which of them the home opened before the commit, even after the home has dropped one. Shared `ADD` locks need old values that unapplied entries have yet to keep |
| Drain all transactions before the moment | Waiting commands need a `Finish`, which the snapshot's pause holds back |
| **No range opens a snapshot while it has an outcome** | Chosen. An outcome lasts from the commit until the last `Finish` is confirmed. So if no range has one at the moment, every transaction is whole or absent. Locks do not matter, and reads, backups and restores are unchanged |

That is one condition, which every copy checks. Under load a home always has outcomes, so the snapshot's driver first has nodes pause only `Decide`, for 230 ms at most, until theirs are gone. That costs commits across tags about two rounds and a tick for each snapshot. A dead router's outcome puts a snapshot off by up to a second. A cluster that runs no transactions skips the round.

### A transaction has a name of its own

The first design named it by a ticket that the router reserved for its `Decide`, and `Resolve` cancelled that ticket. But a reserved number holds the session's floor down in every range while the locks are awaited. It also lies below the session's highest, so each `Decide` would search all the replies that its range remembers. At 20,000 payments a second, one cold range that is down for 3.5 s makes that 70,000. And the router could never give a `Decide` a new number.

A row for each cancelled name could never be deleted, since a liar can keep a sealed `Decide` for as long as it likes. So a range keeps the 256 latest resolved names in its summary, and a floor for the rest. A `Decide` is then an ordinary write to the router, with an ordinary write's promises.

### Locks are rows, and are also in memory

As rows, they follow splits, merges, images and comparisons with no code, and a difference in one can be settled like any other. But they live for milliseconds, so the tables hold mostly their tombstones, and a listing must know at once whether its span has any. One wrapper round the node's store keeps that space in a tree as well. A table in each range's summary would be as fast, but an image has its summary in one message, and two copies that differed there could never be reconciled.

A lock counts its holders and does not list them. With a list, each `Lock` and `Finish` on a bank with 100 open additions would rewrite 5 KB.

A shared `ADD` needs nothing of `Decide`. Its lock returns the stored balance, on which it is sure to pass, and `Finish` applies the delta in place of the result.

### One queue for the node

Waiting commands are filed by the keys of locks, and not by range. So elections, splits and merges need not know of them. A freed lock wakes its waiters in the turn in which `Finish` is logged, and stops at the first that it still blocks.

No new lock passes an older command, and an older transaction has the younger ones in its way resolved. At first it did so only after 10 ms at each lock. With 600 commands on four accounts, whose homes made them lock each other, the deadlocks were then broken one tick at a time, and the crowd took 2,500 ms of simulated time. Counting the 10 ms from the command's start made that 160 ms, with as many restarts (284 against 293).

A command waits for 300 ms at most before its router is told to send it again. A router that hears nothing for 500 ms looks for another leader, and would hold up the range's other commands.

### The owner is asked first

Resolving every lock at 500 ms would abort all transactions of an overloaded cluster, again and again. A leader names an old lock to its own router, which answers that it is alive. Others get it after 400 ms of silence, at once if the link closes, and after 5 s in any case.

### Hints are checked

At first they were not, since a lock names its home and so a false hint cannot tear anything. But a lying node could have any range resolve 257 made-up names, which raises its floor above every real one. `Find` now comes first. It costs a recovery one round.

## Checks

| Check | What it covers |
|---|---|
| `data/transactions/tests/one_order` | The real driver and `kv` code, 20,000 random runs in 6 s, with a search for one real-time order |
| The node's scenarios | A router that dies at each step, and then splits, merges, moves, restarts and images. Waiting, deadlock, full disks and snapshots |
| The simulator, with `--payments` | Three payers and an auditor, under all its faults |
| `verify/mutations/transactions.toml` | A planted bug for each guard |

What they found:

- **A command could wait for itself.** An abandoned attempt's `Finish` was refused, while its other `Lock` waited behind the next attempt, which waited for the first lock. The driver ignored the hint, since the attempt was still its own. The random runs found that at seed 4,257. The abstract model could not, since its requests never fail for good.
- **The event loop waited for its disk,** in 31 of the simulator's first 36 seeds. A lock stopped the rehearsal that fetches a command's rows, and had gone by the time that the command ran.
- **The wrapper hid a new method of the store** that had a default, so `status` showed no encryption. A lint now forbids defaults there.
- **A write that waited in vain got `UNKNOWN`.** The leader had asked for its seal while the key was still locked.

## Cost

`scripts/costs` counts the instructions of one command in a router and three nodes together, with 1,200 ranges and no lock held.

| Command of one tag | Before | After |
|---|---|---|
| Read | 15,242 | 15,245 |
| Write | 70,102 | 70,512 |
| Posting under `ONCE` | 180,019 | 180,209 |

A transfer from any customer to one bank, under an id and with a record of 256 bytes, took 621,104 instructions before any tuning. [What a transfer costs](../measurements/transfers.md) has the rates.

## What real processes changed

[Reads](reads-across-tags.md) no longer take locks.

### Commands that want one lock take it together

A lock is held for two rounds, so two hot accounts could make only a few hundred payments a second, and a thousand clients would run out of time. Now the commands for one home and one busy key wait in their router while an earlier one has the lock, and then run as one transaction, as the operations of an `EXEC` do. No step changed. If one of them is refused as a whole, the rest go on in halves. If one waits for a key of its own, the others leave it behind after 100 ms.

So a key may now be named by many `ADD`s of one transaction. Its lock holds their summed debits and credits, and `Finish` applies what the home's result differs by from the balance that it was given.

| Option | Why not |
|---|---|
| Join all commands of one home | Each would wait for the slowest range of any. Only their `Decide`s share an entry, once all have their locks |
| Lend a hot key to the home, so that all transactions of that home share its lock | It would give exact balances of two hot accounts at the full rate. But the home must keep the borrowed value until no `Decide` with an older one can come, and no simple rule says when that is. It was not built |
| Take locks one at a time, in order | It ends deadlocks, but a batch has dozens of warm keys, and each would cost a round |

Pipelines made a second crowd. Each connection's batch of 128 payments named the same busy customers, so every two batches were in deadlock. Now a batch locks its hottest key first and alone. An attempt that holds nothing has no other resolved. A batch that lost all the same came back in parts.

That last rule was the cause of failures. The parts lost their age, and met each other again, so 1% of such payments ran out of time, and 17% on a slow disk. The routers knew of nearly every conflict before they sent it. So a command that locks three tags or more now joins the line of any running one that has one of its keys, whatever its home, and up to 1,000 tags run together. Only one transaction of each router's thread then contends at the nodes, and it starts again whole. On the same slow disk, none failed.

Threads still deadlock where many keys are equally busy, since each locks its own busiest first. [Choosing the first key of those that are about as busy](transactions.patch) showed no gain beyond the noise: 1,209 and 895 deletes a second, against 303 and 1,669. It was left out.

### The router works out the shares

The home's reply first held every other tag's changes. Three copies encoded, hashed, confirmed and remembered each record, and a batch of over 27 payments was too large to remember, and needed a `Resolve`. The reply now holds the rows that the home read, which is mostly one balance, and the router runs the command again. It is trusted with `Finish` anyway.

### Waiting has an outcome of its own

A command that had waited 300 ms was refused as overload. Its router then sent the whole range's writes unsealed, and a write that waited to the end could be `UNKNOWN`. Now the router just sends it again, and cancels it while 700 ms are left.

An attempt that waits for a range that is down lets go of its other locks, and takes none until that range answers.

### A full tag

A `Lock` cannot know that its transaction is a repeat, since the id may lie in another tag. So after `TAGFULL` the router tries once more with locks that promise to add nothing, and a `Decide` that refuses to have any effect.

### Locks are written behind

A new row reaches the store only at a checkpoint, a background read, or after 8,192 later rows. A node that reads cold data in every turn therefore still writes them all. A leader takes no new lock once its node holds 40 MiB of them. A follower takes what its leaders log, so that bounds it only through them.

## Left open

- A transfer has four rows of locks in its customer's tag. One row for a tag's only holder would do, at the price of a second kind of lock in a dozen places.
- Steps for different tags of one range could share an entry. That would help a cluster of 64 ranges, and not one of 180,000.

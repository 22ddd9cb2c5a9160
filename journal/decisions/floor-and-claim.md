# The floor and the claim

> **The data path.** Writes wait behind an unknown one, and a read is dated by the keys that writes name.

Two wrong answers were found by reading 0.3.0. Each was first made a script, and each script failed there.

## A read that missed a transaction

A leader dates its answer to a read by the last entry that wrote the key, so that a follower which lags can still confirm it. It went by its own
effects. With a row altered on the leader, an `ATOMIC` failed there and ran on one follower. The leader noted no key, a later `SET` of one of the keys
was acknowledged, and the lagging follower confirmed the old value of another. The scenario in `tags.rs` read `old` at its first run.

| Option | Verdict |
|---|---|
| Claim nothing while any entry is not agreed | Right, but every read of a busy range would go through the log |
| Date by the keys that the command names, and by all keys for a purge or an import | Chosen. It costs nothing more, and `WATCH` already went by that list, which both now share |

The purge had the same fault: it marked the keys only if the leader's own run deleted something.

## An unknown write that landed late

`UNKNOWN` promises that the write never lands after the connection's next one. Nothing enforced that. It followed from numbers having the order of their
deadlines, so that the floor passed a write when its time ran out. Giving a write a new number breaks the order. Writing the scripts showed three faults
where the report had one:

1. The renumbered write holds the floor at its first number, below another write that ends unknown.
2. The renumbered write itself ends unknown, with a high number and an early deadline, while a lower number is still open.
3. With two renumbered writes, the floor could stop between the first and the last number of the earlier. A lying leader could then run that one twice.

| Option | Verdict |
|---|---|
| Release the floor as soon as the renumbered write is settled | My first thought. It mends only the first, and causes the third |
| Hold back the `UNKNOWN` until the floor has passed | Up to 7 s for an answer that is promised in 4 |
| Hold all later writes | One stuck range would stop the others |
| Never renumber | Idle routers would get errors whenever a range dropped a session |
| Hold later writes to the same keys until the floor has passed | Chosen. The promise is checked, not inferred, and with no renumbering nothing waits past the next flush |

A lying leader that renumbers every write can keep the floor down with overlapping intervals. Each of its ranges is then fenced in turn, so that ends,
but writes behind another range's fence may fail with `TRYAGAIN` meanwhile.

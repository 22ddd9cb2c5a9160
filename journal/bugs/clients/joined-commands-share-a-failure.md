# A write got the `TAGFULL` of another that it had been joined with

**Found by** `tests/bugs/stranger-gets-tagfull.py`, on a slow machine. With four clusters on four cores it failed in two runs of four.

**What happened.** Commands that want one lock run as one transaction. If that failed, it was halved until each command was alone. But once the eldest was short of time, all got the failure as it stood. That held for every kind: a full tag or disk, a dispute, a restore, a limit on size, or a range that is down.

**Why they were short of time.** Sixteen commands took 31 attempts. Half of them left the line at each halving, and then fought over the same three locks.

**The fix.** The tag that refused now says whose failure it is ([`fates.rs`](../../../data/transactions/src/fates.rs)). Writes that would add to a full tag get the refusal at once, and the others start again together, so those sixteen take two attempts. A command that has no time left to learn its own answer hears only that it was too late, and takes no younger one with it. Those that did not need an overloaded node start again once, since each start sends all their locks. And a command that only reads a tag no longer inherits that as its home, where a full one refused it.

| Four clusters on four crowded cores, for 6 s | Runs | Other writes that succeeded | Refused as overloaded or late | `TAGFULL` |
|---|---|---|---|---|
| Before | 4 | 44 to 155 | 13 to 23 | 0; 0; 3; 4 |
| After | 40 | 105 to 417 | 0 | 0 |

**What else we read.** A shared entry at a home is taken apart after any failure that may be one transaction's. A pipeline's batch is divided after those too, and after an answer in part. Convoys share only reads of one key.

**What remains.** A transaction that deletes in a full tag and adds in another is refused if the full one is its home, alone or not.

# A lying leader could have a read confirmed before it was sent

**Found by** reading, while showing that a logged read is safe [beside a snapshot](../../decisions/reads-and-snapshots-in-one-order.md).

**Cause.** A read has no seal, so a follower confirms any that its leader logs. The confirmation covered the session, the number, the command and the reply. Numbers count up, and a busy key is easy to guess. So a liar could log reads under the next numbers, let a write be acknowledged, and answer a later read with the old value and an honest confirmation.

**Fix.** Each batch of reads carries a *challenge*, from a key that only its router has, and the confirmation covers it. It takes the place of the batch's floor, which no read used.

| Other option | Why not |
|---|---|
| A seal or a random number on each read | Eight bytes and a hash for every read, although few are logged |
| The same, only when the router asks for the log | A leader logs a read by itself when a key is locked, and that would take another round trip |

**Test.** `a_read_takes_no_confirmation_from_before_it_was_sent`, and the planted bug `one-challenge-for-all-reads`. The simulator's liar only replays requests, and invents none, which is why it missed this.

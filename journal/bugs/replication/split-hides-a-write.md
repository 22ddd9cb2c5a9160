# A lying leader could hide a write behind a split

**Found by** tracing three seeds of the simulator's mode `forks`. It needs only one liar and one crash, which [one history](../../decisions/one-history.md) should withstand.

**How it shows.** A `GET` returns a value that is older than an acknowledged write, and no alert is raised.

1. The lying leader keeps entries from one follower, which only notes them. The other honest node crashes.
2. The liar sends a log that omits a write, and has the genuine split at a later index, still below the follower's debt.
3. `witnessed_through` applies that log on the liar's word. We had thought that safe, since a copy that lacks a debt answers nothing.
4. But the child does not inherit its parent's debt. Its own lies below its forged base, so `Log::includes` takes it for held, and the child backs reads from wrong rows.

By the code, the loss becomes permanent if the crashed copy later takes an image from those two. That was not run.

## The seeds, on `95bdb3f6`

| Seed | Cause | Fix that was tried |
|---|---|---|
| 94001047 | `handle_answer` replaces a witness that contradicts the log with a trimmed one, which is taken unchecked. An honest copy then applies forked entries, with both honest nodes up and in touch | Keep the witness that differs. A liar can still wait until the entries are trimmed |
| 94001110 | A copy that has applied a forked entry fetches the next for ever, and never asks for an image | Ask for one when it is contradicted. The run diverges before the loop, so this is weak evidence |
| 94001141 | A false `writes-dropped`: an honest, stale leader's uncommitted opening counts as a second teller. Nothing is dropped | Count a leader only as far as it has committed |

## The fix

The first fix held back a change of span until each creditor had shown the hash. It left five ways round, so it was not applied. A copy now [applies nothing on trust](../../decisions/nothing-on-trust.md), which also ends the first two seeds' causes. The third's fix stands.

**Tests.** The scenarios in `laggards.rs`. The planted bugs are `apply-without-the-creditor`, `witness-any-entries` and `commit-by-an-images-terms`.

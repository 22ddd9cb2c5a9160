# A leader that lies

> **The data path.** Seals, receipts and followers that ask each other, and why no second is fixed. **Later reversed in part.** Followers [no longer ask each other](agreed-image.md), and a range keeps [one history](one-history.md).

**Problem.** With [two copies on every answer](two-copies.md), a copy with wrong data is caught. A hostile leader was not: it could log a write that no router
had sent, give a router any reply to a write, move the range's clock on, and make both followers take its snapshot. [The guards](../../docs/trust/second-opinions.md) close those four.

**Why shared keys.** A signature costs tens of microseconds, and a router's batch is split among ranges, so one signature cannot cover many writes. A tag for each copy costs
well under one. The price is that a tag convinces only its reader, so the cluster cannot evict a liar on it.

## The model

`verify/sim/tests/liar` explores every state of three small models, with one copy that does anything it can. Each guard is then taken out in turn, and a promise must break.

| Model | States | Guards | What it changed |
|---|---|---|---|
| `writes` | 52,085 | 8 | In the first design, a write that had been renumbered twice ran twice. A seal now names the first and the last of its old numbers |
| `custody` | 7,585 | 6 | |
| `forks` | 5,056 | | See below |

## Why there is no V6

A lying leader has a majority with either follower. It can give each a log of its own, and routers get good receipts for both. The next honest leader keeps only one,
so acknowledged writes are lost. The model tried four rules for who may be the second copy:

| The second is | One history |
|---|---|
| Either follower, as now | No |
| A follower that the leader names | No |
| Fixed, and replaced when it hands over or falls silent | No |
| Fixed, and replaced only when it hands over in person | Yes |

Only the last rule works. Under it a range stops whenever its second dies, until the operators decide, since no one can tell a dead second from a cut-off one. That
gives up riding out the loss of a node, for about a third of that node's ranges. A slow second costs too, since no router can turn to the other follower:

| Three nodes, 30,000 a second, reads' p99 in ms | Either follower | Fixed second |
|---|---|---|
| One node paused for 250 ms in every 3 s | 173 / 191 / 184 | 250 / 259 / 237 |
| For 50 ms | 53 / 54 / 55 | 55 / 55 / 56 |

At peak load it cost nothing that could be told from noise. The trial (`COUNTERSIGN_TRIAL=2` in `5f3f98b`) only fixes the second. It has neither the hand-over nor the hash
chain over the log that V6 also needs, so these are lower bounds.

**Decision.** V6 is not built. One lost node is common and one hostile leader is rare, so it should not be the default. It would suit a charter option.
That was later found too pessimistic: see [one history](one-history.md).

## What the guards cost

Three nodes, a router and the load shared one 8-core machine, with the realistic workload at its peak. Runs alternated, and figures are thousands a second.
`COUNTERSIGN_TRIAL=1` leaves out the making and checking of tags. The rate within 10 ms was not compared, since that machine was too noisy.

| Build | Unchecked | Checked | Median pair |
|---|---|---|---|
| Earlier | 188 / 193 / 205 / 217 / 174 | 168 / 176 / 201 / 191 / 157 | 10% less |
| Later, with a faster node and router | 209 / 203 / 194 / 217 / 206 / 221 / 193 | 183 / 182 / 195 / 196 / 195 / 168 / 179 | 10% less |

A profile puts 2.2% of all CPU in BLAKE3 and about 1.3% in SipHash. The router's loop is the busiest thread, and its share is what shows. Next to try are tagging on the
router's workers, and a polynomial hash for long values.

## The checks

| Check | Result |
|---|---|
| Planted bugs in `verify/mutations/liars.toml` | All 21 caught. Later guards have none: those for a move's leaving voter and unvetted learner, for a second snapshot in a row, and `may_shed` |
| `forged-write` and `false-answer`, on real processes | Both passed 7 runs of 7, and two timed runs reported within 60 ms. With the checks taken out, both acts took effect in each |
| Simulator with a liar | 21 of the first 8,000 seeds failed. After the fixes, 1 of 3,000 did |

The simulated liar forges and replays writes, falsifies replies, moves the clock and sends false snapshots and verdicts. It does not fork a log, or lie in votes or refusals.
It found what the model had no room for:

- An absent liar could excuse its kin from being compared, and two kin among five voters could vet each other.
- A voter that was leaving could release the last sound copy.
- A copy that was recovering from one leader's snapshot took the next leader's unasked, and then released the last sound copy.
- A candidate could win an election after it had given up its data.
- Honest clusters deadlocked about once in 3,000 seeds, when a copy that had lost its own data still held another back.

**Still open.** Refusals, `WATCH` and a snapshot's moment are the leader's word. And the guards can hold up what they should not. They have no time limit, since a liar could wait one out.

- A move to a liar stalls, with no report, if the leader is its kin and the third voter is behind the log. The leaving voter then releases no one. That is the seed that still fails, 300421 at `109afdd`.
- With no liar, a copy that cannot be compared can hold a lagging voter back, and `leader-doubted` then names an honest leader. Restarting that copy's node ends it.
- Just after a settlement that forgets sessions, a new write can end as `UNKNOWN`. That was seen once in 37,000 seeds.

# A ceiling on the log

> **The rules and the command log.** What one key may add. **Later reversed in part.** A node's share is now [earned](dated-statements.md).

**Problem.** The log is kept for ever and replayed by everyone, and in 0.2.0 a standby or one approver could grow it without end and
without an alert. Measured in simulated time, over 30 s, with an attacker that acts every 20 ms (`growth.rs`):

| | Blocks | Bytes |
|---|---|---|
| 0.2.0, six attacks: least and most | 252 and 3,000 | 115 KB and 20 MB |
| Now: least and most | 7 and 66 | 3 KB and 30 KB |

A quiet log has 6 blocks in that time.

| Option | Why not |
|---|---|
| Make useless entries invalid under the new rules | The map would have to remember every logged accusation, and clusters would stay open until operators signed for the rules |
| Refuse them only on arrival | A lying approver puts them straight into its own proposal |
| Have voters refuse empty blocks | A liar's vote starts a height, and its rounds would then fail and lengthen until real work had to wait |
| Charge every batch to its coordinator | After an attack with its key, the honest process would be in debt, and repair would wait |

So it is a budget that voters apply as they apply a block's date: it stops a first prevote, and not a block that three have backed.
Approvers may then differ, as after a restart, without a halt, because the strictest one's own proposals always pass. The accounts
refill with block time, so approvers that have seen the same blocks agree exactly.

Empty blocks needed no vote against them. A liar proposes only every fourth height, so it is enough that honest approvers neither
start a height for another's vote nor propose an empty block while that account is in debt.

The same move settled maintenance holds. Block time can be hours ahead for good after a wrong date, and the rules must go by it.
Adding the lead to each hold would have doubled holds while the log ran at half speed, and not helped one that was under way. Instead
approvers withhold their testimony by their own clocks, and vote against a hold that is already over.

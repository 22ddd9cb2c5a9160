# Messages about things that do not exist raised no alert

**Found by** [the third attacker](../../measurements/third-attacker.md), who left them untraced.

| Message | Cause | Now |
|---|---|---|
| A vote for round 2^32 - 1 | Votes far ahead were dropped as early | `rival-head`, if the block is decided over eight rounds sooner |
| A poll that names charter 99 | The number was only used to offer an epoch | `rival-head`, unless the log reaches that charter |
| Testimony about an unknown process, life or term | The rules take it, since its signer may be ahead | `rival-head`, unless the log gets there |
| An acknowledgment of reports that were never made | It was passed over, or believed | `slow-source`, like any answer that was not asked for |
| A disk mark that the node never signed | Only the answer to the node's own heartbeat was checked | `malformed`, whatever it answers |
| A batch with no commands | It was logged, within a budget | `flood` |

**Fix.** The first three join the claims that wait a few seconds for the log to bear them out, since an honest member that is ahead can send each. They are notices and no accusations, as one on a branch that an epoch has just discarded can too.

**Tests.** `control/approver/tests/log/inventions.rs`, and `a_false_disk_mark_is_reported_whatever_heartbeat_it_answers`.

**Cost.** None. Testimony that calls one healthy node after another silent was [left for later](false-testimony-unreported.md).

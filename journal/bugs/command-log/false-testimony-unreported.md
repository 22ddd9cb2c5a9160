# False testimony, repeats and outdated commands raised no alert

**Found by** [the third attacker](../../measurements/third-attacker.md).

| Message | Cause | Now |
|---|---|---|
| Testimony that a healthy node is silent | The rules cannot know who is heard | `testimony-disputed`, if the receiver has heard the node for 10 s and no node misses it |
| Testimony that is sent again | It looked like a first copy that the log had overtaken | `late-statement`. Approvers remember what each has sent them, and an honest one signs afresh |
| A command that was legal seconds earlier | It counted as a lost race for 10 s | `late-batch`, if the block after its head had been at the approver for 2 s |

All three are notices, since a partition or a pause can cause them.

**Tests.** The last three in `control/approver/tests/log/inventions.rs`.

**Cost.** 8 KiB for each approver.

**What is left.** A command within those 2 s, and a first copy that comes just after it was logged, are byte for byte what an honest member sends over a slow link. So is a vote under a key that was replaced seconds ago
(`known_issue_the_use_of_a_key_that_was_just_replaced_is_reported`). None has an effect. False testimony that a dead node is heard, or that the coordinator is idle, is not disputed either.
`known_issue_false_testimony_that_a_dead_node_is_heard_is_reported` and `known_issue_false_testimony_that_the_coordinator_is_idle_is_reported` show those.

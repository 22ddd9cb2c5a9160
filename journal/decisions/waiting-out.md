# `submit` waits out what a decision ends

> **Links and operators.** A rebuild or a vouched start waits until a cut-off node has stopped serving, and costs nothing when it has already.

**Problem.** A node that is cut off with a router serves it for up to 30 s. Operators who think it lost can replace it sooner, and both sides then acknowledge writes. They could shorten `dead_after` and rebuild: on real processes the cut-off router then gave the old value after `submit` had ended (`tests/bugs/rebuild-beside-cut-off-nodes.py`). Or they could vouch for a clone, which also lost an acknowledged write (`vouched-clone-old-read.py`). Both scripts now hold, the second after a wait of 30 s. The manual said to power such nodes off, but a default should not rest on that.

| Option | Why not |
|---|---|
| Always sleep 30 s | Vouching ends an outage, and would lengthen each by that. Operators have nearly always taken longer to sign |
| Wait until approvers have not heard the lost nodes for 30 s | A node stays in touch through its peers too, perhaps long after approvers lost it. Only the death shows that the peers lost it |
| Count from the proposal's block | The start may be newer than that block, by an unknown time |
| Have the rules refuse | They cannot tell when a start began, and it would take new state in every map |

**Chosen,** in `decide/waits.rs`. A cut-off node may go by any charter that it has seen, so its time is that of the longest `dead_after` in the lineage, and at most 30 s.

- A retirement of nodes that hold copies waits for that time, less the shortest `dead_after`, which their death has proved. That is nothing unless `dead_after` has been changed to or from under 30 s, or is under about 3 s.
- A vouched start waits until approvers have heard it for that time. Its original has either been told of it, or been cut off since.
- After an amendment that takes a key or the right to purge from a router, `submit` ends only when nodes have stopped counting it, 10 s later. That closes no gap, but operators now know when it is over.

**Not for nodes' keys.** A node is cut off from the change of its key until it restarts, so a script that waited for `submit` would keep every rack down for 10 s more. Its old key can only consent to a step that approvers have ordered.

**A wrong first test.** The script passed on the old programs. Its cut left open links working in one direction, so the lost nodes learned the shorter time. It now lets those links break first.

**What is left.** Nodes that are most of the cluster cannot tell a cut from an outage of the approvers, and serve on. A decision that reaches approvers by another way than `submit` waits for nothing.

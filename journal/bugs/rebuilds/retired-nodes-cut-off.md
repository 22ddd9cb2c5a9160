# Retired nodes that were cut off went on serving

**Found by** the authors of rebuilds, who documented it. It was what [the fix for nodes that wake](retired-majority-serves.md) left.

**How it showed.** In a scenario, two voters and a router were cut off from the rest, and operators rebuilt the range. That router went on reading the old copies, and its writes were acknowledged and lost.

**Cause.** The two were still the old range's majority, and nothing told them.

**A wrong guess.** We had written that only a lease from the approvers could stop them, and that it would stop the whole cluster in an outage of the approvers. But the two cases differ in what else a node hears.
A node that holds copies is retired only once it is dead, and for that most *nodes* must have missed it too.

**Fix.** A node serves only while it has lately heard two approvers, or more than half of the live nodes (`liveness/touch.rs`). Otherwise it counts as unhealthy, so that another voter leads, and it ignores routers' requests.
While the approvers are silent it pings every node, and not only its partners. "Lately" is `dead_after`, but 30 s at most, since operators may shorten `dead_after` without its knowledge.

**Tests.** `rebuilds::cut_off` among the node's scenarios: the case itself, and that a range serves without a gap when the approvers and two of five nodes are down. The planted bug is `serve-out-of-touch`.

**Cost.** With three approvers and half of the live nodes out of reach, ranges that still have a majority stop. In an outage of the approvers each node pings every other, three times in that period.
This guard trusts a steady clock, which no other answer does.

**What is left.** Both have `known_issue_` tests.

- More than half of the nodes are cut off from the approvers, and retired while they run. What they hear is just what they would in an outage of the approvers and one rack, in which they must serve. So no fix exists.
- Operators shorten `dead_after`, and sign a retirement and a rebuild, all within 30 s of the cut.

A virtual machine whose clock stands still while it is paused also serves until it is refused, or for that period.

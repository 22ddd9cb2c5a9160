# One round of signatures for every key

> **Links and operators.** One round of signatures.

**Problem.** Each rotation was a proposal of its own, drafted on the charter that the last one made. For 450 nodes that is 450
trips to two offline machines, so keys would never be rotated.

- *One amendment with every new key.* Every process is cut off at the same moment, until it restarts. That is an outage.
- *Two valid keys for each member during a change.* No outage and no order, but every check of a signature must then try both, a
  stolen key stays good until a second amendment, and the signed form of a member changes.
- **Chosen:** a proposal was already a list of decisions, and a signature covers a numbered charter. So `draft` writes a run of
  charters, one for each rack, and `sign` signs them all. Nothing changes in the rules or on the wire.

**Costs.** A proposal holds a whole charter for each step. For 450 nodes in 30 racks and 180,000 ranges it had 30 steps, and
with its map took 8 MB. Any other amendment voids the steps that are
left, and they need new signatures. Whoever holds the signed file and an observer's key could send all the steps at once with
another program, and cause the outage that `submit` waits to avoid. No data would be lost.

If any range has two copies in one rack, stopping a rack is not safe, and each step takes one node.

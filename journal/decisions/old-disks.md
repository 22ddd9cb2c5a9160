# Rebuilding an old disk's copies in place

> **The data path.** Every copy recovers at every start, and is rebuilt in place. **Later reversed in part.** Starts have ids, and a [clean stop](clean-stops.md) spares the wait.

## The problem

A disk may be empty, restored from a backup or damaged, and the node may not know. The design on paper had three mechanisms:
recovery after every start, boot ids on every message, and fencing followed by a repair move for a disk found old.

## What we kept

Only the first, with the disk test as a gate on its one exception.

**No boot ids.** They were to void a restarted copy's earlier votes and acknowledgements. But a vote went to a candidate
that already had the term, and an acknowledgement went to a leader that already had the entry. Asking every voter after the
restart finds both, whether or not the old message is still in flight. A leader resets what it knows of a copy when that
copy asks, which is all that liveness needs.

**No stored vote.** A copy never votes in a term that it knew at start or learned in recovery, so only the term is written.

**No repair move.** An empty disk is a disk rolled back to its beginning, and recovery is safe for any rollback. So the
copy keeps its id, hears from every voter, and pulls a snapshot. That needs no coordinator and no approvers, and a node never
holds two copies of one range. The alternative, a new learner on the same node, needs a fourth cause of repair that rests on
one node's word.

## An option that we rejected

A copy could vote at once under a *floor*: only for candidates whose log is as good as the best that it has heard of. That
is as safe for elections and needs no fetch. But the copy would count as recovered while a committed entry had one holder
fewer than it should, so we fetch.

## What it costs

A restart while another voter is down leaves that range without a leader until the voter returns or has been silent for the
charter's time. With an old disk it waits for the voter however long that takes, since that is two failures.

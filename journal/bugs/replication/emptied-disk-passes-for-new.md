# An emptied disk passed for a new one

**Found by** the author of [the proof for blank disks](../../decisions/stalls.md), by reading, and later shown in a scenario.

**How it showed.** Two approvers and a node lost their disks, a third approver and a voter had missed the node's first start, and the rest were down. The node took itself for new, and a write read as nil.

**Cause.** An approver with no record of a node vouched that there had been no earlier start. For every other proof, a witness that has lost its records vouches for nothing.

**Fix.** An approver vouches for a blank disk only if this very process decided the log's first block, or all three others have told it that they have no record either. Otherwise it records the start, but not as the first.
Neither fact is saved, so a disk that is put back cannot carry one over. Any approver that lacks a record now also takes over the one on which the others agree, which only new approvers did.

**Tests.** `proofs::witnesses::an_emptied_disk_…`, which was the known issue's, and `an_approver_that_came_late_…` for the other direction. The planted bug is `emptied-approver-vouches`.

**Cost.** A new cluster's approvers record new nodes only once all four have spoken, or else after the first block, which takes 5 s. Ranges whose voters are all up do not wait for that. A founding node that first starts beside a voter that never comes now waits
if an approver is down and another has restarted since, or came late.

**Not chosen.** A signed "first start" in the command log needs a new rule and entry, and would make every new range wait for the log.

**A mistake.** At first approvers asked each other only after the first block. A new cluster then had no proofs for 5 s, which ten scenarios showed.

**Another,** found by an independent test (`founding-after-approvers-restart`). An approver that recorded a blank disk before the others had answered never took it for new, so a new cluster whose approvers had restarted
waited for a node that never came. It now goes on asking, and ends its doubt once each of the others has no record, or had none before this very start.

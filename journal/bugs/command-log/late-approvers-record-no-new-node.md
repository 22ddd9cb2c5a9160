# Late approvers of a new cluster recorded no start of a node

**Found by** the simulator: `outages` 9100010 at `fbbc755e`.

**How it showed.** In a cluster whose log had no block yet, a node stopped cleanly and started again while another was down. Their range did not serve within 2 s, since only two approvers would record the start.

**Cause.** Before the first block, an approver records a blank disk only once the other three have said that they know no earlier one. Two approvers had heard that, and had recorded the node.
The other two asked a moment later, and took those records of the very same disk for a reason to wait. Nothing but the first block ended that, and a quiet cluster makes none.

**Fix.** An approver remembers the id that is waiting. If each of the others holds nothing, or that id as the node's first, it records the id too. After the first block it already went by that rule.

**Test.** `a_blank_disk_that_other_approvers_were_quicker_to_record_waits_for_no_block`, in `control/approver/src/starts.rs`. It failed before the change, and the seed passed after it. The case was not staged on real processes.

**Cost.** None.

**Rejected.** Only taking the node for unknown to all, and recording it when it asks again. A disk that was emptied in between would then pass for the first.

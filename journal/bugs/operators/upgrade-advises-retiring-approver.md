# An upgrade beside a down approver could not be signed

**Found by** the independent test of operators' tools (`upgrade-advises-retiring-approver`).

**How it showed.** After a crash of 0.3.0, one machine with a node and an approver stayed dark. `draft vouch` asked for `draft upgrade`, which advised retiring the approver, which the rules refuse. Right after a start the draft also failed outright.

**Cause.** [The fix for down nodes](../upgrades/upgrade-beside-down-node-stalls.md) left approvers out, and did not wait for approvers that had just started.

**Fix.** It passes over an approver that is down, and waits for the others. A coordinator or a router still holds it up, since those can be retired.

**Test.** `an_upgrade_passes_over_an_approver_that_is_down_but_no_coordinator`, seen to fail with approvers left out, and the script. Only the script covers the wait for approvers that have just started.

**Cost.** That approver must return with the new release.

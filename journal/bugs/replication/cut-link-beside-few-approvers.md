# A cut stopped honest ranges while approvers were down or parted

**Found by** the independent tests of failover and of the core.

**How it showed.** With one approver up, a cut link stopped every range. With none, it stopped reads. A site that was cut off stopped the other sites' ranges or their reads. So did a restart beside a node that heard only approvers.

**Cause.** One approver's word refused a claim, but it took two to make the rival withdraw. With no approver both ends went on, and the lead stayed with one of them, so routers refused its reads. A cut-off site went on by the timer. A restarted node waited for any peer that approvers heard, since it had forgotten its notes.

**Fix.** An approver grants the first of two claims. A node withdraws on one approver's word if there is no grant without that one, and claims nothing while it hears too few. Without approvers, the lead goes to the voter that hears both ends. The timer is gone, and notes outlast a restart.

**Tests.** `a_range_serves_beside_a_cut_link_however_many_approvers_are_down` and `a_range_goes_on_without_a_site_that_only_the_fourth_approver_still_hears`, and the scripts `cut-link-beside-one-approver`, `cut-link-without-approvers-stops-reads`, `cut-off-site-stops-reads` and `restart-beside-isolated-node`.

**Cost.** It came with deposits, and shares [their costs](../../decisions/deposits.md#cost): a failover with two approvers down waits 700 ms, and keeping notes takes a write to the page. Its own part was not measured.

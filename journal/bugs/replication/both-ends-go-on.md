# Both ends of a cut went on alone, though they shared two approvers

**Found by** the independent test of deposits, on real processes, in 3 of 3 runs.

**How it showed.** Two sites were cut apart, with one approver in each. For 2.5 s each site's node also missed another approver. Each node went on without the other, and stayed so after those links had returned. A lying third copy could then have given them different histories.

**Cause.** With one approver away a node needed two of the other three, so that one which lied beside one that was down stopped no failover. Each end had another one away, so two disjoint pairs were both enough. Later each end got one refusal, and it took two to displace a claim.

**Fix.** A node needs three approvers, or all that are not away. One refusal displaces a claim if too few are left for a grant.

**Cost.** While one approver is down, a second that lies, hangs or has just restarted holds up a failover, and each write beside a voter that is out. So does one cut link from a node to a second approver, as the independent test of failover showed: beside a lost site it stopped 12 of 12 ranges, which had served before (`lost-site-and-one-approver-link`). That node sees just what each end saw in this bug. Passing its claims and deposits through another node might give both, and was not tried. A lost site alone still heals, with one approver in it or two.

**Tests.** `only_one_end_of_a_cut_goes_on_unless_each_has_two_approvers_away`, `one_end_of_a_cut_gives_way_as_soon_as_the_two_share_an_approver`, and the script `both-ends-go-on`. What is left is in [the decision](../../decisions/deposits.md#what-is-left).

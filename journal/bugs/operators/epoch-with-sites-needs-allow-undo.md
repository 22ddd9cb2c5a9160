# With sites, every epoch needed `--allow undo`

**Found by** the independent test of the operators' tools.

**How it showed.** `draft epoch` with new approvers that had a site stopped at "the epoch does not keep all of charter 0: ." Allowing that also turned off the check for a revocation that is undone.

**Cause.** The check compares the charters without the new members. It dropped their entries, but not their places in the sites.

**Fix.** It drops both.

**Tests.** `a_new_approvers_site_undoes_nothing_but_an_old_members_does`, and the script of this name.

**Cost.** None. Only that comparison changed, and an old member's new site still needs `--allow undo`.

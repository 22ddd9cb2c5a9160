# `draft acknowledge` withdrew no settlement, waiver, split or merge

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** Operators signed a settlement that deletes a balance, and withdrew it as the guide says. Someone submitted the file, and the balance was deleted.

**Cause.** Those four were signed for the cluster alone. Only amendments and rebuilds named a charter that had to be in force.

**Fix.** Each now becomes void as a change does: after an amendment that is signed whole, or 32 others. From version 6 of the rules, a waiver, split or merge is signed for its base. A settlement already named its charter, so nodes refuse one whose charter is that old.

**Options.** Binding them to one exact charter, like a rebuild, is simpler, but any unrelated change would void them. A check in `submit` alone would not stop another program.

**The fix caused a false alarm,** which the simulator found. An approver that lacked the newest amendment could not verify a decision that was based on it, and accused the observer. It now waits to see whether that charter comes, which delays the report of a forged one by some seconds.

**Cost.** To find a decision's base, a process may verify its first signature up to 32 times. A vouch is signed whole, so a settlement that was drafted before one must be drafted again.

**What is left.** Followers must accept a settlement under any charter, since it may have been committed before the amendment. So a lying leader who has the file can still log it while the dispute is open.

**Tests.** `a_withdrawn_settlement_deletes_nothing`, `a_decision_outlasts_unrelated_changes_but_not_an_amendment_that_is_signed_whole`, and the script of this name.

# A revoked approver's share blocked every later draw

**Found by** the independent test of the control plane, on real processes.

**How it showed.** An approver's key was revoked between its share of a draw and that draw's block. Six later splits drew no window, with no alert, until an approver restarted.

**Cause.** Approvers checked a share when it came, kept it, and always offered the first three by id. The rules refused that draw each time, since one key was no longer in force.

**Fix.** Each share is kept with the key that made it, and counts only while the map has that key.

**Test.** `the_share_of_a_key_that_has_been_replaced_holds_up_no_draw`. **Cost:** none.

# `draft` and `disputes` went on with one approver's word

**Found by** reading the code, after the same fault was fixed in `audit` and `submit`.

**How it showed.** With three approvers down, `draft`, `disputes` and `kept` exited with 0. The one that answered could hide a newer charter, so a draft rested on an old one, or new nodes were never asked.

**Cause.** They ignored whether the charters that they had learnt were confirmed.

**Fix.** `draft` refuses, except for an epoch. `disputes` and `kept` print what the nodes say, and then fail.

**Test.** `no_command_passes_on_a_charter_that_one_approver_confirms`.

**Cost.** No change can be drafted ahead while three approvers are down.

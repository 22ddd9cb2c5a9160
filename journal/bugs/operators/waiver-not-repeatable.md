# A waiver could not be submitted twice

**Found by** the independent test of operators' tools.

**How it showed.** A second `submit` of a waiver whose nodes were not dead yet exited with 1, and said to draft it again. The guide says that `submit` is safe to repeat.

**Cause.** `submit` took a waiver to be in force only once its nodes were dead.

**Fix.** It asks the rules whether the waiver would add anything for the nodes that live.

**Test.** `a_waiver_may_be_submitted_again_while_its_nodes_live_but_one_approver_cannot_vouch_for_it`.

**Cost.** None.

# `submit` called a settlement done when its holders fell silent

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** The range had no majority, and the last node that listed the dispute stopped. `submit` said "the disputes have ended" and exited with 0. The key was still `DISPUTED` when the nodes returned.

**Cause.** Once it had seen the dispute open, it took silence for its end.

**Fix.** Unless every node answers, each dispute must have ended at two nodes that had it open.

**Test.** The script `settle-claims-success`, and `silence_is_not_the_end_of_a_dispute` for the rule. That was seen to fail with the old rule, by which a dispute that had been seen open had ended.

**Cost.** With a node down, `submit` can fail though the settlement is in force. It says so, and is safe to repeat.

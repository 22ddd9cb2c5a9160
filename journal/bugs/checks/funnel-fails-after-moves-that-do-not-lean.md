# The drill `funnel` failed a sound cluster after moves that do not lean

**Found by** the independent review of [its first fix](drills-fail-on-new-or-wide-clusters.md).

**How it showed.** Among few ranges the drill can run out of legal moves after 16 or more, of which fewer than 16 lean. It then waited for a warning that was not due, and failed.

**Cause.** It counted every move, so as not to take its excuse from the rules under test.

**Fix.** It works out for itself which moves lean, from the map's loads and weights, and demands the warning once 16 have been granted. A fault in the rules' own verdict still fails it.

**Test.** `the_drill_and_the_rules_agree_on_which_moves_lean`. The windows are random, so no real cluster shows the case every time. In 20 runs of the new drill on small clusters, five ended with no warning after 16 moves or more, and passed. All four warnings came at exactly 16 leaning moves.

**What failed.** Thirty runs of the old drill on various sizes never met the case.

**Cost.** The drill repeats two lines of the rules, on purpose. The cluster's programs are unchanged.

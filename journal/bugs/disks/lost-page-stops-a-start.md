# A lost page of replies kept a node from starting

**Found by** the simulator, in `sectors` seed 141001599. After one flipped bit in a table, every start ended with "a page of remembered replies is missing".

**Cause.** A start first restored all copies, and then discarded those that the damage had hit. But a copy works out its unapplied entries as soon as it exists, and a repeat among them looked for its reply in the lost page.

**Fix.** A copy that has been hit is restored without its data. It costs nothing.

**Test.** `a_node_starts_without_the_page_of_replies_that_an_unapplied_repeat_needs`.

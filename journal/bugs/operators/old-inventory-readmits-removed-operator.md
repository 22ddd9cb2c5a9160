# An old inventory brought back a removed operator

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** Operators replaced a stolen key with `draft operators`, and later added a node to the inventory that they had kept. `draft apply` made the stolen key an operator's again, as two lines among its changes.

**Cause.** It looked for ended keys only among members. A charter remembers nothing of former operators or rights.

**Fix.** It now goes through all earlier charters. It refuses an inventory that brings back an operator, an earlier set of operators or number of signatures, or a right to purge or to read the feed. It also refuses one that turns the feed off by lacking `feeds`. The error names the command that does such a thing on purpose.

**Cost.** Those changes need a proposal of their own. Limits that an old inventory sets back are still only shown.

**Tests.** `an_inventory_takes_back_no_decision_on_rights`, and the script of this name.

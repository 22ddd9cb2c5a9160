# An old inventory retired the last feeder

**Found by** the independent test of the fixes to operators' decisions, on real processes.

**How it showed.** An inventory from before the feeder lacked its entry. `draft apply` retired it with no slip, and archiving ended.

**Cause.** [The first fix](old-inventory-readmits-removed-operator.md) asked whether the list of feeders became empty, but a retired one stays on it.

**Fix.** It asks whether a feeder that is not retired is left. That costs nothing.

**Tests.** `an_inventory_takes_back_no_decision_on_rights`, and the script of this name.

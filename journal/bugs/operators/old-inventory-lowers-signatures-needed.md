# An old inventory with one more operator lowered the signatures needed

**Found by** the independent test of the fixes to operators' decisions, on real processes.

**How it showed.** Operators appended an operator to an old inventory. It set three signatures back to two, and removed an operator who had been added since.

**Cause.** [The first fix](old-inventory-readmits-removed-operator.md) looked only for exactly an earlier set and number.

**Fix.** Each is judged by itself, and further operators make no difference. So removing an operator who was not among the first takes `draft operators`.

**Tests.** `an_inventory_takes_back_no_decision_on_rights`, and the script of this name.

# `can-stop` called a node safe to stop with two approvers and no coordinator

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** With two approvers and both coordinators down, `can-stop n1` succeeded. After that stop, a mere restart of a second node left its ranges down, since a restart beside a silent voter needs three approvers.

**Cause.** The count for each role was checked only if a process of that role was among those named.

**Fix.** Every count is checked, whatever is named, as the guide says. A charter with no router needs none.

**Test.** The script `can-stop-ignores-other-roles`.

**Cost.** A rolling restart, or a rotation in steps, now waits while a whole role is down.

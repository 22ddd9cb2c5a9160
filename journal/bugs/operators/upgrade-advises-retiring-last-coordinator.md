# `draft upgrade` advised retiring the last coordinator

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** With every coordinator dark, the draft said to start or retire each, and R10 refuses to retire the last.

**Cause.** [The advice](upgrade-advises-retiring-approver.md) assumed that any coordinator can be retired.

**Fix.** It says to add another first. The upgrade still waits for coordinators, since a cluster without one repairs nothing.

**Test.** The script `upgrade-advises-retiring-last-coordinator`, which follows the advice.

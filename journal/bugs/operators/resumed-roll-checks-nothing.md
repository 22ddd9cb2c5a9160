# `roll --resume` succeeded while the last process was not ready

**Found by** the independent test of the operators' tools.

**Cause.** A resumed roll leaves out whatever has restarted, and only a step waited for readiness. If the last step had stopped the roll, none was left.

**Fix.** With no step left it waits for every process all the same.

**Cost.** None.

**Test.** The script `roll-resume-passes-unready-process`, which failed before.

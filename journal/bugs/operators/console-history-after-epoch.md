# After an epoch the console's search lacked its history for 30 s

**Found by** the independent test of the console.

**How it showed.** The search said that no approver answered, though all four did.

**Cause.** The thread that reads the old log slept for 30 s after any failure. Its links lie idle until an epoch, so its first question then probably fails on them.

**Fix.** Its pauses begin at half a second and double up to 30 s, and an epoch starts them anew.

**Test.** None stages the epoch. The tests in `monitoring/age.rs` cover the thread's other paths.

**Cost.** A lasting failure is tried six more times in its first minute.

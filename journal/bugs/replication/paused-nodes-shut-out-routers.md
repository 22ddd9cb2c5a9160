# With two approvers down, woken nodes ignored routers for a minute

**Found by** the independent attack on the fixes of operators' decisions, on real processes. [The fix for retired nodes that wake](../rebuilds/retired-majority-serves.md) had brought it in.

**How it showed.** Two approvers were down, and all of a range's nodes were frozen for `dead_after`. After they woke, no key was served for as long again.

**Cause.** A woken node waited for three approvers' answers, or else for `dead_after`. That had been lengthened from 3 s to leave a loaded host time to be refused, but ranges are promised to serve with every approver down.

**Fix.** It waits for 5 s at most, which is ten dials.

**Test.** `silent_approvers_end_the_doubt`, beside the code, and the script.

**Cost.** A retired node that can reach no two approvers within 5 s of waking is as one that is cut off from them.

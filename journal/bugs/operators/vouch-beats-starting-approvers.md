# `draft vouch` did not wait for approvers that were starting

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** After a power cut, which is when it is needed, it failed with "the approvers have just started".

**Cause.** It asked for the status once, where other drafts wait until approvers have listened for long enough.

**Fix.** It waits as they do.

**Test.** The script `vouch-beats-starting-approvers`.

# A rename that hung stopped a router from accepting clients

**Found by** reading, after [the fix for syncs that hang](hung-disk-shuts-out-new-clients.md).

**How it showed.** In a test of the files, a call to save one in the background did not return while an earlier rename hung.

**Cause.** The background writer held the lock on the list of pending files over its rename, so that it could not overwrite what a waiting call had just saved.

**Fix.** That order has a lock of its own, which only calls take that wait for the disk anyway.

**Test.** `a_rename_that_hangs_in_the_background_holds_up_no_call_that_need_not_wait`, which failed before the fix. It was not run on a real router.

**Cost.** None.

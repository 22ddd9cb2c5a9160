# A long tag stopped another user's `SCAN`

**Found by** the independent test of the clients.

**How it showed.** It always ended in "key is too large".

**Cause.** To skip the tag, the router started from the tag and the user's prefix together, which was longer than any key.

**Fix.** No key can have such a prefix, so the scan skips it with the rest of the tag. It costs nothing.

**Test.** `a_scan_passes_a_tag_that_is_too_long_for_its_users_prefix`, which failed without the fix. The script has this file's name.

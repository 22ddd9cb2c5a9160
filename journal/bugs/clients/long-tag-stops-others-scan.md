# A long tag stops another user's `SCAN`

**Found by** the independent test of the clients. It is open.

**How it shows.** It always ended in "key is too large".

**Cause,** by reading. To skip the tag, the router starts from the tag and the prefix together, which is longer than any key.

**Not tried.** Skip the whole tag if no such key can exist.

**Test.** The script `long-tag-stops-others-scan`, which is expected to fail.

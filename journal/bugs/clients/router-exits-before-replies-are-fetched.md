# A stopping router exits with replies unsent

**Found by** the independent test of the clients. It is open.

**How it shows.** It exited with 520 kB in its socket, and its network then ended. redis-py debited 20 of 20 accounts twice.

**Cause,** by reading. It lingers for a fixed time after the kernel has the last byte.

**Not tried.** Stay while the socket's queue still shrinks.

**Test.** The script `router-exits-before-replies-are-fetched`, which is expected to fail.

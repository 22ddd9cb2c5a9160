# A stopping router exited with replies unsent

**Found by** the independent test of the clients.

**How it showed.** It exited with 520 kB in its socket, and its network then ended. redis-py debited 20 of 20 accounts twice.

**Cause.** It lingered for a fixed time after the kernel had the last byte. The same mistake was in three more places: a client that had shut its own half was closed at once, and a full socket that took over 10 s to have room again counted as hung, in a stop and when memory was short.

**Fix.** The router asks the kernel what is unacknowledged. A client hangs only if that has not shrunk for 10 s, and the linger begins when it is nothing.

**Tests.** `a_stop_waits_while_a_slow_client_takes_replies_from_the_socket`, which failed without the fix, and `a_stop_gives_up_on_a_client_that_takes_nothing_from_the_socket`. The script has this file's name.

**Cost.** Two system calls every 100 ms for a socket that is full or closing, and [one line of `unsafe`](../../decisions/ending-a-connection.md).

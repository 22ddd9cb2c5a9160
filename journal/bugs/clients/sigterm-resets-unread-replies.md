# A router's stop reset a busy client's connection, with a reply unread

**Found by** the independent test of clients and connectors.

**How it showed.** ioredis sent a debit, and was busy for 1.5 s while the router stopped. Its next commands met a closed socket, so it dropped the reply unread and debited again.

**Cause.** After its last reply the router kept the socket for only a second. Our first fix of the stop kept it longer only after large replies, on the wrong guess that a reply in the client's own socket is safe.

**Fix.** If a connection has made a write, its socket stays until the client closes it, or until 10 s after the last reply. redis-py and go-redis from 9.22 send nothing before they have read, and need no such wait.

**Tests.** `a_stop_gives_a_busy_client_the_time_to_read_the_reply_to_its_write`. The script is `sigterm-resets-unread-replies`.

**Cost.** SIGTERM takes up to 10 s if another library has a connection lying idle that has just written. SIGINT does not wait for that.

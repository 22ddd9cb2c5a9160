# Over TLS, a stop ran writes that their clients had given up

**Found by** the independent test of clients (`tls-stop-runs-abandoned-write`), with the real redis-py.

**How it showed.** With asyncio, TLS and a timeout of 2 s, each clean restart doubled one `INCR` on all ten connections.

**Cause.** A stop [leaves a short request unread](../../decisions/ending-a-connection.md) for 3 s, and drops it if its client hangs up meanwhile. It looked only for the end of the socket. asyncio sends TLS's closing alert and waits for the answer, and that alert lay unread behind the request.

**Fix.** While the request waits, TLS input is decrypted and put aside, so the alert is seen.

**Test.** `nor_one_that_its_client_has_given_up_through_tls`, which failed before the fix.

**Cost.** None.

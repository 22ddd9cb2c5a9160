# Running processes did not outlast an outage of DNS

**Found by** the independent test of links and TLS.

**How it showed.** With no name server, most clients of a running router got `TRYAGAIN`, and a repair to a node that its source had never dialled did not end.

**Cause.** A name was looked up only at its first dial, by each event loop for itself. A router's thread that had had no client yet knew no node.

**Fix.** Every loop looks up each name in its charter within a second of learning it, and again every 10 s until it has been found. A dial then has an address at once, and refreshes it as before.

**Test.** `a_first_dial_outlasts_an_outage_of_the_name_servers` in `io/net/tests/links.rs`.

**Cost.** One look-up for each named member when a loop starts, each on a short-lived thread. If a name has moved since, the first dial tries the old address while the new one is looked up.

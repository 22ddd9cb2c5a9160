# Renewals of a certificate with only a common name were misjudged

**Found by** the independent test of [the comparison of hosts](renewal-misjudges-hosts.md).

**How it showed.** The certificate in force had its host only as its common name. A renewal was refused if it kept that name and gained an address, or had a wildcard for it.

**Cause.** Beside an address, a common name with no dot was left out of both certificates' hosts. Common names were compared only for equality.

**Fix.** Such a name stands for the same one in force, and a wildcard matches as it does in a DNS name.

**Test.** Two new rows of `a_renewal_is_for_a_host_only_if_clients_would_match_it`, the first of which failed before the fix. The script's first two cases then held in three runs of three.

**Cost.** None.

**A third case.** A renewal that kept its addresses could change a common name with no dot, although clients used it, as with `localhost`. We first thought that nothing tells that from a label such as `router-2027`, and refusing every change would let good certificates expire. But a client names the host that it wants in its handshake. So the server now notes whether any has asked for the label, and carries that across renewals. The test is `a_common_name_that_a_client_has_asked_for_is_no_mere_label`. A client that sends no server name, or has not connected since the router started, still leaves no such trace.

# Renewals of a certificate with only a common name were misjudged

**Found by** the independent test of [the comparison of hosts](renewal-misjudges-hosts.md). One case is open.

**How it showed.** The certificate in force had its host only as its common name. A renewal was refused if it kept that name and gained an address, or had a wildcard for it.

**Cause.** Beside an address, a common name with no dot was left out of both certificates' hosts. Common names were compared only for equality.

**Fix.** Such a name stands for the same one in force, and a wildcard matches as it does in a DNS name.

**Test.** Two new rows of `a_renewal_is_for_a_host_only_if_clients_would_match_it`, the first of which failed before the fix. The script's first two cases then held in three runs of three.

**Cost.** None.

**What is left.** A renewal that keeps its addresses may change a common name with no dot, although clients may use it, as with `localhost`. Nothing tells that from a label, and refusing it would let good certificates expire. The script of this name is expected to fail in that case.

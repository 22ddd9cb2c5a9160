# A renewal was taken for hosts that clients would not match with it

**Found by** the independent test of the router's fixes (`renewal-misjudges-hosts`).

**How it showed.** New clients failed their handshakes after an address became a DNS name, after `*.internal` replaced `router.internal` or `*.a.test` a name with an underscore, and after a certificate with only a common name gave way to another host's.

**Cause.** [The check](renewal-for-other-hosts.md) made one kind of string of names and addresses, matched wildcards loosely, and ignored the common name.

**Fix.** It keeps the three kinds apart, and matches wildcards as OpenSSL does. The common name counts if there is no DNS name.

**Test.** `a_renewal_is_for_a_host_only_if_clients_would_match_it`, which failed before the fix.

**Cost.** A few more changes of host need a restart. Beside addresses, a common name with no dot is taken for a label, such as `router-2027`, and may change.

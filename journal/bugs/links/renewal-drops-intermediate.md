# A renewal without its intermediate replaced a good certificate

**Found by** the independent test of clients (`renewal-drops-intermediate`).

**How it showed.** After SIGHUP with `cert.pem` in place of `fullchain.pem`, every handshake failed, and `health` listed nothing.

**Cause.** A lone certificate may have been issued by a root, so it loads. A renewal did not compare it with the chain in force.

**Fix.** If that chain has an intermediate, a lone certificate is refused unless it is self-signed or names an issuer beyond the intermediates. So is one from a new intermediate, since issuers change those unasked.

**Test.** `a_renewal_may_not_leave_out_the_intermediate_certificate`, which failed before the fix.

**Cost.** A move to a new root that issues directly takes a restart, or that root in the file.

**Left.** A chain that lacks only the second of two intermediates is taken. It looks like one that has dropped a cross-signed root.

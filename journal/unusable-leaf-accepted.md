# Three kinds of unusable certificate replaced a good one

**Found by** the independent test of clients (`unusable-leaf-accepted`).

**How it showed.** SIGHUP took a certificate that named no host, one that might not sign, and one that was signed with SHA-1. Every new client failed its handshake, and `health` said `ok`.

**Cause.** Only the version and the extended key usage were checked.

**Fix.** The last two are always refused. The first is refused only in place of one that names hosts, since `openssl req -x509` makes such certificates and many clients take them.

**Tests.** `an_unfit_pair_is_refused_with_the_file_and_the_cause` and `a_certificate_that_names_no_host_serves_but_replaces_none_that_does`. Only the script has SHA-1.

**Cost.** A router no longer starts with one of the last two, though clients that verify nothing could use it.

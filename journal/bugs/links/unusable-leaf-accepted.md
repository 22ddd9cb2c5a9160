# Three kinds of unusable certificate replaced a good one

**Found by** the independent test of clients (`unusable-leaf-accepted`).

**How it showed.** SIGHUP took a certificate that named no host, one that might not sign, and one that was signed with SHA-1. Every new client failed its handshake, and `health` said `ok`.

**Cause.** Only the version and the extended key usage were checked.

**Fix.** A renewal is refused if it has one of those flaws and the pair in force does not.

**What failed.** At first the last two were refused at a start too. The independent test of the fix showed that OpenSSL's clients take some such certificates, so an upgrade would have stopped a working router.

**Left.** A renewal was still taken if it was signed with RSA-PSS over SHA-1, or named other hosts. [That was fixed later](renewal-for-other-hosts.md).

**Test.** `a_certificate_that_only_some_clients_take_serves_but_replaces_no_better_one`. Only the script has SHA-1. The test was seen to fail without the check of `subjectAltName`, and without that of the key usage.

**Cost.** Such a renewal takes a restart, if it is meant.

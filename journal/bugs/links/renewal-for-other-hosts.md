# A renewal for another host, or with RSA-PSS over SHA-1, replaced a good certificate

**Found by** the review of what [an earlier fix](unusable-leaf-accepted.md) had left, and confirmed by `renewal-for-other-hosts`.

**How it showed.** After SIGHUP every new client failed its handshake.

**Cause.** Hosts were not compared, and RSA-PSS names its hash in its parameters, which were not read.

**Fix.** They are read. And a renewal must cover every name and address of the certificate in force, unless that has expired. One whose `subjectAltName` cannot be read covers none. Asking for only one in common would pass another router's certificate, if both name `localhost`.

**Tests.** `a_renewal_is_refused_for_rsa_pss_only_over_sha_1` and `a_renewal_must_be_for_every_host_of_a_certificate_in_use`. `an_unfit_pair_is_refused_with_the_file_and_the_cause` has its case of `digitalSignature` back, as a renewal, since a start takes such a certificate. All three were seen to fail without their checks.

**Cost.** Dropping a host, or replacing a wildcard with names, takes a restart of the router or console. So does mending a first certificate that named the wrong host.

# A full access log was paged as an accusation

**Found by** an independent test.

**How it showed.** The example rules said "router1 is accused of log-failing".

**Cause.** They take every critical problem that names a process for an accusation, and excepted only an expired certificate.

**Fix.** They also except `log-failing` and `no-users`, which are the other critical problems that a router reports of itself.

**Test.** The script `full-log-called-accusation`.

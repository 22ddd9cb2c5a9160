# A sound access log was blamed for an outage

**Found by** the independent test of the fix that syncs the access log (`outage-gets-nolog`), which had caused it.

**How it showed.** While the nodes were paused, a logged write behind two listings got `NOLOG` in place of `TRYAGAIN`. Nothing was written, but clients do not send again on that error.

**Cause.** The write started only as its time ran out, and any write whose line was not yet synced was put down to the log.

**Fix.** The log is blamed only once the connection has waited a second for it.

**Test.** `the_log_is_not_blamed_for_a_write_whose_time_the_cluster_has_used_up`.

**Cost.** None.

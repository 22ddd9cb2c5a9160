# A restart during a cut raised `key-shared`

**Found by** the independent test with slow links and wrong dates.

**How it showed.** A coordinator restarted while the approvers' packets were dropped. `health` then advised revoking its key.

**Cause.** Bytes that came a second after a successor's link were taken for proof that their sender ran. But the kernel goes on sending a dead process's last bytes.

**Fix.** Such bytes only cause a probe, and the answer is the proof. Approvers had the same mistake with routers' reports, and now want the two to take turns twice.

**Test.** The script `restart-during-cut-raises-key-shared`, and `a_dead_routers_late_reports_make_no_rival`.

**Cost.** A real rival is reported a round trip or a heartbeat later.

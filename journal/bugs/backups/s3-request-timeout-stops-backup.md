# One upload that S3 had timed out stopped a backup

**Found by** the independent test of backups, with a mock of S3. We have not seen it from a real store.

**How it showed.** One `400 RequestTimeout` ended `backup create` at once, where the manual says that a failed request is repeated for two minutes (`s3-request-timeout-stops-backup`).

**Cause.** The library repeats no request with the status 400, and `persist` in `backup/vault.rs` repeated only failures of the connection.

**Fix.** `persist` repeats that code too. The library gives the store's answer only as text, so the code is looked for there.

**Test.** `outage::a_request_that_the_store_has_timed_out_is_repeated` failed before the fix, and also checks that another 400 is final. The script then held in three runs of three.

**Cost.** None.

# After a clean stop of every router, no backup could be taken

**Found by** the independent test of the operator's tools (`stopped-routers-stop-backups`).

**How it showed.** The last router got SIGTERM just after a payment across tags. `backup create` then failed after two minutes, until a router was started.

**Cause.** A payment's locks are freed, and its outcome forgotten, after its reply. A stop waited only for clients. A snapshot waits for outcomes, and a reader's key may not end them.

**Fix.** After its last client, a stop waits until no thread has steps left, for at most 4 s. The embedded client already did so.

**Test.** The script, which failed 10 times of 11 before the fix.

**Cost.** A stop takes some milliseconds more, or 3.5 s if a payment's range is down.

**Left.** If the last router is killed, or such a range is down, the backup needs a router or `--router-key`.

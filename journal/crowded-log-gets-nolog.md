# Near a slow log's capacity, writes get `NOLOG`

**Found by** the independent test of [the fix that logs in lots](logged-delete-stalls-router.md), which caused it. **It is open.**

**How it shows.** The log takes 1 MB a second, and 180 to 200 clients send `MSET`s of 100 keys. From 11 to 40% get `NOLOG` or `TRYAGAIN`, where all had been served. With 150 clients none does.

**Likely cause.** Above 1 MiB of backlog, commands no longer get into the log in the order in which they came.

**Why that fix stays.** The old bug stopped a whole thread for seconds with a sound log. This one refuses writes, and only at a slow log's limit.

**Test.** The script `crowded-log-gets-nolog` is expected to fail.

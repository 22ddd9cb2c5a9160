# Many small purges swelled the manifest

**Found by** the independent test of the store, on real processes. 0.3.0 had it too.

**How it showed.** One `DELRANGE` in each of 40,000 tags of 2,000 bytes took the manifest to 200 MiB, and nodes of 256 MiB to 760.

**Cause.** Each purge cuts a piece of a table in two, and each piece is listed with four keys. Cut tables were rewritten only for the disk space that this would free.

**Fix.** The pieces have a share of memory. Past it, the tables with the most are rewritten before any merge, and the next checkpoint waits for that. A deleted span weighs in the buffer what its cuts will, so one checkpoint cannot add much.

**Tests.** `small_deleted_spans_with_long_bounds_leave_the_manifest_small` in `io/disk`, and the script.

**Cost.** A long run of tiny purges goes at the pace at which tables are rewritten. With short keys that begins after some tens of thousands. `DEL` suits such work better.

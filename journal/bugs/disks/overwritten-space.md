# Rows that shorter ones replaced kept their space

**Found by** the independent test of the store, on real processes. 0.3.0 had it too.

**How it showed.** 3,000 values of 100 KB were each set to 600 bytes. The tables stayed at 286 MiB for 2 MiB of data.

**Cause.** The plan took a newer byte to replace at most one old byte, and counted more only for tombstones, of which it had no samples after a restart. An idle node also never saved the short rows.

**Fix.** The compactor reads 128 evenly spaced rows of the oldest run, and looks each up in the newer ones. That chooses rows by their size, needs nothing stored, and covers deletes as well. A nearly full disk merges for any that it finds. A client's write is in a checkpoint within a minute.

**Tests.** `rows_that_shorter_ones_replace_free_their_space_after_a_restart_too` in `io/disk`, and the script.

**Cost.** Up to 128 lookups every 5 s while runs change, and a small checkpoint each minute on a quiet node.

**What was rejected.** Sampling the newer runs' keys as they are written. It misses a few large rows among many small ones, and is lost at a restart.

# Read errors that passed made nodes throw sound tables away

**Found by** the independent test of the fixes for space, on real processes. No release had it.

**How it showed.** For two seconds all three nodes' reads of tables gave I/O errors, as when storage that they share drops out. Each gave up its tables, and the range never served again.

**Cause.** The first fix for [an unreadable sector](bad-sector-never-repaired.md) took an I/O error for damage. It trusted the salvage's second read to tell a passing error from a lasting one, but that read comes within milliseconds.
I had thought of errors on all copies at once, and wrongly took them to be too unlikely.

**Fix.** That part was undone. Only bytes that were read, and are wrong, prove damage. A node that cannot read exits, and is replaced if it goes on doing so, which takes the word of voters that have the data.

**Tests.** `no_table_is_given_up_for_an_error_in_reading_it` in `io/disk`, and the script.

**Cost.** A bad sector is not mended in place.

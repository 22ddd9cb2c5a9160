# The console drew a key's spaces as one

**Found by** the independent test of the console.

**How it showed.** A key that was copied from the page led to another range.

**Cause.** Browsers join runs of spaces, and drop them at the ends.

**Fix.** Keys keep their spaces. One at either end is shown as `\x20`, which the search reads.

**Test.** "a key's spaces are shown" in `tests/console/lookup.test.mjs`.

**Cost.** None.

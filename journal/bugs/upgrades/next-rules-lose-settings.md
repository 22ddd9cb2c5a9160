# A release with newer rules could not have signed its own upgrade

**Found by** `scripts/rolling-upgrade`, which CI does not run.

**How it showed.** Its imaginary next release rolled forward and back with no failed request but the routers' own. `sign` then refused the upgrade: "its steps do not follow charter 2".

**Cause.** A charter's settings were read only under rules 3 and 4, by name. Under rules 5 the hash of the charter before it was written, and then read as an unknown extension.

**Fix.** They are read under any rules from 3 to the newest that the program knows. Today's program reads every charter as it did.

**Test.** The script, which failed before the fix and passed after it, in one run each. No lower test can show it without a second build.

**Cost.** None.

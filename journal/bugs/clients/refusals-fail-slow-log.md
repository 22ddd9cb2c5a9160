# A burst of refusals gets others' writes refused on a slow log

**Found by** the independent test of the router's fixes. Open.

**How it shows.** The log takes 1 MB a second. A read-only user sends 500 `GET`s of a 4 KiB key that is not its own, and others' writes get `NOLOG` for 9 s.

**Cause.** Refusals' lines are limited by a rate with a large burst, here 10 MB of text, and not by how far the log is behind.

**Why it is open.** We tried no fix. Leaving refusals out while the log is crowded would end it, but would let a user hide its own refusals behind a bulk load.

**Test.** The script of this name, which is expected to fail.

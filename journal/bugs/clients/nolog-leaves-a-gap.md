# A write overtook one that got NOLOG

**Found by** the independent test of the router's fixes.

**How it showed.** With `--log-writes` and a log that paused, one pipeline got `NOLOG` for a write and `OK` for the tag's next. Sending the first to another router, as the manual says, put the older value over the newer.

**Cause.** Only `TRYAGAIN`, `UNKNOWN` and `PARTIAL` barred a tag. `NOLOG` is given before a request has a lane, so adding it to that list would have barred nothing.

**Fix.** The refusal itself bars the tags of the command's keys, or everything for a `DELRANGE`.
The other errors were gone through. `DISKFULL`, `TAGFULL` and `DISPUTED` need an operator or a delete first, and deletes must still run behind them, so they bar nothing. The manual now says so. The rest ask for another request.

**Test.** `no_write_overtakes_one_that_could_not_be_logged`.

**Cost.** A read of that tag in the same pipeline gets `TRYAGAIN` too.

# A repeat that wrote nothing ran without its `WATCH`

**Found by** the independent test of the router's fixes (`empty-exec-loses-watch`).

**How it showed.** An empty transaction, sent to confirm earlier reads, got `TRYAGAIN`. Its repeat succeeded although the watched key had been written.

**Cause.** Failures were looked up by tag, and the repeat has no key.

**Fix.** A transaction with no key is compared with the failures of every tag. The [rule](changed-exec-loses-watch.md) is stricter too. The same commands abort however often they come, until a `WATCH` on the tag or an `UNWATCH`, and once more if they then have no watch. A `WATCH` on another tag ends nothing.

**Tests.** `a_failed_transaction_that_writes_nothing_aborts_if_it_is_sent_again_without_its_watch` and `a_repeat_aborts_whatever_the_client_has_done_since_it_could_hear_of_the_failure`. Both failed before the fix.

**Rejected.** Refusing every unwatched transaction on the tag until a `WATCH` would spoil a pooled connection of redis-rs for good. Ignoring `UNWATCH` would fail a later pipeline of redis-py, which has done nothing wrong.

**Cost.** A client that means to send the very same commands without a watch gets one `EXECABORT`, even after `UNWATCH`.

**Left.** A repeat whose commands have changed cannot be told from a new transaction. It runs if a `WATCH` on its tag or an `UNWATCH` crossed the error, or if another has had the one abort. Two `known_issue_` tests in `data/resp/tests/session/failures.rs` show that.

# A transaction that a new password had aborted was repeated without its `WATCH`

**Found by** the independent test of clients (`aborted-exec-loses-watch`).

**How it showed.** A user's password changed amid a watched transaction. The client logged in again, got `EXECABORT`, sent the same commands again, and overwrote a deposit.

**Cause.** The watches outlived an `EXEC` that got `NOAUTH`, but not one that came after the new login.

**Fix.** They outlive both.

**Test.** `a_watch_outlives_a_transaction_that_a_change_of_password_has_aborted`. It was seen to fail without the fix.

**Cost.** A client that gives that transaction up must send `UNWATCH`, as after `NOAUTH`.

**Not changed.** An `EXECABORT` for a fault of the commands themselves drops the watches, as in Valkey. The manual had said that a repeat aborts after any error, and now says so only of those that ask for one.

# A refused WATCH aborted a pooled connection's next transaction

**Found by** the independent test of the router's fixes. Earlier releases have it too.

**How it showed.** After a `WATCH` got `CROSSSLOT` or `NOPERM`, or named a key that was too long, redis-py lent the connection again without `UNWATCH`. The next transaction, on another tag, got nil once.

**Cause.** Only a `WATCH` that failed in the cluster was remembered by its tag. One that the router refused aborted whatever came next.

**Fix.** Both go one way. `EXEC` aborts if its tag is any that the `WATCH` named, if other keys were already watched, or if `MULTI` reached the router before the refusal left.

**Test.** `a_refused_watch_aborts_its_own_transaction_and_no_later_one`.

**Cost.** A client that goes on after the refusal has left, and changes only a tag that it never watched, looks exactly like the pool's next borrower, and its transaction now runs. Had the `WATCH` succeeded, it would have got `CROSSSLOT`.
A `WATCH` whose keys are never read, for want of a login or for its size, still aborts the next transaction on any tag.

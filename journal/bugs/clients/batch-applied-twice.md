# A batch of writes ran twice

**Found by** the independent test of the reports, on real processes. 0.3.0 did not have it.

**How it showed.** One connection pipelined, on one tag, a debit, eight `GETDEL`s of nearly 1 MiB, a `SET` and 900 `GET`s of that key. The debit was made twice, and the `GETDEL`s
returned nil, so their values were deleted and never delivered. There was no fault and no error.

**Cause.** The router answers a `GET` that follows a `SET` in its batch by itself. `batch::split` added those answers to the node's, found the sum above 8 MiB, and
returned `Divide`, which means "it took no effect". But the node had found its own part small enough, and had applied it. The members left again under new numbers.

**Fix.** Only a batch of reads is divided for the router's own sum. What a batch of writes echoes is bounded at 1 MiB when it is made. The other ways to `Divide` were read again: the node's
aborting faults undo the whole batch, and the router turns `DiskFull`, `TagFull` and `Disputed` into `UNKNOWN` if any attempt is in doubt. The embedded client makes no batches.

**Test.** `a_batch_of_writes_runs_once_however_large_its_replies_are` in `data/resp/tests/session/failures.rs`. The planted bug is `divide-applied-batch`.

**Cost.** None.

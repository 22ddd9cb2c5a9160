# Transactions that only deleted or read used up a full disk's reserve

**Found by** the independent test of transactions, on `e1d06905`. After `DISKFULL` on small disks, a `DEL` of a thousand long keys took the last bytes, and a `DEL` of one key then failed too. So did a transaction of `GETDEL`s, and a watched `MGET` by a user who may only read.

**Cause.** Every step of a transaction that adds no data passed the check for room, since locks last only moments. But each key is logged three times and stored in a lock, a holder and an outcome, and the decision logs every value that was read. Each copy also remembers those values as the locks' replies, and checkpoints store them.

**Fix.** While disks are nearly full, the locks on a leader's node, the large replies to them, and any one decision may each take a thirty-second of its free space: 16 KiB at least, and 16 MiB at most. A step beyond that gets `DISKFULL`, and nothing is written. Steps that end a transaction always pass.

**What failed.** Our first fix did not count the replies. The script of `GETDEL`s held at first, and showed the bug again when we repeated it.

**Cost.** On a full disk a client must send a very large delete across tags in parts. Refusing all transactions there would be simpler, but would break every `DEL` of two untagged keys.

**Tests.** `a_full_disk_takes_no_transaction_that_would_lock_or_log_much_even_if_it_only_deletes`, and the scripts `delete-across-tags-fills-disks` and `getdel-across-tags-fills-disks`.

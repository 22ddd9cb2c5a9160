# A thousand amendments

> **The rules and the command log.** Keeping a thousand charters.

**Problem.** Operators sign whole charters, and a process needs all of them to check old certificates. Maintenance of one rack
is an amendment, so a large cluster makes hundreds a year. With 450 nodes in the test bed a charter takes 28 KB, and 1,000
amendments of one rack each took 28.6 MB. Reading where those went:

| Held every charter whole | What fails |
|---|---|
| A snapshot | From a node it may have 32 MiB, of which the map takes 7 MB at full size. After about 930 amendments a router that reaches no approver could not start |
| The answer with which every operator's command begins, from each approver | Past 32 MiB, at about 1,180, the link is closed: no `status`, `alerts` or `submit` |
| The announcement of an epoch | The same limit, for a process that starts from the genesis |
| Every process's memory | It grows with each |

Longer names and addresses bring each limit nearer.

**Options.** Only the last was built.

- Operators sign differences. That changes what is signed, and what a reviewer sees is no longer the whole truth.
- Send the charters in pages. That mends the messages, and leaves the snapshot, the memory and the traffic.
- Keep and send differences, and put each charter together again to check its signatures. Of an old charter a process then keeps
  the difference, a hash, and the approvers' keys.

**Result.** The snapshot after those 1,000 amendments has 1.3 MB, and checking it took 0.5 s in Cargo's `dev` profile on a busy
machine (one run). An operator's command is sent no charters unless its file lacks one.

Differences always start from the genesis, not from the receiver's newest charter, because after a fork the two sides may hold
different charters of one number. They are applied in place, and a charter is copied only to be checked, so a message of many tiny
differences costs no more than its size.

**Left as it was.** The log, the charter file and exported alerts hold whole charters. They are files with no limit, and their
formats are fixed.

# Fencing the first cluster

> **The data path.** Operators sign a fence that leaders enforce, the feeder proves when every leader knows of it, and a planned promotion waits for that proof.

**Problem.** `standby promote --after` waited for a beat that closed after it began, and left it to operators to cut the clients off. With one client left, 922 of 1,500 acknowledged payments were missing on the standby, and nothing said so. [An earlier page](../bugs/backups/promotion-leaves-first-cluster-serving.md) found no fix, which is true only of a cluster that cannot be reached.

Two things are needed: writes must stop, and the promotion must know that they have. The second is the hard one, since it sees only the archive.

| Option | Why, or why not |
|---|---|
| Routers refuse | One that lags on the log, or an embedded client, would not |
| The coordinator or the feeder orders it | One key on a running machine could then stop every write |
| Close the keys as a restore does | It takes only a router's key, and stops reads and backups too |
| A setting of the charter, and promote once `submit` returns | The log reaches nodes later. A leader that lags takes writes, and one that knows still commits what it has logged |
| The same, and ask every node whether it has the charter | One dead node would block the switch, and the promotion would need the first cluster's keys |
| A setting, and followers refuse the entry | Copies hear of it at different moments, and would differ on an honest entry |
| **A setting, which the feeder proves in the archive** | It needs a majority of each range, and no new message to nodes |

**The proof.** A pulse names its charter, and a node reads no notes that come with a pulse until it has that charter. So the feeder closes three beats under the fenced charter, and for each has every range apply an empty write. The first gives a majority the pulse, the second is committed by a leader that must have read their notes, and the third takes in all that was logged before. [`fence.rs`](../../data/feeder/src/fence.rs) has the argument. Manifests say `Rising` meanwhile, and then `Holds`.

With one ordinary beat in place of those three, the scenario with a leader that lags fails: that leader goes on acknowledging writes after the feeder has called the fence whole.

**A wrong guess.** The first design took the charter to be durable. A node's copy of the log is only a cache, so a crash can take the fence. The pulse is durable, and so a leader whose pulse is ahead of its charter logs no change until it has caught up.

**The promotion.** With `--after` it refuses an archive whose fence is off, unless `--allow unfenced` is given. Without `--after` it cannot ask for a fence. It refused only if it saw beats with new writes arrive, and now does so at [any sign of life](signs-of-life-before-a-promotion.md).

**Cost.** A leader tests two fields for each write. A fence costs three empty writes in each range, and three beats. A promotion within 4 s of a disaster waits 2 s longer. Scripts that promote with `--after` need one more step.

**What is left.**

- A cluster that returns after a disaster takes writes until operators fence it.
- A fenced cluster serves reads, which are old once the standby takes writes. Backups need them.
- Followers do not check the fence, so a leader that lies can still take a write.

**Tests.** `no_write_is_acknowledged_beyond_a_fence_that_holds_whoever_lags_on_the_log`, `a_fenced_cluster_refuses_every_change_but_answers_reads_and_repeats_until_it_is_lifted`, and on real processes `a_cluster_that_takes_writes_must_be_fenced_before_a_promotion_which_then_lacks_none`.

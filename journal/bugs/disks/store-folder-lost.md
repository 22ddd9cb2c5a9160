# A lost or old store passed for a sound disk

**Found by** the independent test of the core, on real processes. A second such test showed it with a backup unpacked over the data folder (`old-store-new-log`). 0.3.0 had it too.

**How it showed.** A node's `store/` was emptied while its log still began at 0. It started with no alert, took the image of a voter that lacked a write, and the write was gone.

**Cause.** Every proof is about the log. Nothing said that the store was as new as the log assumed, and the replay passed in silence over the entries of copies that the store lacked.

**Fix.** Each durable checkpoint is now named in the log, before any promise that rests on it. A store that is older than such a record is damage: the node reports it, fences every copy, and replays nothing past that record.
Logs of earlier releases have no such records. There, an empty store beside any entry counts the same, and [entries that the replay must skip](../disputes/damaged-before-split.md) fence their range.

**Test.** `proofs::a_store_that_is_lost_or_older_than_its_log_is_damage`, among the node's scenarios. The planted bug is `believe-old-store`.

**Cost.** A new kind of record in the log, which takes the place of another.

**Not chosen.** "An empty store beside any record" would fence a new node that crashed before its first checkpoint, and a new cluster could then not serve without every node. It would also have missed an old store.

# What a dropped key had signed looked forged

**Found by** the independent test of the operators' tools.

**How it showed.** Past 8,192 former keys, rotations drop the oldest. A voter that had been away then accused its honest peers of `forged-write`, and did not catch up. True old alerts were shown as false.

**Cause.** The fix for a full charter had this side effect. Old signatures were checked only against the keys that the newest charter lists.

**Fix.** The lineage remembers each key that an amendment drops. Keys that an epoch leaves out stay forgotten, since they may be an attacker's.

**Test.** The scripts `dropped-key-accuses-honest-voters` and `rotations-falsify-old-alerts`.

**Cost.** 36 bytes of memory in each process for each dropped key.

**Left.** On a very busy machine the first script still left its key unserved in two runs of ten, and failed its set-up in one. It stays open. Checks that have only a charter, as of a link's greeting and of a disk's mark, still do not know such a key.

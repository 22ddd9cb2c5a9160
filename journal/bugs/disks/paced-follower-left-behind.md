# A follower with far less room falls behind large deletes, and cannot catch up

**Found by** the independent test of [the pace of deletes on a full disk](many-deletes-outrun-merges.md), which caused it.

**How it shows.** Three nearly full disks have 33, 33 and 10 MiB free. After 20 s of large deletes that free nothing, a roomier voter is killed, and the range stops, reads too. Nothing is lost.

**Cause.** Each node logs by its own free space. The other two go on at their pace, the follower falls behind what they keep, and it has no room for an image.

**Fix.** We had thought that a leader would need its fullest follower's room, which no message carries. Its lag is enough. While most disks are full, a leader refuses deletes as overloaded if a voter that still takes entries lacks 256 KiB of committed ones. Small deletes still pass, and a voter that takes none for 2 s is left behind as before.

**Test.** `large_deletes_wait_for_a_full_follower_that_is_slow_but_not_for_one_that_has_stopped`, and the script of this name, which held in 2 runs of 2.

**Cost.** In that script the range took 498 and 666 deletes, where it had taken 1,999. A liar that acknowledges slowly can slow large deletes on full disks.

**A wrong turn.** The scenario's first form passed without the fix too, since it looked after half a second. After 1.5 s, 36 of its 40 deletes are answered without the fix, and 9 with it.

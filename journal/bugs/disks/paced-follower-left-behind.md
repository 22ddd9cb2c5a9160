# A follower with far less room falls behind large deletes, and cannot catch up

**Found by** the independent test of [the pace of deletes on a full disk](many-deletes-outrun-merges.md), which caused it. Open.

**How it shows.** Three nearly full disks have 33, 33 and 10 MiB free. After 20 s of large deletes that free nothing, a roomier voter is killed, and the range stops, reads too. Nothing is lost.

**Cause.** Each node logs by its own free space. The other two go on at their pace, the follower falls behind what they keep, and it has no room for an image.

**Why the fix stays.** Without it such a load could stop the range with no failure at all. A leader would have to go by its fullest follower's room, which no message carries.

**Test.** The script of this name, which is expected to fail.

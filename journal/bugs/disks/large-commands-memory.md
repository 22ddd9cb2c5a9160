# Commands of 7 MiB take a node of 128 MiB past its setting

**Found by** the independent test of the store. **It is open.**

**How it shows.** Eight clients write and read 7 MiB at a time. The nodes' peaks were 141 to 179 MiB in three runs of the debug program.

**Cause.** Unlike [with long keys](threads-keep-freed-memory.md), this is live memory. A profile at one peak had 153 MiB, nearly all in some twenty copies of a command or reply. Seven belonged to storing entries that a follower had missed, four to the store's two buffers, and the others to the log, the links, readers and the encodings that fingerprints hash.

**What failed.** Storing a missed entry now takes fewer copies at once. The next run still had 173 MiB.

**Not tried.** Hashing replies without encoding them whole, and storing a large entry in parts.

**Test.** The script of this name, which is expected to fail.

**Cost.** The bug has no fix to cost anything. The change to missed entries was not timed.

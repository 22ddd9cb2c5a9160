# A false stamp from an earlier release still stops the feed

**Found by** reading [the fix for readers' stamps](../clients/readers-key-reaches-sessions.md). **It is open.**

**How it shows.** Under format 6 a reader's key seals a stamp far ahead. After the upgrade clients are served, but the feed archives nothing.

**Cause.** The stamp is part of the range's state, which only ever takes the higher of two. No pulse is genuine for that beat.

**Why it is open.** Dropping such a stamp at a start would part the copies, since each replays a different number of old entries. It needs a new kind of entry that sets the stamp back and gives the feed a gap. That has not been written.

**Test.** The script of this name, which is expected to fail. It showed the bug in its one run, and its control held.

**Cost.** None so far, since nothing was changed. The fix would add a kind of entry to the format.

# Remembered replies took a repairing node far past its memory

**Found by** the independent test of reports, on real processes.

**How it showed.** Each of 24 ranges remembered some 16 replies of 1 MiB. A repair took nodes of 128 MiB to between 178 and 223.

**Cause.** A range may remember 16 MiB of replies, and a node pages them out. But every image read them all back into its first piece, once to hash it and once to send it, and a node serves and takes several images at once.

**Fix.** The first piece lists the sessions without their replies. Those follow the last row, a piece's worth at a time, in an order that does not depend on how a copy has paged them. The receiver pages them out as they come. A page ends at 256 KiB, and an image's view holds only its own range's pages.

**Tests.** `an_image_brings_large_replies_a_few_at_a_time` among the node's scenarios, the test of paging in `base/types`, and the script.

**Cost.** A field in a piece. A range with few replies takes no more pieces than before.

**What failed.** The pieces alone gave peaks of 131 to 150 MiB. Each frozen view also copied every page that was in the node's buffers, whichever range it was of. With that mended, a repair added nothing to the peaks of the load before it, in three runs.

**What is left.** A comparison that has found a difference, and a range that reaches its 16 MiB, still read one range's replies at once.

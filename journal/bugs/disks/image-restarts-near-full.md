# A refill near the margin began again without end

**Found by** the independent test of the fixes for space, on real processes. No release had it.

**How it showed.** An emptied disk on which its range just fitted began 23 images in a minute, and ended none.

**Cause.** Buffered rows [count as written](writes-use-up-reserve.md), and for more than they take in a table. So the node was full for a moment near the end. That [ended the image](full-node-never-purges.md), and the next one erased what had come without weighing it.

**Fix.** An image pauses for up to 10 s while the disk is full, and a full node saves its buffer at once. A partial copy is [not erased](../rebuilds/once-full-keeps-nothing.md) unless the image is smaller.

**Tests.** `an_image_goes_on_after_its_disk_has_been_full_for_a_moment` among the node's scenarios, and the script.

**Cost.** The voters hold their views for that long.

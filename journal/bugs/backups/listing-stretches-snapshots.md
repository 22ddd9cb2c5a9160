# `SNAPSHOT LIST` made open snapshots last several times as long

**Found by** the independent test of clients (`listing-stretches-snapshots`). It came with [the leaps](snapshot-saturates-nodes.md).

**How it showed.** With 1,000 ranges to a leader and a listing every 10 s, a snapshot of 60 s was still open after 249 s.

**Cause.** The first tick after a snapshot is opened or renewed is cut to 4 s. The leader took every step of a snapshot for a renewal.

**Fix.** Only opening, keeping and renewing count.

**What is left.** A long snapshot still ends late on such a node if others are opened before each of its range's turns. One clock serves them all, and must not make the newest look old.

**Test.** `nor_does_listing_it_make_it_last_longer`.

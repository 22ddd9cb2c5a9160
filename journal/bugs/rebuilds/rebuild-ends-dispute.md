# A rebuild ended open disputes, and forgot replies

**Found by** the independent test of operators' tools, on real processes. The lost replies were known, and had been left.

**How it showed.** A balance was in dispute when two of its range's nodes were lost. After the rebuild `GET` gave the altered value, or nil, and no row was in dispute.
A write whose reply was lost, and that its router retried across the rebuild, ran twice.

**Cause.** The new range's summary began from the default, and took only the clock and the closed spans from its sources.

**Fix.** `rebuild/survivor.rs` also carries over the disputes within the span, the remembered replies, whether the copy is unchecked or accused, and its estimated size, without
which a full range would take itself for empty. Disputes about snapshots' old values end, since those rows are deleted. The draft warns of open disputes.

**Tests.** The scenarios `a_dispute_outlasts_a_rebuild_…` and `a_write_that_is_retried_across_a_rebuild_runs_once` failed before. The planted bugs are `rebuild-forgets-disputes` and
`rebuild-forgets-replies`.

**Cost.** None in formats or speed. A disputed key stays unavailable until operators settle it, and the lost nodes' versions are gone.

**Wrong guess.** The first version also carried the index of the copy's last image, and copied any unused copy that had a dispute into the kept rows. Both became needless when versions
were marked by the node, and so outlasted their copies.

# One copy's altered value was served

**Found by** the simulator (`promises` 5015283, `disks` 5013974), and shown on real processes by the independent test of the core.

**How it showed.** One voter was behind, a second disk was emptied, and a balance on the third changed under a valid checksum. `GET` gave the altered balance, and it reached every copy.
A lying leader could alter or erase a range in the same way, once any other copy failed.

**Cause.** A copy took one voter's image if no other could give one, as after a silence of `dead_after`. The two then confirmed each other. Only one copy held the committed rows, so the only other choice is to stop, and we had chosen service.

A second cause made the case commoner. A checkpoint stored missed entries only for a silent voter, and a restart replays nothing from before its checkpoint. So a voter that ran, and lacked one entry, could come to need an image.

**Fix.** Rows enter a copy only on two equal manifests, or on operators' signatures (`choose` in `transfer/agreement.rs`). The old rule now only decides when operators are asked.

- The decision is `draft vouch`. In place of a start's id, the charter names a *ticket*: a moment of that start. It covers the waits that had begun by then, each for the source that it had. A node judges a ticket once, as it arrives, so one for a later moment never comes into force.
- A vouched start admits no source, and a ticket vouches for no disk. The review tells them apart by their highest bits.
- A rebuild names its survivor, which is a signature too. But the map goes on naming it for as long as the range does not change. So that counts only for a copy that has had no part in the range: it has lost no disk, and neither has nor hears of an entry that a leader made.
- Every checkpoint stores the entries that some voter may lack. For most busy ranges that is one row, which is deleted as a row and not as a span.
- A copy that waits rests between its rounds, since each has the source hash the range.

**Tests.** `sources.rs` among the node's scenarios, and the planted bugs `one-source-unsigned` and `standing-permit`. `tests/bugs/single-source-altered.py` took its laggard from [another bug](../replication/leader-tail-not-kept.md), and passed once that was mended.
It now stops a voter and outruns the stored entries, and the release before gives `=9000=`. In the simulator, operators sign for sources that cannot have been altered.

**Cost.** Availability. These ranges used to go on by themselves, and now wait for a node or for operators and three approvers: one voter is dead or long full and another needs an image; one disk is emptied and another voter is beyond the stored entries; two disks are emptied.
The loss of one copy of a whole range needs no one. Each checkpoint writes and deletes one more row for each busy range. A node's heartbeat has two more fields.

**What we did not choose.** Honouring a vouched start for the copies that wait as it arrives needs no ticket. But a second need would take a restart, and a signature for a disk would admit a source that no one had been shown.

**Two holes in the first version,** which the independent test of this fix showed on real processes. `status` hid a wait whose source was silent, and a signature for a later wait then covered it; a silence now ends the wait.
And the learner of a rebuilt range's first move passed for its second copy; only the rebuild's own voters now do. The tests are `a_signature_covers_no_wait_whose_source_was_silent`, and the scripts `ticket-covers-hidden-wait` and `old-rebuild-admits-source`.
A third hole, a survivor that lies about its commit, has [its own page](../rebuilds/survivor-fills-late-voter.md).

**Other places where one copy's word enters.** A voter that keeps only its log takes a summary from one of two holders that differ, but no rows, and its later image replaces that. Missed entries come from one copy, and the taker checks their seals and runs them itself.
Two equal manifests suffice though one is unchecked, or a rebuilt range would never get its third copy.

# A drain that waited for a settlement gave no reason

**Found by** a reader as a lead, and then shown on real processes.

**How it showed.** `wait` and `status` showed a range to move for as long as its dispute was open, with nothing under `blocked`.

**Cause.** [Copies hold such a move](drain-takes-disputed-version.md), and the map knows nothing of disputes.

**Fix.** An approver gives the reason while a drain's move is open and two of its voters report disputed versions. One alone may be lying.

**Tests.** `a_drain_that_waits_for_a_settlement_says_so`, and the script `disputed-drain-gives-no-reason`.

**Cost.** Heartbeats do not name the ranges. So the line, and with it `repair-blocked`, can also show while another range of the same two nodes moves, and is missing if only one holder runs.

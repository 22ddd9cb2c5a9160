# A node with a hung disk kept its claim

**Found by** the independent test of the core.

**How it showed.** The node had gone on without a peer, because of a cut link or a restart. Its disk then hung, and the two sound voters took no request even after it was declared dead.

**Cause.** A claim lasted for as long as its node had something to tell the peer, whatever its health. Giving it up would have lost those writes to a liar.

**Fix.** Deposits hold what it has to tell. So a node that is unhealthy or full ranks last, and gives way to a rival.

**Tests.** `a_node_whose_disk_hangs_gives_way_to_the_peer_that_it_has_left_out`, and the scripts `hung-disk-keeps-its-claim` and `hung-disk-shuts-out-restarted-voter`.

**Cost.** It rests on deposits, so each write beside a node that is out [waits for the approvers](../../decisions/deposits.md#cost). When the unhealthy node gives way, its ranges wait for the rival to catch up. Neither was measured.

# A router that dies while it makes a snapshot can leave it open

**Still open.** Found by the review of what [an earlier fix](refused-snapshot-stays.md) had left, and confirmed by `dead-router-leaves-snapshot`.

**How it shows.** The router is killed during `SNAPSHOT CREATE`. The client gets no token, and the snapshot stays for its whole time, with its old values and one of the sixteen places.

**Cause.** Every range must have been told to keep it before the reply leaves, and no range learns whether the reply arrived.

**Considered, and not built.**
- Keeping it briefly, and for its whole time only after the reply, would end a snapshot that a client was promised if the router died in between. That is worse.
- A second round before the reply only moves the moment at which a death leaves it.
- Ending a snapshot that no one has read would change what `EX` promises. Having clients confirm their tokens would change the protocol.
- Amid payments the usual leftover is a part, since the last ranges wait for transactions while the others have been told. Nodes could end that: one that disarms for a silent driver never counts for it again, so once most voters of a range have, no token can be given. They would have to tell a surviving router, and that one alone drop it. One node's word is not enough, since it may only have missed the end of an attempt that succeeded. It needs a new message, and a mistake would end a snapshot that a client holds.

**Test.** The script, which is expected to fail.

# The node that filled first never applied the deletes

**Found by** the independent test of the store, on real processes. 0.3.0 had it too.

**How it showed.** One of three nodes filled before the others. `DELRANGE` of everything replied `OK` and freed two of them. The first stayed full, and the next failure stopped its ranges.

**Cause.** A full follower refuses entries that add data while the others can commit without it. The deletes lie behind those entries. It fetched missed entries and images only while it had room, which only the deletes could give it.
It also went by the other voters' space alone, so it sat out even when one of them was down.

**Fix.** A manifest says how large its image is. A full copy that is behind asks for manifests from time to time, and measures its own rows. If two checked voters agree on a smaller image, it deletes its rows as the first piece arrives, and takes the image.
Otherwise it ends the round, so that no voter keeps entries for it. While a voter is silent and the range needs the full one, the leader takes only deletes, and the full copy spends its margin on what it has missed.

**Tests.** `full_disks.rs` among the node's scenarios, and the script `full-node-never-purges`.

**Cost.** Eight bytes in a manifest. The voters hash a range each time that a full copy asks. A copy that was behind for want of space does not keep the rows that its image replaces. An image that has had no room for 10 s begins again later.

**What was rejected.** Dropping a full copy's rows without knowing the image's size: it would fill again, and repeat the transfer for ever. Replacing rows piece by piece, as other images do: that takes space long before it frees any.

**What is left.** A full copy that has missed more than its margin holds [cannot stand in](full-voter-cannot-stand-in.md) for a second voter that fails.

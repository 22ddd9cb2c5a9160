# A leader whose checkpoint hung refused writes for good

**Found by** the second independent test of the core, on real processes.

**How it showed.** Syncs in a leader's `store/` hung while those of its log went on. Once its buffer had filled, every write got `TRYAGAIN`, and the node went on leading beside two sound voters.

**Cause.** A node's health looked only at its log's syncs and its reads. A store with no room counted as overload, however long that lasted.

**Fix.** The store counts the syncs and writes that it has ended. A node is unhealthy once writes have had no room for 700 ms in which that count stood still. A full disk is left to its own rules.

**Tests.** `a_leader_whose_checkpoints_hang_gives_way_once_it_has_no_room_for_writes`, among the node's scenarios, and the store's `a_checkpoint_shows_progress_only_when_its_syncs_end`.

**Cost.** None while the disk works. A hung checkpoint still goes unnoticed until the buffer is full.

**Not chosen.** Going by how long the store has had no room would make every node unhealthy in an overload.

# Former keys filled the charter, and then no key could be revoked

**Found by** the independent test of large clusters.

**How it showed.** With 500 nodes, approvers refused the 59th rotation of all keys for its size, and then every revocation.

**Cause.** The rules made a charter list every key that its members had ever had, and a charter must fit in a block of 1 MiB.

**Fix.** From version 6 of the rules, once a charter lists 8,192 former keys, a member need keep only the newest, up to its share of that number. A rotation drops the others, so it also makes room in a charter that is full already. Readers and approvers keep all. The history of charters still knows every old key, and `sign` and `submit` refuse a decision that would bring one back.

**Not chosen.** Refusing rotations early would leave room to revoke a key, but none to give its process a new one.

**Tests.** `a_crowded_charter_may_drop_its_members_oldest_keys` and `a_replaced_key_is_known_though_the_charter_has_dropped_it`. The script is `rotations-fill-charter-and-block-revoking`.

**Cost.** A dropped key is refused as unknown, with no `replaced-key` alert. With 500 members it is at least 16 rotations old.

# Where a node's key ends

> **Trust.** At the block that replaces it, with no time of grace. Why a router's key still has 10 s.

**Problem.** A copy counted a replaced key for [10 s](../bugs/replication/unchecked-entries.md) after it had read the amendment. A lying leader with another voter's stolen key could then sign any tick, any permit to delete ids, and any step of an open order. `submit` did not wait that out for a node's key.

The time served an honest entry that was on its way. Without it, a copy takes such an entry only once a second voter holds it. But the third voter is the very node whose key has changed, and it is restarting or revoked.

| Option | Verdict |
|---|---|
| An entry in each range's log that ends the key | A liar never logs it, and it costs an entry in every range |
| Only drop the time | A revocation would stop each range that had such an entry on its way, until operators sign |
| **Drop the time, and let those who are present speak for themselves** | Chosen |

Two signatures show that one honest voter agreed. A copy needs none for its own opinion, so it takes the entry if it has counted that time itself, finds those ids old enough, or has consented to that step. Nor does it need one from the sender, who offers the entry under today's key.

**Cost.** Nothing is stored or sent. For 10 s after an amendment a follower works out what it could sign for each message of entries, which is a few comparisons. A copy that has just restarted has counted no time, so it takes such a tick only from two holders, or once it has counted as much.

## A router's key

A copy has no opinion of its own on a client's write. Take a follower that has read the amendment, while the third voter is down.

| Run | The leader |
|---|---|
| 1 | Is honest, and logged the write just before it read the amendment |
| 2 | Lies, and has sealed the write with the stolen key |

The follower sees the same in both. If it refuses, the range stops in the first, unless the leader takes the entry back. It may do so only if the third voter never got it, and rotating a busy router would then fail writes in every range whose leader was the last to hear.
So a router's key and its right to purge keep their 10 s, and `submit` returns only after those. To operators that is an amendment which takes 10 s longer. The same time still covers a void order and replaced operators' settlement.

**Tests.** `a_nodes_replaced_key_consents_to_no_step_of_an_open_order`, `a_voters_replaced_key_signs_no_tick` and `a_voters_replaced_key_permits_no_deletion_of_ids`. `a_step_with_a_replaced_key_is_taken_only_by_a_copy_that_consents_and_for_an_earlier_order` has the honest case.

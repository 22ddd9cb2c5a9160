# A copy ran entries that it could not check

**Found by** the authors, who listed each case in the threat model as an exception. No script shows them, since each takes a node whose program lies.

**How it showed.** A lying leader could have an honest copy take:

- any write, while the copy recovered from a start, on a node whose key had ever been replaced or in a cluster that began under the first rules;
- a write or a purge that was sealed with a router's replaced or retired key, or under a right that had been withdrawn;
- a step of an open order with a voter's replaced key, or a new order of a branch that an epoch had made void;
- any time, in an upgraded range that had had no tick, and before `draft upgrade` the `keep_once` of any earlier charter. Both end `ONCE` ids early.

Looking for the same mistake, we found three more: ticks and permits to delete ids that a voter's replaced key had signed, and settlements by operators who had been replaced.

**Cause.** An honest leader can send every one of those: it logged the entry before the key changed, or an earlier release did. A copy that refused them could stop its range, so it took them, and the leader chose which charter an entry named.

**Fix.** A copy takes an entry that it cannot check by today's keys only if two other voters show it the same bytes at the same place in their logs. An honest copy holds only what it could check when it took it, so one of the two has reason to.
That needs no new message and nothing stored. It asks the others with Raft's `Fetch`, and catching up already turns from one source to the next.

An honest leader may be the only holder. If the voters that lack the entry are a majority, they treat the holder as silent: they elect one of themselves, and recover without it by the usual proofs. Raft bears any lost message, so that is safe, and the
holder drops the entry like any other that was never committed. A leader itself logs no consent, tick or permit that rests on a replaced key.

**Options that fell on paper.**

| Option | Why not |
|---|---|
| Refuse old keys after a grace time | Alone, it strands every copy that lags, and any leader with such an entry in flight |
| A floor of charters in the range's log | A liar never raises it |
| Take such entries only in the first recovery under a new key | That recovery is still exposed, and it does nothing for a router's key |
| Routers seal the write again | The router has restarted with its new key, and knows nothing of the write |
| The leader drops its own entry | After a restart it cannot tell whether a silent voter and it had committed the entry |

We kept a grace time of 10 s from when a running node learns of an amendment. Without it, every rotation of a busy router would depose the leaders that got the amendment last, and stop the ranges that had a voter down.
A liar can use that time, as `known_issue_a_routers_key_seals_no_write_from_the_moment_that_it_is_replaced` shows.

**What no rule can do.** With the third voter silent, a copy cannot tell a liar from an honest leader that committed the entry with that voter. So it waits, until that voter is back or operators sign for the one holder, as for an image. The simulator met this within ten seeds (`disks` 8): a rack was lost, and a node restarted with a new key.
`known_issue_a_node_with_a_new_key_needs_no_operator_beside_a_down_voter` shows the wait, and `known_issue_signing_for_a_single_source_that_is_altered_serves_no_false_value` what signing for one holder risks.

**What the fix broke.** The independent test of this fix stopped ranges with every machine up (`lone-entry-stops-whole-cluster`). We had written that the others recover without the holder "by the usual proofs". After a power cut, or an upgrade from 0.3.0 after a crash, they have none.
Either may have acknowledged the entry and lost it, so they may not drop it, and the holder may lie, so they may not take it unchecked. But they can mostly still check it as they would have when they stopped. Such a copy now counts the routers' keys of the log that it had saved, and after an upgrade from 0.3.0 [a stated time](leader-ends-ids-early.md#before-the-first-tick) up to one tick past its own, until it has recovered.
That leaves two nodes that return from one power cut with new keys, and writes of 0.2.0, which have no seal. Nothing tells the cases apart there, so the range waits for `draft vouch`, and an alert names the holder.

The same test found a range that one signature did not bring back (`new-keys-beside-empty-disk`). A copy took its leader for silent because an emptied voter lacked the entry too, and so never asked again for the image that operators had signed for.
A holder is now never ignored for an entry that it calls committed, nor on an empty copy's account. A wait beside voters that all run is shown to operators after 10 s, and not after `dead_after`. Only the script shows this: a scenario that we wrote for it passed without the fix too.

**Tests.** `data/node/tests/liars/unchecked.rs` has the lies, and `data/node/tests/scenarios/keys.rs` the honest ranges that must go on. Planted bugs: `own-second`, `no-lapse` and `stated-time`.

**Cost.** Availability: a range waits if one voter needs such an entry and another is down, as when a node restarts with a new key while its partner is away. A node with a new key catches up from two voters and not one, but is no longer unchecked afterwards.

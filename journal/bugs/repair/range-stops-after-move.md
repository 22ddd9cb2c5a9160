# A range stopped for good in or after a move

**Found by** the simulator (`promises` 5030284 and `liar` 5006856). The independent test of the core showed the first on real processes.

**How it showed.** Every living machine ran, one voter held all the data, and the range never served. No decision could end that.

**Causes.** Each time, the copies that needed an image waited for a manifest that could not come.

- A copy had missed its own removal, and the map had no receipt yet, so others still took it for a voter. Its leader sent it nothing. A copy looked for missed entries only if it heard no leader, so it said `Waiting` for ever.
- The move's destination had lost its disk, and by the map it did not vote. So it did not count as a copy that may have lost entries, and waited for a laggard that waited for it.
- A leader gave its entries to one of four voters, and died or was revoked. The two that were behind waited for each other, since a lying leader could arrange just that. It takes no lie, only entries that are no longer kept.

**Fix.** A copy whose log stands still for a second, while an asker knows of a later commit, looks for the entries whether it hears a leader or not. A copy on a fenced disk may have lost entries, whatever the map says.
And once a voter has been given up, laggards no longer wait for each other. That was unsafe while a timer admitted one source. Now it only leads to [operators' signature](../disputes/single-source-altered.md).

**Tests.** `a_removed_copy_that_still_hears_its_leader_holds_up_no_image` and `a_range_serves_once_its_lying_leader_is_retired`, among the node's scenarios, and `tests/bugs/range-stops-after-move.py`.

**Cost.** None of its own. Where the entries are no longer kept, one copy alone has the data, so these ranges need `draft vouch`. The script now signs that when `status` asks for it.

# Damage that a promotion does not need blocked it

**Found by** the independent test of the operators' tools.

**How it showed.** One wrong bit in the oldest or the newest manifest, or in a piece that had been replayed, failed every promotion, with no `--allow`.

**Cause.** [The earlier fix](damaged-beat-blocks-promotion.md) covered only the beats between. Both ends and the last replayed beat were read before it applied.

**Fix.** The ends are found by their numbers alone, and a beat that all ranges have is not read again.

**Test.** `a_promotion_can_give_up_a_damaged_last_manifest_and_needs_no_old_one`, and the script `damaged-manifest-blocks-promotion` with each `KIND`.

Damage to [a beat that only some ranges have](begun-beat-blocks-promotion.md) still blocks it.

# Damage to a beat that some ranges had begun kept a standby closed for good

**Found by** the developers, as what [an earlier fix](needless-damage-blocks-promotion.md) left.

**How it showed.** Every promotion failed, and named no way on. So it did with no archive at all.

**Cause.** A promotion replays from the range that is furthest behind, and no range can go back. A range that had no changes is told how far it is only every 2 s, so even beats that are whole in every range were needed.

**Fix.** A promotion first checks that the archive can level the ranges. If not, it names `--allow torn-at-NUMBER`. With that, the ranges that are behind pass to the start of the furthest one's beat, or to its end if that is damaged too, and all later beats that can be read are replayed. A damaged manifest that every range has whole needs no slip if the next one shows that.

**Not chosen.** The follower begins a beat only when the last is whole, so earlier beats could be passed unasked. But a range that a rebuild has set back looks the same, and would lose writes in silence.

**Cost.** A promotion reads the last few beats once more. With the slip, a beat that was only partly replayed stays torn: its records are gone, and the old values too.

**Tests.** `a_promotion_can_pass_over_a_damaged_beat_that_only_some_ranges_have` and `a_standby_whose_archive_is_lost_can_be_promoted_with_what_it_has`.

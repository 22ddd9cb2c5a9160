# Damage to a beat that some ranges had begun keeps a standby closed

**Found by** the developers, as what [an earlier fix](needless-damage-blocks-promotion.md) left. **It is open.**

**How it shows.** Every promotion fails, and names no way on. So it does with no archive at all.

**Cause.** A promotion replays from the range that is furthest behind, and no range can go back. A range that had no changes is told how far it is only every 2 s, so even beats that are whole in every range are needed. With [shares](../../decisions/a-standby-that-keeps-up.md), so are all beats between the one that is furthest behind and the one that is furthest on.

**What failed.** A slip, `--allow torn-at-NUMBER`, moved the ranges that were behind to the furthest one's stage. It was undone, since its independent test found four faults, each in 3 runs of 3:

| Fault | Cause |
|---|---|
| After a run that was refused for another slip, `promote --after` from the whole archive tore transactions in silence | The stages had moved for good, and nothing marked them |
| It gave up all later beats, although they were sound | It never tried the end of the damaged beat |
| A wrong S3 secret drew the advice to allow it, which gave up the whole archive | Any error counted as damage, and the slip's name did not depend on it |
| A later addition to a key that the passed beat had changed blocked every run | No slip covered an error of the replay |

We had seen the first while writing it, and had judged that operators had allowed it. They had allowed it for one run.

**Left to try.** Check the whole way to the end before any stage moves, and mark the stages that pass a beat, so that each later promotion asks again.
Passing earlier beats unasked would be wrong: a range that a rebuild has set back looks like one that had no changes.

**Cost.** The standby stays closed until operators find a sound copy of that beat.

**Tests.** `known_issue_a_standby_can_be_promoted_without_a_beat_that_only_some_ranges_have` and `known_issue_a_standby_whose_archive_is_lost_can_be_promoted_with_what_it_has` are expected to fail. `a_promotion_without_its_archive_gives_nothing_up` guards against the failed fix, as do the scripts `refused-promotion-holes-standby`, `torn-at-drops-sound-beats` and `unreadable-store-taken-for-damage`.

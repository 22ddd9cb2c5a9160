# A voter that misses a move's step takes an image if an approver's key was replaced meanwhile

**Found by** the simulator: `disks` 1233 and 4724, which met it in [a run of the planted bugs](../../measurements/planted-bugs.md). Open.

**How it shows.** A copy finishes an image, replays the log up to one entry, asks both other voters for that entry for two seconds, and takes a second image. Nothing is lost.

**Cause.** The entry is a step of a move whose order bears an approver's replaced key. Whoever has old keys can sign any past, so such a step counts only while the copy's own map holds the order open (`check_replaced_keys` in `control/chain`).
The others ended the order first, and the copy refuses the step as `Outdated`. An image carries the map's members, so it needs no old signature.

**Wrong guess.** We first took it for [an entry that needs a second holder](../replication/unchecked-entries.md), which two voters had shown. A print at the refusal gave the real reason in both seeds.

**Why it is open.** The copy could take the step from two holders, as it takes a write. That would be the first change of members on peers' word and not on a certificate, and it would save one transfer after a rare event. We did not try it.
The simulator's check was not eased: it excuses only a key that is replaced between the two images.

**Test.** `keys::known_issue_a_voter_takes_no_image_for_a_step_that_replaced_approvers_keys_ordered` is expected to fail. The test beside it passes with no key replaced.

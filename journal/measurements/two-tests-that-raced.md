# Two tests that raced with placement

> **Checking.** Each failed once in a whole run of the checks, because the coordinator did something legal that the test had not allowed for. One needed another set-up, and the other had found a bug.

| Test | What happened | Change |
|---|---|---|
| `a_rotation_that_was_drafted_beside_another…` | The first rack was repaired around during the 5 s that `submit` waited, so the second could be spared | The first rack is put under a hold |
| `audit_tells_the_story_of_a_repair…` | A balance move from n5 to n2 was ordered just after n1 was killed. It ended by taking out n1, so 16 copies needed 15 repairs | The product is fixed, and the test counts n1's removals |

The second showed a bug. The record of that move named n5 and n2, and the record of its end named no node. So `audit --node n1` did not show how n1 lost that copy, and the console said that n5 had lost it.
Our first answer was to pause balancing in the test, which only hid that.

A `moved` record now names the voter that went and the one that came. The rules note both as they close the order, since by the end of the block the old voters are gone from the map. Events are neither stored nor sent, so old logs gain the names too.
`the_end_of_a_move_names_the_dead_voter_that_went_in_place_of_its_source` stages the case.

The test on real processes has balancing on again. It wants a removal for each copy that n1 held, and for each removal an approved move: one that names n1, or else a balance move.

With the hold, two of six trial runs of the first test printed no result within 50 s on a crowded machine. That was not traced. It has passed in the whole runs since.
